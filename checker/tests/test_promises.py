"""The load tool's recording passes, and a corruption of it for each promise is caught."""

from base64 import b64decode, b64encode
from collections.abc import Callable
from unittest.mock import patch

from checker import recording
from checker.delta import domain_of
from checker.findings import Promise
from checker.recording import RecordingError
from checker.tests.recorded import OTHER_HASH, RecordingTest, changed
from checker.wire import Json, decode, encode

HOST, FOLLOWER = "d0.test", "d1.test"


class OutageTest(RecordingTest):
    """One conversation. Its host loses its leader and then its link, and two readers open late."""

    recording = "outage"

    def entries(self, domain: str = HOST) -> list[str]:
        entries: list[str] = self.last("entries", domain=domain)["entries"]
        return entries

    def change_entry(self, change: Callable[[Json], object], having: str = "delta") -> None:
        entries = self.entries()
        at = max(i for i, each in enumerate(entries) if having in decode("Entry", b64decode(each)))
        entry = decode("Entry", b64decode(entries[at]))
        change(entry)
        entries[at] = b64encode(encode("Entry", entry)).decode()

    def change_delta(self, **fields: object) -> None:
        self.change_entry(lambda entry: entry.update(delta=changed(entry["delta"], **fields)))

    def test_passes_as_recorded(self) -> None:
        findings = self.check()
        self.assertFalse(findings.broken, findings.report())
        self.assertEqual(findings.totals["deltas"], len(self.all("submit")))

    def test_finds_the_same_when_files_are_cut_into_slices(self) -> None:
        whole = self.check()
        with patch.object(recording, "SLICE_BYTES", 5000):
            self.assertEqual(self.check(), whole)

    def test_refuses_a_recording_without_the_hosts_history(self) -> None:
        self.events.remove(self.last("hash", domain=HOST))
        self.assertRaises(RecordingError, self.check)

    def test_waits_are_held_to_their_phases_limit(self) -> None:
        findings = self.check(outage=10)
        self.assertTrue(findings.tested[Promise.IN_TIME] and not findings.broken)
        self.assertIn(Promise.IN_TIME, self.check(outage=1).broken)  # The link was down for 2 s.

    def test_update_comes_late(self) -> None:
        for event in self.all("update"):
            event["time_us"] += 10_000_000
        self.assertIn(Promise.IN_TIME, self.check(outage=10).broken)

    def is_late_despite(self, fault: str, *targets: str, after_s: int = 0) -> bool:
        """Delays updates by 100 s, and adds faults in a new phase, `after_s` after the last."""
        for event in self.all("update"):
            event["time_us"] += 100_000_000
        phase = self.last("end_us")
        start_us = phase["end_us"]
        self.events.append(phase | {"name": "next", "time_us": start_us, "end_us": start_us * 100})
        noted = {"event": "fault", "time_us": start_us + after_s * 1_000_000, "fault": fault}
        self.events += [noted | {"target": target} for target in targets]
        return Promise.IN_TIME in self.check(outage=30).broken

    def test_wait_ends_when_a_later_phase_crashes_its_host(self) -> None:
        self.assertFalse(self.is_late_despite("kill", "d0-node0", "d0-node1", "d0-node2"))

    def test_wait_ends_when_a_later_phase_cuts_its_hosts_link(self) -> None:
        self.assertFalse(self.is_late_despite("link_held", HOST))

    def test_wait_was_too_long_before_the_outage(self) -> None:
        self.assertTrue(self.is_late_despite("link_held", HOST, after_s=31))

    def test_wait_goes_on_through_the_loss_of_one_node(self) -> None:
        self.assertTrue(self.is_late_despite("kill", self.last("fault", fault="kill")["target"]))

    def test_wait_goes_on_through_another_domains_outage(self) -> None:
        self.assertTrue(self.is_late_despite("link_held", "d9.test"))

    def test_refuses_a_limit_for_no_phase(self) -> None:
        self.assertRaises(RecordingError, self.check, outgae=1)

    def state(self, address: str, standing: str) -> None:
        """Adds a version by the address's server to the host's history."""
        head = self.last("hash", domain=HOST)
        delta = {
            "author": f"_server@{domain_of(address)}",
            "writer": 1,
            "number": 1,
            "base_version": head["version"],
            "base_hash": b64decode(head["hash"]),
            "ops": [{"set_standing": {"address": address, "standing": standing}}],
        }
        time_ms = decode("Entry", b64decode(self.entries()[-1]))["time_ms"]
        entry = encode("Entry", {"delta": encode("Delta", delta), "time_ms": time_ms})
        self.entries().append(b64encode(entry).decode())

    def test_server_calls_a_stranger_unknown(self) -> None:
        self.state(f"typo@{HOST}", "UNKNOWN")
        self.assertFalse({Promise.AUTHENTIC, Promise.VALID_HISTORY} & set(self.check().broken))

    def test_server_calls_its_user_unknown(self) -> None:
        self.state(self.last("welcome")["address"], "UNKNOWN")
        self.assert_breaks(Promise.AUTHENTIC)

    def test_server_calls_its_user_disabled(self) -> None:
        self.state(self.last("welcome")["address"], "DISABLED")
        self.assert_breaks(Promise.AUTHENTIC)

    def test_saved_at_another_version(self) -> None:
        self.last("saved")["saved"]["version"] -= 1
        self.assert_breaks(Promise.SAVED_STAYS)

    def test_saved_with_another_hash(self) -> None:
        self.last("saved")["saved"]["hash"] = OTHER_HASH
        self.assert_breaks(Promise.SAVED_STAYS)

    def test_follower_stores_another_order(self) -> None:
        self.entries(FOLLOWER).reverse()
        self.assert_breaks(Promise.ONE_ORDER)

    def test_update_carries_another_change(self) -> None:
        self.last("update")["update"]["changes"][0]["ops"] = [{"delete_message": 1}]
        self.assert_breaks(Promise.ONE_ORDER)

    def test_follower_has_another_document(self) -> None:
        self.last("content_hash", domain=FOLLOWER)["content_hash"] = OTHER_HASH
        self.assert_breaks(Promise.SAME_CONTENT)

    def test_client_ends_with_another_document(self) -> None:
        self.last("content_hash", event="document")["content_hash"] = OTHER_HASH
        self.assert_breaks(Promise.SAME_CONTENT)

    def test_snapshot_has_another_document(self) -> None:
        self.last("snapshot")["snapshot"]["content"] = ""
        self.assert_breaks(Promise.SAME_CONTENT)

    def test_delta_is_applied_twice(self) -> None:
        self.entries().append(self.entries()[-1])
        self.assert_breaks(Promise.AT_MOST_ONCE)

    def test_update_is_skipped(self) -> None:
        self.events.remove(self.all("update", client="typists/0")[3])
        self.assert_breaks(Promise.NO_GAP)

    def test_update_is_repeated(self) -> None:
        event = self.last("update")
        self.add_after(event, update=event["update"])
        self.assert_breaks(Promise.NO_GAP)

    def test_late_reader_gets_an_early_snapshot(self) -> None:
        early = self.last("snapshot", client="typists/0")["snapshot"]
        self.last("snapshot", client="late/0")["snapshot"] = early
        self.assert_breaks(Promise.NEVER_BACK)

    def test_saved_delta_is_lost(self) -> None:
        self.entries().pop()
        self.assert_breaks(Promise.NO_FALSE_ACK)

    def test_saved_across_a_dead_link(self) -> None:
        self.last("fault", fault="link_down")["time_us"] = 0
        self.assert_breaks(Promise.NO_FALSE_ACK)

    def test_saved_by_a_host_with_one_node(self) -> None:
        self.events.append(self.last("fault", fault="kill") | {"target": "d0-node9"})
        self.assert_breaks(Promise.NO_FALSE_ACK)

    def test_follower_never_catches_up(self) -> None:
        self.events.remove(self.last("hash", domain=FOLLOWER))
        self.assert_breaks(Promise.CATCHES_UP)

    def test_client_never_catches_up(self) -> None:
        self.events.remove(self.last("update", client="late/0"))
        self.assert_breaks(Promise.CATCHES_UP)

    def test_held_delta_is_lost(self) -> None:
        held = self.last("held")
        submit = self.last("submit", client=held["client"])["submit"]
        delta = b64encode(changed(b64decode(submit["delta"]), number=99, previous=bytes(16)))
        self.add_after(held, held=held["held"] | {"number": 99})
        self.add_after(held, submit=submit | {"delta": delta.decode()})
        self.assert_breaks(Promise.HELD_SURVIVES)

    def test_refused_delta_is_applied(self) -> None:
        event = self.last("saved")
        event["refused"] = event.pop("saved")
        self.assert_breaks(Promise.REFUSAL_FINAL)

    def test_delta_gets_no_answer(self) -> None:
        self.events.remove(max(self.all("saved"), key=lambda each: int(each["time_us"])))
        self.assert_breaks(Promise.ANSWERED)

    def test_repeat_gets_another_answer(self) -> None:
        event = self.last("saved")
        self.add_after(event, saved=event["saved"] | {"version": 1})
        self.assert_breaks(Promise.SAME_ANSWER)

    def test_host_forges_a_delta(self) -> None:
        self.change_delta(writer=5, number=1, previous=b"", ops=[{"remove_participant": "x@y"}])
        self.assert_breaks(Promise.AUTHENTIC)

    def test_client_changes_a_sent_delta(self) -> None:
        event = self.last("submit")
        delta = changed(b64decode(event["submit"]["delta"]), ops=[{"delete_message": 1}])
        self.add_after(event, submit=event["submit"] | {"delta": b64encode(delta).decode()})
        self.assert_breaks(Promise.DELTA_UNCHANGED)

    def test_entry_has_a_field_twice(self) -> None:
        self.entries()[-1] = b64encode(b64decode(self.entries()[-1]) + b"\x18\x01").decode()
        self.assert_breaks(Promise.CANONICAL)

    def test_time_goes_back(self) -> None:
        self.change_entry(lambda entry: entry.update(time_ms=1))
        self.assert_breaks(Promise.VALID_HISTORY)

    def test_stranger_edits(self) -> None:
        self.change_delta(author="eve@d0.test", number=1, previous=b"")
        self.assert_breaks(Promise.VALID_HISTORY)

    def test_editor_makes_an_owner(self) -> None:
        op = {"set_participant": {"address": "eve@d0.test", "role": "OWNER"}}
        self.change_delta(ops=[op])
        self.assert_breaks(Promise.VALID_HISTORY)

    def test_base_is_of_another_history(self) -> None:
        self.change_delta(base_hash=bytes(32))
        self.assert_breaks(Promise.VALID_HISTORY)

    def test_writers_chain_is_broken(self) -> None:
        self.change_delta(previous=bytes(16))
        self.assert_breaks(Promise.VALID_HISTORY)

    def test_host_does_not_rebase(self) -> None:
        self.change_entry(lambda entry: entry.pop("rebased"), having="rebased")
        self.assert_breaks(Promise.REBASE)

    def test_stranger_is_shown_updates(self) -> None:
        self.last("update")["address"] = "eve@d0.test"
        self.assert_breaks(Promise.ACCESS)

    def test_strange_domain_holds_a_copy(self) -> None:
        self.events.append(self.last("hash", domain=FOLLOWER) | {"domain": "d9.test"})
        self.assert_breaks(Promise.ACCESS)

    def test_participant_is_told_of_a_removal(self) -> None:
        event = self.last("update")
        closed = {"conversation": event["update"]["conversation"], "cause": "REMOVED"}
        self.add_after(event, closed=closed)
        self.assert_breaks(Promise.TRUE_NOTICES)
