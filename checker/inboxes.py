"""Checks what walks and searches of inboxes said of one conversation."""

import unicodedata
from collections import defaultdict
from functools import lru_cache

from checker.delta import domain_of, parse_delta
from checker.document import Reading
from checker.findings import Findings, Promise
from checker.history import History
from checker.recording import Event
from checker.rights import Rights
from checker.states import shown_versions
from checker.views import Floor
from checker.wire import Json


class Inboxes:
    def __init__(
        self, history: History, rights: Rights, events: list[Event], findings: Findings
    ) -> None:
        self._history = history
        self._rights = rights
        self._listings = [event for event in events if event.kind == "http_listing"]
        self._expect = findings.expect
        self._shown: dict[str, list[tuple[int, int]]] = defaultdict(list)
        self._marks: dict[str, list[Event]] = defaultdict(list)
        self._leavers: set[str] = set()  # A departure takes it off the list before it is saved.
        for event in events if self._listings else ():
            shown = ((event.time_us, version) for version in shown_versions(event))
            self._shown[domain_of(event.address)] += shown
            if event.kind == "http_mark":
                self._marks[event.address].append(event)
            elif event.kind == "submit":
                if _departure(event.address) in parse_delta(event.bytes_of("delta")).ops:
                    self._leavers.add(event.address)

    def check(self) -> None:
        floors = {domain: Floor(pairs) for domain, pairs in self._shown.items()}
        for event in self._listings:
            least = floors[domain_of(event.address)].before(event.body["asked_us"])
            words = set(_fold(event.body["q"]).split())
            entries = event.body["entries"]
            if not entries:
                self._absent(event, least, words)
            # Another node may have been restarted since the earlier page.
            once = len(entries) < 2 or not event.body["one_node"]
            self._expect(Promise.TRUE_INBOX, once, event, "it came twice in one walk")
            for entry in entries:
                problem = f"version {least} had been shown on this domain"
                self._expect(Promise.NEVER_BACK, entry["version"] >= least, event, problem)
                reading = self._history.readings.get(entry["version"])
                allowed = reading is not None and self._rights.may_admit(
                    event.address, entry["version"], event.body["asked_us"], event.time_us
                )
                if self._expect(Promise.ACCESS, allowed, event, "it is an outsider's") and reading:
                    self._entry(event, entry, reading)
                    self._mark(event, entry["readVersion"])
                    if words:
                        self._found(event, entry, reading, words)

    def _absent(self, event: Event, least: int, words: set[str]) -> None:
        """Its version is not known, so only what held from `least` to the end counts."""
        history, address = self._history, event.address
        if address in self._leavers:
            return
        through = self._rights.lasting(address, least, event.body["asked_us"], event.time_us)
        belongs = any(not each.startswith("_open@") for each in through)
        if not words:
            self._expect(Promise.TRUE_INBOX, not belongs, event, "the walk left it out")
            return
        texts = [*through, *history.texts_unchanged_since(least)]
        missed = belongs and _words_in(words, texts) == words
        self._expect(Promise.TRUE_SEARCH, not missed, event, "the search missed it")

    def _entry(self, event: Event, entry: Json, reading: Reading) -> None:
        address, mark = event.address, entry["readVersion"]
        unread = sum(
            any(author != address and version > mark for author, version in typed.items())
            for typed in reading.typed.values()
        )
        own = [
            delta
            for delta in self._history.deltas[: entry["version"]]
            if delta.writer.author == address
        ]
        true = {
            "title": reading.title,
            "participantCount": len(reading.participants),
            "unread": unread,
            "invited": mark == 0 and not own and address in reading.participants,
        }
        for name, value in true.items():
            problem = f"the history gives another {name} at version {entry['version']}"
            self._expect(Promise.TRUE_INBOX, entry[name] == value, event, problem)

    def _mark(self, event: Event, mark: int) -> None:
        marks = self._marks[event.address]
        confirmed = Floor([(it.time_us, it.version) for it in marks if it.body["confirmed"]])
        true = mark >= confirmed.before(event.body["asked_us"]) and (
            mark == 0 or any(it.version == mark for it in marks)
        )
        self._expect(Promise.TRUE_INBOX, true, event, "its read mark went back, or was never set")

    def _found(self, event: Event, entry: Json, reading: Reading, words: set[str]) -> None:
        texts = [reading.title, *reading.participants, *reading.texts.values()]
        self._expect(Promise.TRUE_SEARCH, _words_in(words, texts) == words, event, "no match")
        counts = {key: len(_words_in(words, [text])) for key, text in reading.texts.items()}
        best = counts.get(entry.get("match", 0), 0) == max(counts.values(), default=0)
        self._expect(Promise.TRUE_SEARCH, best, event, "another message has more of the words")


def _departure(address: str) -> Json:
    return {"remove_participant": address}


def _words_in(words: set[str], texts: list[str]) -> set[str]:
    folded = "\n".join(map(_fold, texts))
    return {word for word in words if word in folded}


@lru_cache(maxsize=4096)
def _fold(text: str) -> str:
    decomposed = unicodedata.normalize("NFKD", text.casefold())
    return "".join(character for character in decomposed if not unicodedata.combining(character))
