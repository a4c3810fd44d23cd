"""A real recording passes, and a corruption of it for each promise is caught."""

import json
import lzma
import unittest
from base64 import b64decode, b64encode
from collections.abc import Callable
from copy import deepcopy
from pathlib import Path
from tempfile import TemporaryDirectory
from unittest.mock import patch

from checker import recording
from checker.check import check_recording
from checker.delta import domain_of, host_of
from checker.findings import Findings, Promise
from checker.recording import RecordingError
from checker.wire import Json, decode, encode

FILES = {"head": "histories-0", "entries": "histories-0", "fault": "faults-0", "phase": "phases"}
HOST, FOLLOWER = "d0.test", "d1.test"
OF_SESSIONS = {Promise.TOKENS_END, Promise.PASSWORD_CHANGES, Promise.TRUE_MOVES}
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


class ChurnTest(RecordingTest):
    """One conversation of `checker.churn`: repeats, reloads, refusals and removals."""

    recording = "churn"

    def test_passes_as_recorded_and_tests_all_that_editors_can(self) -> None:
        findings = self.check()
        self.assertFalse(findings.broken, findings.report())
        untested = set(Promise) - set(findings.tested)
        self.assertEqual(untested, {Promise.TRUE_LEAP, Promise.IN_TIME} | OF_SESSIONS)

    def test_update_goes_past_a_removal(self) -> None:
        closed = next(it for it in self.all("closed") if it["closed"]["cause"] == "REMOVED")
        earlier = self.events[: self.events.index(closed)]
        own = [it for it in earlier if it.get("client") == closed["client"] and "update" in it]
        removal = own[-1]["update"]["version"]
        following = next(
            update
            for update in (event["update"] for event in self.all("update"))
            if update["version"] - len(update["changes"]) == removal
        )
        self.add_after(own[-1], update=following)
        self.assert_breaks(Promise.ACCESS)

    def is_shut_out_falsely(self, departure_refused: bool) -> bool:
        """A client is told that it was removed, having sent a departure that was never applied."""
        first = self.all("submit")[0]
        conversation = first["submit"]["conversation"]
        departure = {"writer": 1, "ops": [{"remove_participant": first["address"]}]}
        delta = changed(b64decode(first["submit"]["delta"]), **departure)
        if departure_refused:
            refusal = {"conversation": conversation, "writer": 1, "number": 1, "code": "last_owner"}
            self.add_after(first, refused=refusal)
        self.add_after(first, submit=first["submit"] | {"delta": b64encode(delta).decode()})
        late = self.last("update", address=first["address"])
        self.add_after(late, closed={"conversation": conversation, "cause": "REMOVED"})
        return Promise.TRUE_NOTICES in self.check().broken

    def test_client_is_shut_out_while_its_departure_waits(self) -> None:
        self.assertFalse(self.is_shut_out_falsely(departure_refused=False))

    def test_client_is_shut_out_long_after_its_departure_was_refused(self) -> None:
        self.assertTrue(self.is_shut_out_falsely(departure_refused=True))

    def test_refusal_changes_its_code(self) -> None:
        event = self.last("refused")
        self.add_after(event, refused=event["refused"] | {"code": "too_large"})
        self.assert_breaks(Promise.SAME_ANSWER)

    def test_resumption_is_from_elsewhere(self) -> None:
        self.last("resumed")["resumed"]["version"] = 1_000_000
        self.assert_breaks(Promise.NO_GAP)


