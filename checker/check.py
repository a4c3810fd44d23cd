"""Runs every check on every conversation of a recording."""

import gc
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple

from checker.answers import Answers
from checker.copies import check_copies, stored_entries
from checker.findings import Findings
from checker.history import History
from checker.inboxes import Inboxes
from checker.outages import Outages
from checker.programs import Programs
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
from checker.rights import Directories, Rights
from checker.sessions import Sessions, Tokens
from checker.states import States, shown_versions
from checker.views import Views
from checker.waits import Waits

_WITH_CONTENT = ("snapshot", "leap", "document", "http_read")


class _Run(NamedTuple):
    """What holds for all conversations."""

    outages: Outages
    tokens: Tokens
    waits: Waits
    directories: Directories


def check_recording(folder: Path, jobs: int, limits_s: dict[str, float]) -> Findings:
    parts = slices(folder)
    faults, phases = read_all(folder, "faults-*.jsonl"), read_all(folder, "phases.jsonl")
    if not phases:
        raise RecordingError(f"{folder} has no events in phases.jsonl")
    if unknown := limits_s.keys() - {phase["name"] for phase in phases}:
        raise RecordingError(f"{folder} has no phase {min(unknown)}")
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
        outages = Outages(faults, phases)
        directories = Directories(read_all(folder, "members-*.jsonl"))
        run = _Run(outages, sessions.tokens, Waits(phases, outages, limits_s), directories)
        check = partial(_check_bucket, connections, run)
        for result in pool.map(check, buckets):
            findings.add(result)
    return findings


def _size(bucket: Path) -> int:
    return sum(path.stat().st_size for path in bucket.iterdir())


def _check_bucket(connections: Connections, run: _Run, bucket: Path) -> Findings:
    findings = Findings()
    for record in gather(bucket, connections):
        _check_conversation(record, run, findings)
    return findings


def _check_conversation(record: Record, run: _Run, findings: Findings) -> None:
    history = History(record.conversation, findings)
    if not any(head["domain"] == history.host for head in record.heads):
        raise RecordingError(
            f"the host's history of {record.conversation} is missing: "
            "the run must reach its end, without --read-copies"
        )
    content_versions = {head.get("version", 0) for head in record.heads} | {
        event.version for event in record.events if event.kind in _WITH_CONTENT
    }
    listings = (event for event in record.events if event.kind == "http_listing")
    listed = {version for event in listings for version in shown_versions(event)}
    findings.totals["conversations"] += 1
    if history.replay(stored_entries(record, history.host), content_versions, listed):
        findings.totals["deltas"] += history.version
        check_copies(record, history, findings)
        by_programs = Programs(history, record.events, findings).check()
        Answers(history, run.outages, run.tokens, findings).check(record.events, by_programs)
        rights = Rights(history, run.directories)
        Views(history, rights, record.events, findings).check()
        States(history, record.events, findings).check()
        Inboxes(history, rights, record.events, findings).check()
        run.waits.check(history, record.events, findings)
