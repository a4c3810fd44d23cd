"""The document's rules for raising a conversation, as docs/rule-levels.md gives them."""

import unittest

from checker.delta import Delta, Writer
from checker.document import Document, RefusedError
from checker.wire import Json, decode

ANN, HOST = "ann@a.test", "_server@a.test"
RAISE: list[Json] = [{"set_attribute": {"key": "rules-wanted"}},
                     {"set_attribute": {"key": "rules", "value": "2"}}]
OUTDATED: list[Json] = [{"set_standing": {"address": "bob@b.test", "standing": "OUTDATED"}}]


class LevelsTest(unittest.TestCase):
    def setUp(self) -> None:
        self.document = Document("a.test")
        self.apply(ANN, [{"set_participant": {"address": address, "role": "OWNER"}}
                         for address in (ANN, "bob@b.test")])

    def apply(self, author: str, ops: list[Json]) -> None:
        self.document.apply(Delta(Writer(author, 1), 1, 0, b"", b"", ops, b""), 0)

    def level(self) -> int:
        return int(decode("Content", self.document.content()).get("level", 1))

    def test_only_the_host_raises_and_only_once(self) -> None:
        self.apply(ANN, RAISE)
        self.assertRaises(RefusedError, self.apply, "_server@b.test", RAISE)
        self.assertEqual(self.level(), 1)
        self.apply(HOST, RAISE)
        self.assertEqual(self.level(), 2)
        self.assertRaises(RefusedError, self.apply, HOST, RAISE)

    def test_outdated_is_stated_only_after_a_raise(self) -> None:
        self.assertRaises(RefusedError, self.apply, HOST, OUTDATED)
        self.apply(HOST, RAISE)
        self.apply(HOST, OUTDATED)
        self.assertRaises(RefusedError, self.apply, ANN, [{"remove_participant": ANN}])
