"""A recording of inboxes, searches and copies' states passes, and each planted fault is caught."""

from checker.delta import domain_of, host_of
from checker.findings import Promise
from checker.states import NOTICED_WITHIN_US
from checker.tests.recorded import OF_INBOXES, RecordingTest
from checker.wire import Json


class InboxesTest(RecordingTest):
    """One conversation of `checker.churn`, which programs write and browse."""

    recording = "inboxes"

    def listings(self, search: bool = False, followed: bool = True) -> list[Json]:
        """Those that hold the conversation, the earliest first."""
        events = sorted(self.all("http_listing"), key=lambda it: int(it["time_us"]))
        return [
            listing
            for event in events
            if (listing := event["http_listing"])["entries"]
            and bool(listing["q"]) == search
            and (domain_of(event["address"]) != host_of(listing["conversation"])) == followed
        ]

    @property
    def entry(self) -> Json:
        entry: Json = self.listings()[-1]["entries"][0]
        return entry

    @property
    def search(self) -> Json:
        return [it for it in self.listings(search=True) if "match" in it["entries"][0]][-1]

    def assert_breaks_only(self, promise: Promise) -> None:
        findings = self.check()
        self.assertEqual(set(findings.broken), {promise}, findings.report())

    def test_passes_as_recorded_and_tests_them(self) -> None:
        findings = self.check()
        self.assertFalse(findings.broken, findings.report())
        self.assertLessEqual(OF_INBOXES | {Promise.TRUE_STATE}, set(findings.tested))

    def test_old_entry_is_live(self) -> None:
        first = self.listings()[0]
        first["asked_us"] = self.listings()[-1]["asked_us"] + NOTICED_WITHIN_US
        first["entries"][0]["copy"] = {"state": "live"}
        self.assert_breaks(Promise.TRUE_STATE)
        first["entries"][0]["copy"] = {"state": "host_unreachable"}
        self.assertNotIn(Promise.TRUE_STATE, self.check().broken)

    def test_old_read_is_live(self) -> None:
        late_us = self.listings()[-1]["asked_us"] + NOTICED_WITHIN_US
        self.all("http_read")[0]["http_read"].update(asked_us=late_us, state="live")
        self.assert_breaks(Promise.TRUE_STATE)

    def test_host_cannot_reach_itself(self) -> None:
        self.listings(followed=False)[-1]["entries"][0]["copy"] = {"state": "host_unreachable"}
        self.assert_breaks_only(Promise.TRUE_STATE)

    def test_honest_hosts_conversation_is_stopped(self) -> None:
        self.entry["copy"] = {"state": "stopped"}
        self.assert_breaks_only(Promise.TRUE_STATE)

    def test_target_never_existed(self) -> None:
        self.entry["copy"] = {"state": "catching_up", "target": 1_000_000}
        self.assert_breaks_only(Promise.TRUE_STATE)

    def test_walk_leaves_it_out(self) -> None:
        self.listings()[-1]["entries"] = []
        self.assert_breaks_only(Promise.TRUE_INBOX)

    def test_walk_gives_it_twice(self) -> None:
        self.listings()[-1].update(entries=[self.entry] * 2, one_node=True)
        self.assert_breaks_only(Promise.TRUE_INBOX)

    def test_entry_goes_back(self) -> None:
        self.listings()[-1]["entries"] = self.listings()[0]["entries"]
        self.assert_breaks(Promise.NEVER_BACK)

    def test_entry_is_a_strangers(self) -> None:
        self.last("http_listing")["http_listing"]["entries"] = [self.entry]
        self.last("http_listing")["address"] = "eve@d0.test"
        self.assert_breaks(Promise.ACCESS)

    def test_entry_has_a_wrong_field(self) -> None:
        entry = self.entry
        wrong = {"title": "?", "participantCount": 1, "unread": 99, "invited": not entry["invited"]}
        for name, value in wrong.items():
            with self.subTest(name):
                true, entry[name] = entry[name], value
                self.assert_breaks_only(Promise.TRUE_INBOX)
                entry[name] = true

    def test_read_mark_goes_back(self) -> None:
        event = [it for it in self.all("http_listing") if it["http_listing"]["entries"]][0]
        listing = event["http_listing"]
        mark = {"conversation": listing["conversation"], "version": 1, "confirmed": True}
        self.add_after(event, http_mark=mark)
        self.events[self.events.index(event) + 1]["time_us"] = listing["asked_us"] - 100_000
        self.assert_breaks(Promise.TRUE_INBOX)

    def test_search_misses_it(self) -> None:
        self.search["entries"] = []
        self.assert_breaks_only(Promise.TRUE_SEARCH)

    def test_search_finds_what_lacks_a_word(self) -> None:
        self.search["q"] += " nowhere"
        self.assert_breaks_only(Promise.TRUE_SEARCH)

    def test_search_names_the_wrong_message(self) -> None:
        self.search["entries"][0]["match"] += 1
        self.assert_breaks_only(Promise.TRUE_SEARCH)
