"""Times each delta from its first sending until it reaches each client on another domain."""

from bisect import bisect_right
from collections import defaultdict
from math import inf

from checker.delta import domain_of
from checker.findings import Findings, Promise
from checker.history import History
from checker.outages import Outages
from checker.recording import Event
from checker.wire import Json


class Waits:
    """A wait belongs to the phase in which it began, and begins no earlier than the first Open.

    If a later phase takes out a whole domain that it needs, it counts only until then.
    """

    def __init__(self, phases: list[Json], outages: Outages, limits_s: dict[str, float]) -> None:
        self._starts_us = [phase["time_us"] for phase in phases]
        self._names = [phase["name"] for phase in phases]
        self._end_us = phases[-1]["end_us"]
        self._outages = outages
        self._limits_s = limits_s

    def check(self, history: History, events: list[Event], findings: Findings) -> None:
        sent_us: dict[bytes, int] = {}
        for event in events:
            if event.kind == "submit":
                data = event.bytes_of("delta")
                sent_us[data] = min(event.time_us, sent_us.get(data, event.time_us))
        origins = [
            (domain_of(delta.writer.author), sent_us.get(delta.data, inf))
            for delta in history.deltas
        ]
        opened_us: dict[str, int] = {}
        longest_us: dict[int, float] = defaultdict(float)
        for event in events:
            if event.kind == "open":
                opened_us.setdefault(event.client, event.time_us)
            elif event.kind in ("close", "closed"):
                opened_us.pop(event.client, None)
            elif event.kind in ("update", "leap") and event.client in opened_us:
                body, reader = event.body, domain_of(event.address)
                count = len(body["changes"]) if "changes" in body else 0
                after = event.version - count if count else body.get("after", 0)
                for domain, time_us in origins[after : event.version]:
                    began_us = max(time_us, opened_us[event.client])
                    if domain != reader and self._starts_us[0] <= began_us < self._end_us:
                        phase = bisect_right(self._starts_us, began_us) - 1
                        ended_us = self._ended(phase, {domain, history.host, reader}, event.time_us)
                        longest_us[phase] = max(longest_us[phase], ended_us - began_us)
        for phase, wait_us in longest_us.items():
            name, wait_s = self._names[phase], wait_us / 1e6
            findings.note_wait(phase, name, wait_s)
            if name in self._limits_s:
                in_time, where = wait_s <= self._limits_s[name], history.conversation
                findings.expect(Promise.IN_TIME, in_time, where, f"{wait_s:.2f} s in {name}")

    def _ended(self, phase: int, needed: set[str], arrived_us: int) -> float:
        if phase + 1 == len(self._starts_us) or arrived_us <= self._starts_us[phase + 1]:
            return arrived_us
        return min(arrived_us, self._outages.next_start(needed, self._starts_us[phase + 1]))
