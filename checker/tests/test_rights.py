"""Who may be shown a conversation through a group. Times are in seconds."""

import unittest
from base64 import b64encode

from checker.findings import Findings, Promise
from checker.history import History
from checker.recording import Event
from checker.rights import Directories, Rights
from checker.tests.test_controls import CAT, give, setting
from checker.tests.test_levels import ANN, HOST, RAISE
from checker.views import Views
from checker.wire import Json, encode

PAD, TEAM, SECOND = "a.test/pad", "_g.sre@c.test", 1_000_000
JOINED, LEFT = 10, 20


def member(is_in: bool, seconds: int) -> Json:
    return {"group": TEAM, "address": CAT, "in": is_in,
            "asked_us": (seconds - 1) * SECOND, "time_us": seconds * SECOND}


class RightsTest(unittest.TestCase):
    """Cat has joined her team at one time, and left it at another. It comes in version 3."""

    def setUp(self) -> None:
        self.history = History(PAD, Findings())
        self.events: list[Event] = []
        self.write(1, ANN, give(ANN, "OWNER"))
        self.write(2, HOST, *RAISE)
        self.write(3, ANN, give(TEAM, "EDITOR"))

    def write(self, seconds: int, author: str, *ops: Json) -> None:
        history = self.history
        base = {"base_version": history.version, "base_hash": history.hashes[-1]}
        delta = encode("Delta", {"author": author, "writer": seconds, "number": 1,
                                 "ops": list(ops)} | base)
        self.note(seconds, author, "submit", {"delta": b64encode(delta).decode()})
        self.assertTrue(history.replay([encode("Entry", {"delta": delta, "time_ms": 1})], ()))

    def note(self, seconds: int, address: str, kind: str, body: Json) -> None:
        self.events.append(Event(kind, body, address, address, seconds * SECOND, 0, True))

    def opens(self, seconds: int) -> None:
        self.note(seconds, CAT, "open", {})
        self.note(seconds, CAT, "snapshot", {"version": self.history.version})

    def gets_update(self, seconds: int) -> None:
        changes = self.history.changes[-1:]
        self.note(seconds, CAT, "update", {"version": self.history.version, "changes": changes})

    def breaks(self, promise: Promise) -> bool:
        findings = Findings()
        directories = Directories([member(True, JOINED), member(False, LEFT)])
        Views(self.history, Rights(self.history, directories), self.events, findings).check()
        return promise in findings.broken

    def test_only_a_member_gets_a_snapshot(self) -> None:
        for seconds, wrong in (JOINED - 2, True), (JOINED, False), (LEFT + 1, True):
            self.setUp()
            self.opens(seconds)
            self.assertEqual(self.breaks(Promise.ACCESS), wrong, seconds)

    def test_a_leaver_may_get_late_only_what_was_written_before(self) -> None:
        for seconds, wrong in (LEFT - 1, False), (LEFT + 1, True):
            self.setUp()
            self.opens(JOINED)
            self.write(seconds, ANN, setting("title"))
            self.gets_update(LEFT + 2)
            self.assertEqual(self.breaks(Promise.ACCESS), wrong, seconds)

    def test_nothing_follows_a_ban_or_the_removal_of_the_group(self) -> None:
        for op in setting(f"!ban.{CAT}"), {"remove_participant": TEAM}:
            self.setUp()
            self.opens(JOINED)
            self.write(JOINED + 1, ANN, op)
            self.gets_update(JOINED + 1)
            self.assertFalse(self.breaks(Promise.ACCESS))
            self.write(JOINED + 2, ANN, setting("title"))
            self.gets_update(JOINED + 2)
            self.assertTrue(self.breaks(Promise.ACCESS))

    def test_a_member_is_shut_out_only_for_a_reason(self) -> None:
        for seconds, wrong in (JOINED + 3, True), (LEFT, False):
            self.setUp()
            self.write(4, ANN, setting("title"))
            self.opens(JOINED + 1)
            self.note(seconds, CAT, "closed", {"cause": "REMOVED"})
            self.assertEqual(self.breaks(Promise.TRUE_NOTICES), wrong, seconds)
