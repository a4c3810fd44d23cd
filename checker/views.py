"""Checks what clients were shown: the answers to Open, updates, leaps, notices and documents."""

from bisect import bisect_left
from collections import defaultdict
from dataclasses import dataclass, field
from hashlib import sha256
from itertools import accumulate
from math import inf

from checker.delta import Writer, domain_of, parse_delta
from checker.findings import Findings, Promise
from checker.history import History
from checker.recording import CLOCK_SLACK_US, Event
from checker.rights import Rights
from checker.wire import Json


class Floor:
    """The highest version that some clients had been told of, by time."""

    def __init__(self, told: list[tuple[int, int]]) -> None:
        told.sort()
        self._times_us = [time_us for time_us, _ in told]
        self._versions = list(accumulate((version for _, version in told), max, initial=0))

    def before(self, time_us: int) -> int:
        return self._versions[bisect_left(self._times_us, time_us - CLOCK_SLACK_US)]


@dataclass
class _View:
    """One client's stream of one conversation, on one connection."""

    opens: list[Event] = field(default_factory=list)  # Unanswered, oldest first.
    version: int | None = None  # Where the next update must start; None if none may come.
    resumed: Event | None = None  # The Open, if the last message received was its Resumed.
    opened_us: int = 0  # When the first Open was sent.


