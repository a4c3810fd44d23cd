"""A real recording, with ways to corrupt it and to check the result."""

import json
import lzma
import unittest
from base64 import b64encode
from copy import deepcopy
from pathlib import Path
from tempfile import TemporaryDirectory

from checker.check import check_recording
from checker.findings import Findings, Promise
from checker.wire import Json, decode, encode

FILES = {"head": "histories-0", "entries": "histories-0", "fault": "faults-0", "phase": "phases",
         "member": "members-0"}
OF_SESSIONS = {Promise.TOKENS_END, Promise.PASSWORD_CHANGES, Promise.TRUE_MOVES}
OF_INBOXES = {Promise.TRUE_INBOX, Promise.TRUE_SEARCH}
OTHER_HASH = b64encode(bytes(32)).decode()


class RecordingTest(unittest.TestCase):
    """Each recording is a folder's files, joined and compressed."""

    recording: str

    def setUp(self) -> None:
        path = Path(__file__).parent / "recordings" / f"{self.recording}.jsonl.xz"
        self.events: list[Json] = list(
            map(json.loads, lzma.decompress(path.read_bytes()).splitlines())
        )

    def check(self, **limits_s: float) -> Findings:
        with TemporaryDirectory() as folder:
            for event in self.events:
                name = FILES.get(event["event"], "clients-0")
                with Path(folder, f"{name}.jsonl").open("a") as file:
                    print(json.dumps(event), file=file)
            return check_recording(Path(folder), 1, limits_s)

    def assert_breaks(self, promise: Promise) -> None:
        findings = self.check()
        self.assertIn(promise, findings.broken, findings.report())

    def all(self, field: str, **values: str) -> list[Json]:
        return [each for each in self.events if field in each and values.items() <= each.items()]

    def last(self, field: str, **values: str) -> Json:
        return self.all(field, **values)[-1]

    def add_after(self, event: Json, **message: Json) -> None:
        envelope = {name: event[name] for name in ("event", "time_us", "client", "address")}
        self.events.insert(self.events.index(event) + 1, envelope | deepcopy(message))


def changed(delta: bytes, /, **fields: object) -> bytes:
    return encode("Delta", decode("Delta", delta) | fields)