class LeapTest(RecordingTest):
    """`checker.churn` again: a writer comes back with a leap."""

    recording = "leap"

    @property
    def leap(self) -> Json:
        leap: Json = self.last("leap")["leap"]
        return leap

    def test_passes_as_recorded_and_tests_leaps(self) -> None:
        findings = self.check()
        self.assertFalse(findings.broken, findings.report())
        self.assertIn(Promise.TRUE_LEAP, findings.tested)

    def test_leap_starts_elsewhere(self) -> None:
        self.leap["after"] += 1
        self.assert_breaks(Promise.NO_GAP)

    def test_leap_has_another_hash(self) -> None:
        self.leap["hash"] = OTHER_HASH
        self.assert_breaks(Promise.ONE_ORDER)

    def test_leap_has_another_document(self) -> None:
        self.leap["content"] = ""
        self.assert_breaks(Promise.SAME_CONTENT)

    def test_leap_confirms_a_delta_too_many(self) -> None:
        self.leap["number"] += 1
        self.assert_breaks(Promise.TRUE_LEAP)

    def test_leap_misplaces_an_item(self) -> None:
        self.leap["unseen"][0]["counts"][0] += 1
        self.assert_breaks(Promise.TRUE_LEAP)

    def test_leap_leaves_out_a_message(self) -> None:
        self.leap["unseen"].pop()
        self.assert_breaks(Promise.TRUE_LEAP)

    def test_leap_was_not_allowed(self) -> None:
        for event in self.all("open"):
            event["open"].pop("writer", None)
        self.assert_breaks(Promise.TRUE_LEAP)

    def test_leap_is_not_straight_after_resumed(self) -> None:
        before = self.events[self.events.index(self.last("leap")) - 1]
        self.add_after(before, status={"conversation": self.leap["conversation"]})
        self.assert_breaks(Promise.TRUE_LEAP)

    def test_stranger_is_sent_a_leap(self) -> None:
        self.last("leap")["address"] = "eve@d0.test"
        self.assert_breaks(Promise.ACCESS)


class SessionsTest(RecordingTest):
    """`checker.churn` again: a user changes their password, and a client is asked to move."""

    recording = "tokens"

    @property
    def too_late(self) -> Json:
        """A delta that was sent over an ended token."""
        return self.last("submit", client=self.last("client", event="token_ended")["client"])

    def test_passes_as_recorded_and_tests_sessions(self) -> None:
        findings = self.check()
        self.assertFalse(findings.broken, findings.report())
        self.assertLessEqual(OF_SESSIONS, set(findings.tested))

    def test_delta_over_an_ended_token_is_applied(self) -> None:
        submit = self.too_late["submit"]
        entries = self.last("entries", conversation=submit["conversation"])["entries"]
        entry = decode("Entry", b64decode(entries[0])) | {"delta": b64decode(submit["delta"])}
        entries.append(b64encode(encode("Entry", entry)).decode())
        self.assert_breaks(Promise.TOKENS_END)

    def test_delta_over_an_ended_token_is_held(self) -> None:
        event = self.too_late
        saved = self.last("saved", client=event["client"])["saved"]
        self.add_after(event, held=saved | {"number": 2})
        self.assert_breaks(Promise.TOKENS_END)

    def test_old_password_still_works(self) -> None:
        self.all("accepted")[0]["accepted"] = True
        self.assert_breaks(Promise.PASSWORD_CHANGES)

    def test_new_password_does_not_work(self) -> None:
        self.last("accepted")["accepted"] = False
        self.assert_breaks(Promise.PASSWORD_CHANGES)

    def test_client_is_sent_to_a_strange_node(self) -> None:
        self.last("node", event="asked_to_move")["node"] = "https://eve.test"
        self.assert_breaks(Promise.TRUE_MOVES)

    def test_client_is_sent_where_it_is(self) -> None:
        first = self.all("node", event="asked_to_move")[0]
        for event in self.all("node", event="connected"):
            event["node"] = first["node"]
        self.assert_breaks(Promise.TRUE_MOVES)

    def test_ended_token_is_welcomed(self) -> None:
        event = self.last("goodbye")
        del event["goodbye"]
        event["welcome"] = {"address": event["address"]}
        self.assert_breaks(Promise.TOKENS_END)

    def test_connection_outlives_its_token(self) -> None:
        change = self.last("client", event="token_ended")
        self.events.append(change | {"event": "still_served"})
        self.assert_breaks(Promise.TOKENS_END)

    def test_callers_own_token_is_turned_away(self) -> None:
        self.add_after(self.last("accepted"), goodbye={"cause": "UNAUTHORIZED"})
        self.assert_breaks(Promise.TOKENS_END)

    def test_lawful_client_is_blamed(self) -> None:
        self.add_after(self.last("welcome"), goodbye={"cause": "BAD_REQUEST"})
        self.assert_breaks(Promise.TRUE_NOTICES)

    def test_client_is_welcomed_as_another(self) -> None:
        self.last("welcome")["welcome"]["address"] = "eve@d0.test"
        self.assert_breaks(Promise.TRUE_NOTICES)


