"""Checks what reads, inbox entries and snapshots said of their domain's copy."""

from checker.delta import domain_of
from checker.findings import Findings, Promise
from checker.history import History
from checker.recording import Event
from checker.views import Floor
from checker.wire import Json

NOTICED_WITHIN_US = 13_000_000

_WITH_VERSION = ("snapshot", "update", "leap", "saved", "http_write", "http_read", "http_change")


def shown_versions(event: Event) -> list[int]:
    if event.kind == "http_listing":
        return [entry["version"] for entry in event.body["entries"]]
    return [event.version] if event.kind in _WITH_VERSION else []


class States:
    """Of one conversation."""

    def __init__(self, history: History, events: list[Event], findings: Findings) -> None:
        self._history = history
        self._events = events
        self._expect = findings.expect
        self._saved = Floor([(it.time_us, one) for it in events for one in shown_versions(it)])

    def check(self) -> None:
        opened_us: dict[tuple[str, int], int] = {}
        live: dict[tuple[str, int], bool] = {}
        for event in self._events:
            socket = event.client, event.connection
            if event.kind == "open":
                opened_us.setdefault(socket, event.time_us)
            elif event.kind == "status":
                live[socket] = event.body.get("state", "LIVE") == "LIVE"
            elif event.kind == "snapshot" and live.get(socket, True) and socket in opened_us:
                self._copy(event, opened_us[socket], event.version, {"state": "live"})
            elif event.kind == "http_read" and "state" in event.body:
                self._copy(event, event.body["asked_us"], event.version, event.body)
            elif event.kind == "http_listing":
                for entry in event.body["entries"]:
                    self._copy(event, event.body["asked_us"], entry["version"], entry["copy"])

    def _copy(self, event: Event, asked_us: int, version: int, copy: Json) -> None:
        if copy["state"] == "live":
            least = self._saved.before(asked_us - NOTICED_WITHIN_US)
            least = min(least, self._history.readable_by(domain_of(event.address)))
            problem = f"it is live at version {version}, long after {least} was saved"
            self._expect(Promise.TRUE_STATE, version >= least, event, problem)
            return
        follows = domain_of(event.address) != self._history.host
        possible = follows and copy["state"] in ("catching_up", "host_unreachable")
        self._expect(Promise.TRUE_STATE, possible, event, f"this copy cannot be {copy['state']}")
        if "target" in copy:
            known = version <= copy["target"] <= self._history.version
            self._expect(Promise.TRUE_STATE, known, event, "its target is behind it, or never was")
