"""The command line: `python3 -m checker RECORDING`."""

import argparse
import os
import sys
from pathlib import Path

from checker.check import check_recording
from checker.recording import RecordingError


def _limit(text: str) -> tuple[str, float]:
    phase, _, seconds = text.rpartition("=")
    return phase, float(seconds)


def main() -> int:
    parser = argparse.ArgumentParser(
        prog="python3 -m checker",
        description="Checks a recording against every promise. "
        "Exits 0 if all held, 1 if one broke, and 2 if the recording cannot be read.",
    )
    parser.add_argument("recording", type=Path, help="the folder of `lattice bench --record`")
    parser.add_argument("--jobs", type=int, default=min(8, os.cpu_count() or 1), help="processes")
    parser.add_argument(
        "--limit",
        type=_limit,
        action="append",
        default=[],
        metavar="PHASE=SECONDS",
        help="how long a delta sent in this phase may take to reach another domain's client",
    )
    arguments = parser.parse_args()
    if arguments.jobs < 1:
        parser.error("--jobs must be at least 1")
    try:
        findings = check_recording(arguments.recording, arguments.jobs, dict(arguments.limit))
    except (RecordingError, OSError) as error:
        print(f"checker: {error}", file=sys.stderr)
        return 2
    print(findings.report())
    return 1 if findings.broken else 0


if __name__ == "__main__":
    sys.exit(main())
