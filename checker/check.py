"""Runs every check on every conversation of a recording."""

import gc
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

from checker.answers import Answers
from checker.copies import check_copies, stored_entries
from checker.findings import Findings
from checker.history import History
from checker.outages import Outages
from checker.recording import (
    Connections,
    Record,
    RecordingError,
    gather,
    parse,
    read_all,
    scatter,
    slices,
)
from checker.sessions import Sessions
from checker.views import Views


def check_recording(folder: Path, jobs: int) -> Findings:
    parts = slices(folder)
    faults, phases = read_all(folder, "faults-*.jsonl"), read_all(folder, "phases.jsonl")
    if not phases:
        raise RecordingError(f"{folder} has no events in phases.jsonl")
    findings = Findings()
    findings.totals["faults"] = len(faults)
    # The checks make millions of objects and no cycles, so collecting would only cost time.
    with (
        TemporaryDirectory(prefix="lattice-checker-") as scratch,
        ProcessPoolExecutor(jobs, initializer=gc.disable) as pool,
    ):
        connections: Connections = defaultdict(list)
        sessions = Sessions(findings)
        for found in pool.map(partial(scatter, Path(scratch)), parts):
            for offset, line in found:
                event = parse(line)
                sessions.note(event)
                if event["event"] == "disconnected":
                    connections[event["client"]].append(offset)
        buckets = sorted(Path(scratch).iterdir(), key=_size, reverse=True)
        check = partial(_check_bucket, connections, Outages(faults, phases))
        for result in pool.map(check, buckets):
            findings.add(result)
    return findings


def _size(bucket: Path) -> int:
    return sum(path.stat().st_size for path in bucket.iterdir())


def _check_bucket(connections: Connections, outages: Outages, bucket: Path) -> Findings:
    findings = Findings()
    for record in gather(bucket, connections):
        _check_conversation(record, outages, findings)
    return findings


def _check_conversation(record: Record, outages: Outages, findings: Findings) -> None:
    history = History(record.conversation, findings)
    if not any(head["domain"] == history.host for head in record.heads):
        raise RecordingError(
            f"the host's history of {record.conversation} is missing: "
            "the run must reach its end, without --read-copies"
        )
    content_versions = {head.get("version", 0) for head in record.heads} | {
        event.version for event in record.events if event.kind in ("snapshot", "leap", "document")
    }
    findings.totals["conversations"] += 1
    if history.replay(stored_entries(record, history.host), content_versions):
        findings.totals["deltas"] += history.version
        check_copies(record, history, findings)
        Answers(history, outages, findings).check(record.events)
        Views(history, record.events, findings).check()
