"""The command line: `python3 -m checker.rehearsal LATTICE FOLDER`."""

import argparse
import asyncio
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

from checker.churn.__main__ import record
from checker.rehearsal.faults import strike
from checker.rehearsal.servers import Servers
from checker.rehearsal.upgrade import Upgrade

# Churn adds its accounts and reads the final histories without trying again.
CALM_S = 10


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m checker.rehearsal")
    parser.add_argument("lattice", type=Path, help="the bin/lattice of the build to check")
    parser.add_argument("folder", type=Path, help="a new folder, for servers and the recording")
    parser.add_argument("--upgrade-from", type=Path, help="the bin/lattice of an older protocol")
    parser.add_argument("--seconds", type=int, default=120)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    if arguments.folder.exists():
        parser.error(f"{arguments.folder} exists")
    servers = Servers(arguments.upgrade_from or arguments.lattice, arguments.folder / "servers")
    try:
        servers.await_all()
        upgrade = Upgrade(servers, arguments.lattice) if arguments.upgrade_from else None
        recording = arguments.folder / "recording"
        churn = record(list(servers.nodes), recording, arguments.seconds, arguments.seed)
        with ThreadPoolExecutor(1) as pool:
            recorded = pool.submit(lambda: asyncio.run(churn))
            time.sleep(CALM_S)
            if upgrade:
                upgrade.play()
            else:
                strike(servers, Random(arguments.seed), arguments.seconds - 3 * CALM_S)
            recorded.result()
    finally:
        servers.stop()


if __name__ == "__main__":
    main()