class Views:
    """Of one conversation."""

    def __init__(
        self, history: History, rights: Rights, events: list[Event], findings: Findings
    ) -> None:
        self._history = history
        self._rights = rights
        self._events = events
        self._findings = findings
        self._expect = findings.expect
        self._views: dict[tuple[str, int], _View] = defaultdict(_View)
        self._shown: dict[str, int] = defaultdict(int)  # To each client, on any connection.
        told: dict[str, list[tuple[int, int]]] = defaultdict(list)
        self._sent_us: dict[bytes, int] = {}  # When each delta was first submitted.
        for event in events:
            if event.kind == "submit":
                data = event.bytes_of("delta")
                self._sent_us[data] = min(event.time_us, self._sent_us.get(data, event.time_us))
            elif event.kind in ("snapshot", "update", "leap", "saved"):
                told[domain_of(event.address)].append((event.time_us, event.version))
        self._floors = {domain: Floor(pairs) for domain, pairs in told.items()}

    def check(self) -> None:
        # `close` changes nothing here: updates on their way still arrive, and must still be right.
        handlers = {
            "open": self._open,
            "snapshot": self._snapshot,
            "resumed": self._resumed,
            "update": self._update,
            "leap": self._leap,
            "closed": self._closed,
            "status": self._status,
            "document": self._document,
        }
        for event in self._events:
            view = self._views[event.client, event.connection]
            if handler := handlers.get(event.kind):
                handler(event, view)
            if event.kind not in ("resumed", "open", "submit", "cursors"):
                view.resumed = None

    def _open(self, event: Event, view: _View) -> None:
        view.opens.append(event)
        view.opened_us = view.opened_us or event.time_us

    def _answered(self, event: Event, view: _View, fitting: list[Event]) -> Event | None:
        """Takes the oldest Open that fits, since answers do not say which one they are for."""
        if not self._expect(Promise.NO_GAP, bool(fitting), event, "it answers no Open"):
            return None
        del view.opens[: view.opens.index(fitting[0]) + 1]
        return fitting[0]

    def _snapshot(self, event: Event, view: _View) -> None:
        self._check_hash(event)
        self._check_content(event, sha256(event.bytes_of("content")).digest())
        from_us = self._not_before_us(view, event.version)
        allowed = self._rights.may_admit(event.address, event.version, from_us, event.time_us)
        self._expect(Promise.ACCESS, allowed, event, "shown to someone who is not a participant")
        loads = [each for each in view.opens if "hash" not in each.body]
        if asked := self._answered(event, view, loads):
            least = max(
                asked.version,
                self._shown[event.client],
                self._floors[domain_of(event.address)].before(asked.time_us),
            )
            problem = f"version {least} had been asked for, or shown on this domain"
            self._expect(Promise.NEVER_BACK, event.version >= least, event, problem)
        self._advance(event, view)

    def _resumed(self, event: Event, view: _View) -> None:
        resumes = [each for each in view.opens if "hash" in each.body]
        fitting = [each for each in resumes if each.version == event.version]
        if asked := self._answered(event, view, fitting):
            self._check_hash(asked)
        view.resumed = asked
        self._advance(event, view)

    def _update(self, event: Event, view: _View) -> None:
        changes = event.body.get("changes", [])
        start = event.version - len(changes)
        self._findings.totals["deliveries"] += len(changes)
        self._check_hash(event)
        self._expect(
            Promise.ONE_ORDER,
            changes == self._history.changes[start : event.version],
            event,
            "its changes are not the history's",
        )
        self._expect(
            Promise.NO_GAP,
            start == view.version,
            event,
            f"it follows version {start}, but the client was at {view.version}",
        )
        self._follow(event, view, start)

    def _leap(self, event: Event, view: _View) -> None:
        history, after = self._history, event.body.get("after", 0)
        self._findings.totals["leaps"] += 1
        self._check_hash(event)
        self._check_content(event, sha256(event.bytes_of("content")).digest())
        problem = f"it follows version {after}, but the client was at {view.version}"
        self._expect(Promise.NO_GAP, view.version == after < event.version, event, problem)
        writer = Writer(event.address, view.resumed.body.get("writer", 0) if view.resumed else 0)
        problem = "it is not straight after the Resumed of an Open that names a writer"
        if self._expect(Promise.TRUE_LEAP, bool(writer.id), event, problem):
            number = history.number_at(writer, event.version)
            same = event.body.get("number", 0) == number
            self._expect(Promise.TRUE_LEAP, same, event, f"it holds {number} of the writer's")
            lacked = history.lacked(writer, after, event.version)
            same = _describes(event.body.get("unseen", []), lacked)
            self._expect(Promise.TRUE_LEAP, same, event, "the client lacks other items")
        self._follow(event, view, after)

    def _follow(self, event: Event, view: _View, start: int) -> None:
        allowed = all(self._may_follow(event, view, at) for at in range(start, event.version))
        self._expect(Promise.ACCESS, allowed, event, "it goes past its reader's removal")
        self._advance(event, view)

    def _may_follow(self, event: Event, view: _View, version: int) -> bool:
        """Whether the reader could, at the event's time, be shown the entry after `version`."""
        period = self._not_before_us(view, version + 1), event.time_us
        # A creator sees the first.
        if self._rights.may_admit(event.address, max(version, 1), *period):
            return True
        again = self._rights.next_admission(event.address, version, *period)
        return again > 0 and (self._first_sent_us(again) or inf) < event.time_us + CLOCK_SLACK_US

    def _not_before_us(self, view: _View, version: int) -> int:
        return max(view.opened_us, self._first_sent_us(version))

    def _first_sent_us(self, version: int) -> int:
        """A recording does not show when a delta was committed, but it cannot precede this."""
        deltas = self._history.deltas
        return self._sent_us.get(deltas[version - 1].data, 0) if 0 < version <= len(deltas) else 0

    def _advance(self, event: Event, view: _View) -> None:
        view.version = event.version
        self._shown[event.client] = max(self._shown[event.client], event.version)

    def _closed(self, event: Event, view: _View) -> None:
        asked = view.opens.pop(0) if view.opens else None
        history, address = self._history, event.address
        match event.body.get("cause"):
            case "REMOVED":
                since = asked.version if asked else (view.version or 0) - 1
                lapsed = not self._rights.lasting(address, since, view.opened_us, event.time_us)
                by_groups = self._rights.has_groups_for(address)
                true = lapsed if by_groups else history.removed_after(address, since)
            case "NOT_FOUND" if asked:
                # The server asks the host first, so what any domain knew counts.
                known = max((it.before(asked.time_us) for it in self._floors.values()), default=0)
                true = not self._rights.lasting(address, known, asked.time_us, event.time_us)
            case "DIVERGED" if asked:
                true = history.hash_at(asked.version) != asked.bytes_of("hash")
            case cause:
                true = cause == "TOO_MANY"
        if not true and event.body.get("cause") in ("REMOVED", "NOT_FOUND"):
            true = self._is_leaving(event, view.opened_us)
        self._expect(Promise.TRUE_NOTICES, true, event, "the history does not bear it out")
        view.version = None

    def _is_leaving(self, event: Event, opened_us: int) -> bool:
        """A server shuts out someone whose departure it holds, before the host has answered."""
        own = [each for each in self._events if each.address == event.address]
        floor = self._floors.get(domain_of(event.address))
        shown = max(self._shown[event.client], floor.before(opened_us) if floor else 0)
        refused = {
            each.body["writer"]
            for each in own
            if each.kind == "refused" and each.time_us < opened_us - CLOCK_SLACK_US
        }
        for each in own:
            if each.kind == "submit" and each.time_us < event.time_us + CLOCK_SLACK_US:
                delta = parse_delta(each.bytes_of("delta"))
                version = self._history.version_of(delta.writer, delta.number)
                pending = delta.writer.id not in refused if version is None else version > shown
                if pending and delta.ops[-1] == {"remove_participant": event.address}:
                    return True
        return False

    def _status(self, event: Event, _: _View) -> None:
        true = event.body.get("state") != "STOPPED" and (
            max(event.version, event.body.get("target", 0)) <= self._history.version
        )
        self._expect(Promise.TRUE_NOTICES, true, event, "stopped, or names an unknown version")

    def _document(self, event: Event, view: _View) -> None:
        self._check_content(event, event.bytes_of("content_hash"))
        last = self._history.version
        if self._rights.lasting(event.address, last, view.opened_us, event.time_us):
            caught_up = event.version == last == self._shown[event.client]
            self._expect(Promise.CATCHES_UP, caught_up, event, f"the history ends at {last}")

    def _check_hash(self, event: Event) -> None:
        same = event.bytes_of("hash") == self._history.hash_at(event.version)
        self._expect(Promise.ONE_ORDER, same, event, "the history has another hash there")

    def _check_content(self, event: Event, content_hash: bytes) -> None:
        same = content_hash == self._history.content_hashes.get(event.version)
        self._expect(Promise.SAME_CONTENT, same, event, "the history gives another document")


def _describes(unseen: list[Json], lacked: dict[int, list[bool]]) -> bool:
    """A message, or the end of one, that `unseen` leaves out lacks nothing."""
    counts = {each["message"]: each.get("counts", []) for each in unseen}
    if len(counts) < len(unseen) or not counts.keys() <= lacked.keys():
        return False
    for message, items in lacked.items():
        told = [turn % 2 == 1 for turn, n in enumerate(counts.get(message, [])) for _ in range(n)]
        if told != items[: len(told)] or any(items[len(told) :]):
            return False
    return True
