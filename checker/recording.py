"""Reads a recording, and regroups its lines by conversation for processes to share the work."""

import json
import pickle
import re
import zlib
from base64 import b64decode
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from checker.wire import Json

SLICE_BYTES = 64 << 20
BUCKETS = 128

# The run's clock differs a little between workers, so closer events count as simultaneous.
CLOCK_SLACK_US = 10_000

# Quotes inside JSON strings are escaped, so users' text cannot match.
_CONVERSATION = re.compile(rb'"conversation": ?"([^"]+)"')
_ENVELOPE = ("event", "time_us", "client", "address")

Line = tuple[int, bytes]  # With its offset in the file, which orders one client's events.
Connections = dict[str, list[int]]  # For each client, the offsets of its disconnections.


class RecordingError(Exception):
    """The folder is not a whole recording."""


class Slice(NamedTuple):
    """The lines of a file that begin in SLICE_BYTES from `start`."""

    number: int
    path: Path
    start: int


@dataclass(slots=True)
class Event:
    """A client's message or final document."""

    kind: str  # The message's field name, or "document".
    body: Json
    client: str
    address: str
    time_us: int
    connection: int  # How many of the client's connections ended before.
    survived: bool  # The connection lasted to the recording's end.

    def __str__(self) -> str:
        keys = ("conversation", "writer", "number", "version", "cause", "code", "state")
        facts = " ".join(f"{key}={self.body[key]}" for key in keys if key in self.body)
        return f"{self.kind} of {self.client} at time_us {self.time_us} ({facts})"

    @property
    def version(self) -> int:
        version: int = self.body.get("version", 0)
        return version

    def bytes_of(self, name: str) -> bytes:
        return b64decode(self.body.get(name, ""))


@dataclass
class Record:
    """All that a recording says of one conversation."""

    conversation: str
    heads: list[Json] = field(default_factory=list)
    pages: list[Json] = field(default_factory=list)
    events: list[Event] = field(default_factory=list)  # Each client's are in order.


def parse(line: bytes) -> Json:
    try:
        value: Json = json.loads(line)
    except ValueError as error:
        raise RecordingError(f"a line is not JSON: {error}") from error
    return value


def read_all(folder: Path, pattern: str) -> list[Json]:
    paths = sorted(folder.glob(pattern))
    return [parse(line) for path in paths for line in path.read_bytes().splitlines()]


def slices(folder: Path) -> list[Slice]:
    found: list[Slice] = []
    for pattern in ("clients-*.jsonl", "histories-*.jsonl"):
        paths = [path for path in sorted(folder.glob(pattern)) if path.stat().st_size]
        if not paths:
            raise RecordingError(f"{folder} has no events in {pattern}")
        for path in paths:
            for start in range(0, path.stat().st_size, SLICE_BYTES):
                found.append(Slice(len(found), path, start))
    return found


def scatter(scratch: Path, part: Slice) -> list[Line]:
    """Writes the slice's lines to their conversations' buckets, and returns those of none."""
    buckets: dict[int, dict[bytes, list[Line]]] = defaultdict(lambda: defaultdict(list))
    others: list[Line] = []
    for offset, line in _lines(part):
        if found := _CONVERSATION.search(line):
            buckets[zlib.crc32(found[1]) % BUCKETS][found[1]].append((offset, line))
        else:
            others.append((offset, line))
    for bucket, lines in buckets.items():
        (scratch / str(bucket)).mkdir(exist_ok=True)
        packed = zlib.compress(pickle.dumps(dict(lines)), 1)
        (scratch / str(bucket) / f"{part.number:08}").write_bytes(packed)
    return others


def gather(bucket: Path, connections: Connections) -> Iterator[Record]:
    conversations: dict[bytes, list[Line]] = defaultdict(list)
    for path in sorted(bucket.iterdir()):
        for conversation, lines in pickle.loads(zlib.decompress(path.read_bytes())).items():
            conversations[conversation] += lines
    for conversation, lines in conversations.items():
        record = Record(conversation.decode())
        for offset, line in lines:
            fields = parse(line)
            if fields["event"] == "head":
                record.heads.append(fields)
            elif fields["event"] == "entries":
                record.pages.append(fields)
            else:
                record.events.append(_event(fields, offset, connections.get(fields["client"], [])))
        yield record


def _lines(part: Slice) -> Iterator[Line]:
    with part.path.open("rb") as file:
        if part.start:
            file.seek(part.start - 1)
            file.readline()
        offset = file.tell()
        while offset < part.start + SLICE_BYTES and (line := file.readline()):
            yield offset, line
            offset += len(line)


def _event(fields: Json, offset: int, disconnections: list[int]) -> Event:
    kind, time_us, client, address = (fields.pop(name) for name in _ENVELOPE)
    if kind != "document":
        kind, fields = fields.popitem()
    connection = bisect_right(disconnections, offset)
    survived = connection == len(disconnections)
    return Event(kind, fields, client, address, time_us, connection, survived)
