"""The command line: `python3 -m checker.rehearsal LATTICE FOLDER`."""

import argparse
import asyncio
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

from checker.churn.recorder import record_churn
from checker.churn.timeline import Timeline
from checker.rehearsal.faults import strike
from checker.rehearsal.servers import Servers

# Churn adds its accounts and reads the final histories without trying again.
CALM_S = 10


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m checker.rehearsal")
    parser.add_argument("lattice", type=Path, help="the bin/lattice of the build to check")
    parser.add_argument("folder", type=Path, help="a new folder, for servers and the recording")
    parser.add_argument("--seconds", type=int, default=120)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    if arguments.folder.exists():
        parser.error(f"{arguments.folder} exists")
    servers = Servers(arguments.lattice, arguments.folder / "servers")
    try:
        servers.await_all()
        recording, timeline = arguments.folder / "recording", Timeline("churn")
        churn = record_churn(list(servers.nodes), recording, timeline, arguments.seed)
        with ThreadPoolExecutor(1) as pool:
            recorded = pool.submit(lambda: asyncio.run(churn))
            try:
                time.sleep(CALM_S)
                strike(servers, Random(arguments.seed), arguments.seconds - 2 * CALM_S)
                time.sleep(CALM_S)
            finally:
                timeline.end()
            recorded.result()
        timeline.write(recording)
    finally:
        servers.stop()


if __name__ == "__main__":
    main()
