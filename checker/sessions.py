"""Checks whom nodes let in and sent away."""

from checker.findings import Findings, Promise
from checker.wire import Json


class Sessions:
    """Takes the events that name no conversation, each client's in order. It has one token."""

    def __init__(self, findings: Findings) -> None:
        self._expect = findings.expect
        self._changing: set[str] = set()  # Clients whose token may have ended,
        self._ended: set[str] = set()  # has ended,
        self._too_late: set[str] = set()  # and had ended by their last Hello.

    def note(self, event: Json) -> None:
        client = event["client"]
        where = f"{client} at time_us {event['time_us']}"
        match event:
            case {"event": "password_changing"}:
                self._changing.add(client)
            case {"event": "password_changed"}:
                self._ended.add(client)
            case {"hello": _} if client in self._ended:
                self._too_late.add(client)
            case {"welcome": welcome}:
                own = welcome.get("address") == event["address"]
                self._expect(Promise.TRUE_NOTICES, own, where, "welcomed as someone else")
                if client in self._changing:
                    in_time = client not in self._too_late
                    self._expect(Promise.TOKENS_END, in_time, where, "an ended token was welcomed")
            case {"goodbye": {"cause": "UNAUTHORIZED"}}:
                changed = client in self._changing
                self._expect(Promise.TOKENS_END, changed, where, "a good token was turned away")
            case {"goodbye": goodbye}:
                lawful = goodbye.get("cause") != "BAD_REQUEST"
                self._expect(Promise.TRUE_NOTICES, lawful, where, "a lawful client got BAD_REQUEST")
            case {"event": "still_served"}:
                ended = client in self._ended
                self._expect(Promise.TOKENS_END, not ended, where, "it outlived its token")
