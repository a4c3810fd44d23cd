"""Checks what clients submitted, and the answers that they got."""

from collections import defaultdict
from dataclasses import dataclass
from math import inf

from checker.delta import Writer, domain_of, is_group, is_server, parse_delta
from checker.findings import Findings, Promise
from checker.history import History
from checker.outages import Outages
from checker.recording import Event
from checker.sessions import Tokens
from checker.wire import MalformedError
from checker.wire import Json


@dataclass(slots=True)
class _Submission:
    data: bytes
    first: Event
    last: Event
    saved: Event | None = None


class Answers:
    """Of one conversation."""

    def __init__(
        self, history: History, outages: Outages, tokens: Tokens, findings: Findings
    ) -> None:
        self._tokens = tokens
        self._history = history
        self._outages = outages
        self._expect = findings.expect
        self._applied = {delta.data: delta for delta in history.deltas}
        self._submissions: dict[tuple[Writer, int], _Submission] = {}
        self._refusals: dict[Writer, Event] = {}
        self._held: dict[Writer, list[Event]] = defaultdict(list)

    def check(self, events: list[Event], by_programs: set[int]) -> None:
        """`by_programs` are the versions whose deltas a server made, for a write over HTTP."""
        for event in events:
            if event.kind == "submit":
                self._submit(event)
            elif event.kind in ("held", "saved", "refused", "deferred"):
                self._answer(event)
        self._check_outcomes()
        self._check_authors(by_programs)

    def _submit(self, event: Event) -> None:
        data = event.bytes_of("delta")
        try:
            delta = self._applied.get(data) or parse_delta(data)
        except MalformedError as error:
            self._expect(Promise.CANONICAL, False, event, str(error))
            return
        key = (delta.writer, delta.number)
        if known := self._submissions.get(key):
            self._expect(Promise.DELTA_UNCHANGED, known.data == data, event, "a repeat differs")
            known.last = event
        else:
            self._submissions[key] = _Submission(data, event, event)

    def _answer(self, event: Event) -> None:
        writer, number = Writer(event.address, event.body["writer"]), event.body["number"]
        submission = self._submissions.get((writer, number))
        self._expect(Promise.NO_FALSE_ACK, bool(submission), event, "no such delta had been sent")
        if not submission:
            return
        if event.kind == "saved":
            self._saved(event, writer, submission)
        elif event.kind == "refused":
            self._refused(event, writer)
        elif event.kind == "held":
            self._held[writer].append(event)
            own = domain_of(event.address)
            self._expect(Promise.TRUE_NOTICES, own != self._history.host, event, "Held by the host")
            self._check_reachable(event, submission, own)

    def _saved(self, event: Event, writer: Writer, submission: _Submission) -> None:
        version = self._history.version_of(writer, event.body["number"])
        self._expect(Promise.NO_FALSE_ACK, bool(version), event, "the delta is not in the history")
        self._expect(
            Promise.SAVED_STAYS,
            version == event.version and self._history.hash_at(version) == event.bytes_of("hash"),
            event,
            "the history has another delta or hash there",
        )
        self._check_reachable(event, submission, self._history.host)
        if submission.saved or submission.last is not submission.first:
            first = submission.saved or event
            advice = {"gather_ms": 0}  # It tells of the load, and is no part of the answer.
            same = first.body | advice == event.body | advice and version == event.version
            self._expect(Promise.SAME_ANSWER, same, event, "a repeat got another answer")
        submission.saved = submission.saved or event

    def _refused(self, event: Event, writer: Writer) -> None:
        self._expect(
            Promise.REFUSAL_FINAL,
            self._history.last_number(writer) == event.body["number"] - 1,
            event,
            f"the history has {self._history.last_number(writer)} deltas of this writer",
        )
        first = self._refusals.setdefault(writer, event)
        self._expect(Promise.SAME_ANSWER, first.body == event.body, event, "the refusal changed")

    def _check_reachable(self, answer: Event, submission: _Submission, committer: str) -> None:
        sent_us = submission.first.time_us
        until_us = self._outages.blocked_until(domain_of(answer.address), committer, sent_us)
        if until_us is not None:
            self._expect(
                Promise.NO_FALSE_ACK,
                answer.time_us >= until_us,
                answer,
                f"sent and acknowledged while {committer} was out of reach",
            )

    def _check_outcomes(self) -> None:
        for writer, events in self._held.items():
            for event in events:
                settled = self._is_settled(writer, event.body["number"])
                self._expect(Promise.HELD_SURVIVES, settled, event, "neither applied nor refused")
        for (writer, number), submission in self._submissions.items():
            first = submission.first
            if first.time_us >= self._tokens.ended_us.get(first.client, inf):
                taken = self._is_settled(writer, number) or any(
                    held.body["number"] >= number for held in self._held.get(writer, ())
                )
                self._expect(Promise.TOKENS_END, not taken, first, "taken over an ended token")
            if first.client in self._tokens.never_repeat:
                continue
            told = submission.saved or self._is_refused(writer, number)
            # An answer is lost with its connection. Who saw the change need not ask again.
            self._expect(
                Promise.ANSWERED,
                self._is_settled(writer, number) and bool(told or not submission.last.survived),
                submission.last,
                f"number {number} of writer {writer.id} got no final answer",
            )

    def _is_refused(self, writer: Writer, number: int) -> bool:
        return writer in self._refusals and self._refusals[writer].body["number"] <= number

    def _is_settled(self, writer: Writer, number: int) -> bool:
        return number <= self._history.last_number(writer) or self._is_refused(writer, number)

    def _is_true(self, statement: Json) -> bool:
        """Recorded runs invite only what exists and lets them, and all domains federate."""
        if is_group(statement["address"]):
            return statement["standing"] in ("PRESENT", "OUTDATED")
        if statement["standing"] == "DISABLED":
            return statement["address"] in self._tokens.disabled
        return (
            statement["standing"] == "PRESENT" or statement["address"] not in self._tokens.welcomed
        )

    def _check_authors(self, by_programs: set[int]) -> None:
        for version, delta in enumerate(self._history.deltas, 1):
            sent = self._submissions.get((delta.writer, delta.number))
            statements = (op["set_standing"] for op in delta.ops if "set_standing" in op)
            self._expect(
                Promise.AUTHENTIC,
                version in by_programs
                or is_server(delta.writer.author)
                and all(map(self._is_true, statements))
                or sent is not None
                and sent.data == delta.data
                and sent.first.address == delta.writer.author,
                f"{self._history.conversation} version {version}",
                "its author did not send this delta",
            )
