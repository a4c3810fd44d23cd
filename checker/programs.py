"""Checks what programs wrote, read and followed through the HTTP API."""

from collections import defaultdict
from hashlib import sha256

from checker.delta import domain_of
from checker.findings import Findings, Promise
from checker.history import History
from checker.recording import Event
from checker.views import Floor
from checker.wire import Json


class Programs:
    """Of one conversation. A recorded write's text is its idempotency key."""

    def __init__(self, history: History, events: list[Event], findings: Findings) -> None:
        self._history = history
        self._events = [event for event in events if event.kind.startswith("http_")]
        self._expect = findings.expect
        self._written: dict[tuple[str, str], list[int]] = defaultdict(list)  # By author and text.
        for version, change in enumerate(history.changes if self._events else (), 1):
            self._written[change["author"], _inserted(change["ops"])].append(version)
        told: dict[str, list[tuple[int, int]]] = defaultdict(list)
        for event in self._events:
            told[domain_of(event.address)].append((event.time_us, event.version))
        self._floors = {domain: Floor(pairs) for domain, pairs in told.items()}
        self._first_answers: dict[tuple[str, str], Json] = {}
        self._followed: dict[str, int] = defaultdict(int)

    def check(self) -> set[int]:
        """Returns the versions that programs' writes account for."""
        versions: set[int] = set()
        for event in self._events:
            if event.kind == "http_write":
                versions.update(self._write(event))
            elif event.kind == "http_reuse":
                turned_down = event.body["status"] in (0, 422, 503)
                self._expect(Promise.SAME_ANSWER, turned_down, event, "a key served two requests")
            elif event.kind == "http_read":
                self._read(event)
            elif event.kind == "http_change":
                self._change(event)
        return versions

    def _write(self, event: Event) -> list[int]:
        key, status = (event.address, event.body["key"]), event.body["status"]
        versions = self._written.get(key, [])
        self._expect(Promise.AT_MOST_ONCE, len(versions) < 2, event, "a key was applied twice")
        if status in (0, 503):
            return versions
        if status == 202:
            self._expect(Promise.HELD_SURVIVES, bool(versions), event, "it was never applied")
        elif status == 201:
            true = versions == [event.version] and (
                self._history.hash_at(event.version) == bytes.fromhex(event.body["hash"])
            )
            self._expect(Promise.SAVED_STAYS, true, event, "the history has another delta or hash")
            self._first_answers.setdefault(key, event.body)
        else:
            self._expect(Promise.TRUE_NOTICES, False, event, f"a lawful write got {status}")
        if key in self._first_answers:
            same = self._first_answers[key] == event.body
            self._expect(Promise.SAME_ANSWER, same, event, "a repeat got another answer")
        return versions

    def _read(self, event: Event) -> None:
        content_hash = sha256(event.bytes_of("content")).digest()
        same = content_hash == self._history.content_hashes.get(event.version)
        self._expect(Promise.SAME_CONTENT, same, event, "the history gives another document")
        least = self._floors[domain_of(event.address)].before(event.body["asked_us"])
        problem = f"version {least} had been shown on this domain"
        self._expect(Promise.NEVER_BACK, event.version >= least, event, problem)

    def _change(self, event: Event) -> None:
        last = self._followed[event.client]
        self._expect(Promise.NO_GAP, event.version == last + 1, event, f"it follows version {last}")
        self._followed[event.client] = event.version
        told = (event.body["author"], event.body["timeMs"], len(event.body["ops"]))
        same = any(
            told == (change["author"], change["time_ms"], len(change["ops"]))
            for change in self._history.changes[event.version - 1 : event.version]
        )
        self._expect(Promise.ONE_ORDER, same, event, "the history has another change there")


def _inserted(ops: list[Json]) -> str:
    steps = (step for op in ops for step in op.get("edit", {}).get("steps", ()))
    return "".join(step["insert"]["text"] for step in steps if "insert" in step)
