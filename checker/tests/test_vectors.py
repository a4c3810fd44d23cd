"""The checker's own document and encoding agree with the project's known answers."""

import json
import unittest
from hashlib import sha256
from pathlib import Path

from checker.delta import parse_delta
from checker.findings import Findings
from checker.history import History
from checker.wire import MalformedError

VECTORS = Path(__file__).parents[2] / "vectors"


class VectorsTest(unittest.TestCase):
    def test_replays_the_known_history(self) -> None:
        known = json.loads((VECTORS / "history.json").read_bytes())
        findings = Findings()
        history = History(known["conversation"], findings)
        entries = [bytes.fromhex(version["entry"]) for version in known["versions"]]

        self.assertTrue(history.replay(entries, range(len(entries) + 1)), findings.report())

        self.assertEqual(history.hashes[0].hex(), known["firstHash"])
        for number, version in enumerate(known["versions"], 1):
            self.assertEqual(history.hashes[number].hex(), version["hash"])
            content = bytes.fromhex(version["content"])
            self.assertEqual(history.content_hashes[number], sha256(content).digest())

    def test_rejects_every_malformed_delta(self) -> None:
        for flaw, data in json.loads((VECTORS / "malformed.json").read_bytes()).items():
            with self.subTest(flaw), self.assertRaises(MalformedError):
                parse_delta(bytes.fromhex(data))
