"""The command line: `python3 -m checker.churn FEDERATION RECORDING`."""

import argparse
import asyncio
from pathlib import Path
from threading import Timer

from checker.churn.domain import Domain
from checker.churn.recorder import record_churn
from checker.churn.timeline import Timeline


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m checker.churn")
    parser.add_argument("federation", type=Path, help="the --dir of a running `lattice up`")
    parser.add_argument("recording", type=Path, help="a new folder")
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    domains = [Domain(path) for path in sorted(arguments.federation.glob("*/node0.toml"))]
    if not domains:
        parser.error(f"{arguments.federation} is not a folder of `lattice up`")
    if arguments.recording.exists():
        parser.error(f"{arguments.recording} exists")
    timeline = Timeline("churn")
    timer = Timer(arguments.seconds, timeline.end)
    timer.daemon = True
    timer.start()
    asyncio.run(record_churn(domains, arguments.recording, timeline, arguments.seed))
    timeline.write(arguments.recording)


if __name__ == "__main__":
    main()
