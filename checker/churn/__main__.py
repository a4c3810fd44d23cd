"""The command line: `python3 -m checker.churn FEDERATION RECORDING`."""

import argparse
import asyncio
import json
import secrets
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from itertools import product
from pathlib import Path
from random import Random

from checker.churn.browser import Browser
from checker.churn.crowd import Bystander
from checker.churn.domain import Domain
from checker.churn.editor import Editor, Room, now_us, write
from checker.churn.endings import end_tokens
from checker.churn.program import Program
from checker.delta import host_of

ANSWER_DEADLINE_S = 120
CONVERGE_S = 5
NAMES = ("churn-1", "churn-2")
CROWD = 300
ENDINGS_AT_ONCE = 3


async def record(domains: list[Domain], folder: Path, seconds: int, seed: int) -> None:
    loop = asyncio.get_running_loop()
    loop.set_default_executor(ThreadPoolExecutor(64))
    accounts = [domain.add_account(name) for domain in domains for name in NAMES]
    start_us = now_us()
    end_us = start_us + seconds * 1_000_000
    rooms = []
    for domain in domains:
        creator = f"{NAMES[0]}@{domain.name}"
        guests = [account.address for account in accounts if account.address != creator]
        rooms.append(Room(f"{domain.name}/churn-{secrets.token_hex(4)}", creator, guests, end_us))
    api_rooms = [replace(room, conversation=f"{room.conversation}-api") for room in rooms]
    folder.mkdir(parents=True)
    with (folder / "clients-0.jsonl").open("w") as log:
        editors = [
            Editor(account, room, Random(f"{seed}/{room.creator}/{account.address}"), log)
            for room in rooms
            for account in accounts
        ]
        crowd = [Bystander(accounts[0], n, Random(f"{seed}/{n}"), log) for n in range(CROWD)]
        endings = [
            asyncio.create_task(end_tokens(it, Random(f"{seed}/{it.name}/{n}"), log, end_us))
            for it in domains
            for n in range(ENDINGS_AT_ONCE)
        ]
        programs = [
            loop.run_in_executor(None, Program(account, room, Random(f"{seed}/{n}")).run)
            for n, (room, account) in enumerate(product(api_rooms, accounts))
        ]
        programs += [
            loop.run_in_executor(None, Browser(it, rooms + api_rooms, Random(f"{seed}/{n}")).run)
            for n, it in enumerate(accounts, len(programs))
        ]
        async with asyncio.timeout(seconds + ANSWER_DEADLINE_S):
            await asyncio.gather(
                *(editor.run() for editor in editors),
                *(bystander.run(end_us) for bystander in crowd),
                *endings,
                *programs,
            )
        for event in (each for program in programs for each in program.result()):
            write(log, event)
    await asyncio.sleep(CONVERGE_S)
    with (folder / "histories-0.jsonl").open("w") as log:
        for room in rooms + api_rooms:
            for domain in domains:
                log.writelines(json.dumps(it) + "\n" for it in domain.history(room.conversation))
        hosts = {domain.name: domain for domain in domains}
        for conversation in (each for ending in endings for each in ending.result()):
            history = hosts[host_of(conversation)].history(conversation)
            log.writelines(json.dumps(it) + "\n" for it in history)
    phase = {"event": "phase", "name": "churn", "time_us": start_us, "end_us": end_us}
    (folder / "phases.jsonl").write_text(json.dumps(phase) + "\n")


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
    asyncio.run(record(domains, arguments.recording, arguments.seconds, arguments.seed))


if __name__ == "__main__":
    main()
