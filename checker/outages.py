"""The times at which a recording's faults certainly kept a domain from committing or talking."""

from collections import defaultdict
from math import inf

from checker.recording import CLOCK_SLACK_US
from checker.wire import Json

Spans = dict[str, list[tuple[float, float]]]


class Outages:
    def __init__(self, faults: list[Json], phases: list[Json]) -> None:
        self._without_link: Spans = defaultdict(list)
        self._without_majority: Spans = defaultdict(list)
        edges = [0] + [phase[edge] for phase in phases for edge in ("time_us", "end_us")]
        out: dict[str, set[str]] = defaultdict(set)
        for fault in sorted(faults, key=lambda each: int(each["time_us"])):
            target, kind, time_us = fault["target"], fault["fault"], fault["time_us"]
            # A fault is noted just after it, so a repair is certain only not to precede its phase.
            repaired_us = max(edge for edge in edges if edge <= time_us)
            if kind == "link_up":
                _end(self._without_link[target], repaired_us)
            elif kind in ("link_down", "link_held"):
                # The link is down only once the last relay machine has said so.
                spans = self._without_link[target]
                if _is_open(spans) and spans[-1][0] >= repaired_us:
                    spans.pop()
                _begin(spans, time_us)
            elif "-node" in target:
                domain = target.partition("-")[0] + ".test"
                if kind in ("kill", "pause", "cut"):
                    out[domain].add(target)
                else:
                    out[domain].discard(target)
                if len(out[domain]) >= 2:
                    _begin(self._without_majority[domain], time_us)
                else:
                    _end(self._without_majority[domain], repaired_us)

    def blocked_until(self, sender: str, receiver: str, sent_us: int) -> float | None:
        """Until when `receiver` could not commit what `sender` was first given at `sent_us`."""
        spans = self._without_majority[receiver]
        if sender != receiver:
            spans = (
                spans
                + self._without_majority[sender]
                + self._without_link[sender]
                + self._without_link[receiver]
            )
        ends = (end - CLOCK_SLACK_US for start, end in spans if start + CLOCK_SLACK_US < sent_us)
        return max((end for end in ends if sent_us < end), default=None)

    def next_start(self, domains: set[str], from_us: float) -> float:
        """When one of `domains` next loses its majority or its link. Infinite if none does."""
        spans = (self._without_majority[each] + self._without_link[each] for each in domains)
        return min((start for each in spans for start, _ in each if start >= from_us), default=inf)


def _is_open(spans: list[tuple[float, float]]) -> bool:
    return bool(spans) and spans[-1][1] == inf


def _begin(spans: list[tuple[float, float]], time_us: int) -> None:
    if not _is_open(spans):
        spans.append((time_us, inf))


def _end(spans: list[tuple[float, float]], time_us: int) -> None:
    if _is_open(spans):
        spans[-1] = (spans[-1][0], time_us)