class ProgramsTest(RecordingTest):
    """`checker.churn` again: programs post, read and follow through the HTTP API."""

    recording = "programs"

    def body(self, kind: str, **values: int) -> Json:
        bodies: list[Json] = [event[kind] for event in self.all(kind)]
        return [body for body in bodies if values.items() <= body.items()][-1]

    def test_passes_as_recorded(self) -> None:
        findings = self.check()
        self.assertFalse(findings.broken, findings.report())

    def test_write_is_saved_at_another_version(self) -> None:
        self.body("http_write", status=201)["version"] -= 1
        self.assert_breaks(Promise.SAVED_STAYS)

    def test_held_write_is_lost(self) -> None:
        self.body("http_write", status=202)["key"] = "lost"
        self.assert_breaks(Promise.HELD_SURVIVES)

    def test_write_is_applied_twice(self) -> None:
        host = host_of(self.body("http_read")["conversation"])
        entries = self.last("entries", domain=host)["entries"]
        entry = decode("Entry", b64decode(entries[-1]))
        ops = [op for op in decode("Delta", entry["delta"])["ops"] if "edit" in op]
        again = changed(entry["delta"], writer=5, number=1, previous=b"", ops=ops)
        entries.append(b64encode(encode("Entry", entry | {"delta": again})).decode())
        self.assert_breaks(Promise.AT_MOST_ONCE)

    def test_repeat_is_only_held_after_it_was_saved(self) -> None:
        event = [it for it in self.all("http_write") if it["http_write"]["status"] == 201][-1]
        self.add_after(event, http_write=event["http_write"] | {"status": 202})
        self.assert_breaks(Promise.SAME_ANSWER)

    def test_key_serves_another_request(self) -> None:
        self.body("http_reuse")["status"] = 201
        self.assert_breaks(Promise.SAME_ANSWER)

    def test_lawful_write_is_turned_down(self) -> None:
        self.body("http_write")["status"] = 409
        self.assert_breaks(Promise.TRUE_NOTICES)

    def test_history_holds_what_nobody_wrote(self) -> None:
        key = self.body("http_write")["key"]
        self.events = [it for it in self.events if it.get("http_write", {}).get("key") != key]
        self.assert_breaks(Promise.AUTHENTIC)

    def test_read_has_another_document(self) -> None:
        self.body("http_read")["content"] = ""
        self.assert_breaks(Promise.SAME_CONTENT)

    def test_read_goes_back(self) -> None:
        first = self.all("http_read")[0]["http_read"]
        self.body("http_read").update(version=first["version"], content=first["content"])
        self.assert_breaks(Promise.NEVER_BACK)

    def test_stream_skips_a_version(self) -> None:
        self.events.remove(self.all("http_change")[1])
        self.assert_breaks(Promise.NO_GAP)

    def test_stream_has_another_change(self) -> None:
        self.body("http_change")["author"] = "eve@d0.test"
        self.assert_breaks(Promise.ONE_ORDER)


def changed(delta: bytes, /, **fields: object) -> bytes:
    return encode("Delta", decode("Delta", delta) | fields)
