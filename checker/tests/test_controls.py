"""Contributors, locks and restrictions, as docs/keeping-order.md gives them."""

import unittest

from checker.delta import Delta, Writer, _is_op
from checker.document import Document, RefusedError
from checker.tests.test_levels import ANN, HOST, RAISE
from checker.wire import Json

BOB, CAT = "bob@b.test", "cat@c.test"
TICK: Json = {"format": {"count": 1, "attributes": [{"key": "checked", "value": "1"}]}}


def give(address: str, role: str) -> Json:
    return {"set_participant": {"address": address, "role": role}}


def setting(key: str) -> Json:
    return {"set_attribute": {"key": key, "value": "1"}}


def edit(message: int, step: Json) -> Json:
    return {"edit": {"message": message, "steps": [step]}}


def typing(message: int) -> Json:
    return edit(message, {"insert": {"text": "\n"}})


class ControlsTest(unittest.TestCase):
    def setUp(self) -> None:
        self.document = Document("a.test")
        self.apply(ANN, give(ANN, "OWNER"), give(BOB, "EDITOR"), {"add_message": {"id": 1}},
                   typing(1))

    def apply(self, author: str, *ops: Json) -> None:
        base = self.document.version
        self.document.apply(Delta(Writer(author, base + 1), 1, base, b"", b"", list(ops), b""), 0)

    def refuses(self, author: str, op: Json, code: str = "forbidden") -> None:
        self.assertRaisesRegex(RefusedError, code, self.apply, author, op)

    def test_the_first_level_has_none(self) -> None:
        self.refuses(ANN, setting("!invite"), "outdated")
        self.refuses(ANN, give(CAT, "CONTRIBUTOR"), "outdated")

    def test_retention_is_a_number_of_days(self) -> None:
        for days, valid in ("30", True), ("36500", True), ("36501", False), ("030", False):
            op = {"set_attribute": {"key": "!retention", "value": days}}
            self.assertEqual(_is_op(op), valid, days)
        self.assertTrue(_is_op({"set_attribute": {"key": "!retention"}}))

    def test_a_contributor_changes_their_own_and_ticks(self) -> None:
        self.apply(HOST, *RAISE)
        self.apply(BOB, give(CAT, "CONTRIBUTOR"))
        self.apply(CAT, {"add_message": {"id": 2}}, typing(2), edit(1, TICK))
        for op in typing(1), {"delete_message": 1}, setting("title"), give(CAT, "EDITOR"):
            self.refuses(CAT, op)

    def test_controls_bind_editors(self) -> None:
        self.apply(HOST, *RAISE)
        barred = {"!lock.1": typing(1), "!invite": give(CAT, "READER"), "!title": setting("title")}
        for key, op in barred.items():
            self.apply(BOB, op)
            self.refuses(BOB, setting(key))
            self.apply(ANN, setting(key), op)
            self.refuses(BOB, op)

    def test_a_member_has_its_groups_role_unless_banned(self) -> None:
        self.refuses(ANN, give("_all@c.test", "EDITOR"), "outdated")
        self.setUp()
        self.apply(HOST, *RAISE)
        self.apply(BOB, give("_all@c.test", "CONTRIBUTOR"))
        self.apply(CAT, {"add_message": {"id": 2}})
        self.refuses(CAT, typing(1))
        self.apply(BOB, give("_g.sre@c.test", "EDITOR"))
        self.apply(CAT, typing(1))
        self.refuses(CAT, give(CAT, "EDITOR"))
        self.refuses("dan@d.test", typing(1), "not_participant")
        self.apply(ANN, setting(f"!ban.{CAT}"))
        self.refuses(CAT, typing(1), "not_participant")
