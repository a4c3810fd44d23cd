"""The phases of a recording, and its end."""

import json
import multiprocessing
import time
from pathlib import Path


def now_us() -> int:
    return time.monotonic_ns() // 1000


class Timeline:
    """Clients go on until it ends, also in a forked process."""

    def __init__(self, first_phase: str) -> None:
        self._ended = multiprocessing.Event()
        self._names, self._edges_us = [first_phase], [now_us()]

    def goes_on(self) -> bool:
        return not self._ended.is_set()

    def begin(self, phase: str) -> None:
        self._names.append(phase)
        self._edges_us.append(now_us())

    def end(self) -> None:
        self._edges_us.append(now_us())
        self._ended.set()

    def write(self, folder: Path) -> None:
        with (folder / "phases.jsonl").open("w") as log:
            for name, start_us, end_us in zip(self._names, self._edges_us, self._edges_us[1:]):
                phase = {"event": "phase", "name": name, "time_us": start_us, "end_us": end_us}
                print(json.dumps(phase), file=log)
