"""Whom a conversation admits: those whom it lists, and its groups' members who are not banned."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from math import inf

from checker.delta import domain_of
from checker.history import History
from checker.recording import CLOCK_SLACK_US
from checker.wire import Json


class Directories:
    """Who was in which group of a directory. While a change is on its way, either may count."""

    def __init__(self, events: Iterable[Json]) -> None:
        self._changes: dict[tuple[str, str], list[Json]] = defaultdict(list)
        for event in sorted(events, key=lambda each: int(each["asked_us"])):
            self._changes[event["group"], event["address"]].append(event)

    def states(self, group: str, address: str, from_us: float, to_us: float) -> set[bool]:
        """Whether the person may have been in at some time of the period, and whether out."""
        if not group.startswith("_g."):
            return {True}
        changes = [{"in": False, "asked_us": -inf}, *self._changes.get((group, address), ())]
        ends_us = [change["time_us"] for change in changes[1:]] + [inf]
        return {
            bool(change["in"])
            for change, end_us in zip(changes, ends_us)
            if change["asked_us"] < to_us + CLOCK_SLACK_US and end_us > from_us - CLOCK_SLACK_US
        }


class Rights:
    """Of one conversation. Periods are on the run's clock."""

    def __init__(self, history: History, directories: Directories) -> None:
        self._history = history
        self._directories = directories

    def has_groups_for(self, address: str) -> bool:
        return any(self._groups(address))

    def may_admit(self, address: str, version: int, from_us: float, to_us: float) -> bool:
        """Whether that version admits the person at some time of the period."""
        history = self._history
        return history.is_participant(address, version) or (
            not history.is_banned(address, version)
            and any(
                history.is_participant(group, version)
                and True in self._directories.states(group, address, from_us, to_us)
                for group in self._groups(address)
            )
        )

    def lasting(self, address: str, version: int, from_us: float, to_us: float) -> list[str]:
        """The participants by which the person is in from that version on, all that period."""
        history = self._history
        groups = [
            group
            for group in self._groups(address)
            if self._directories.states(group, address, from_us, to_us) == {True}
            and not history.banned_from(address, version)
        ]
        return [
            each
            for each in (address, *groups)
            if history.is_participant(each, version) and not history.removed_after(each, version)
        ]

    def next_admission(self, address: str, version: int, from_us: float, to_us: float) -> int:
        """The first later version that may admit the person in that period, or 0."""
        later = self._history.changes_of((address, *self._groups(address)), version)
        return next((it for it in later if self.may_admit(address, it, from_us, to_us)), 0)

    def _groups(self, address: str) -> Iterator[str]:
        return (group for group in self._history.groups if domain_of(group) == domain_of(address))
