"""Records clients until a timeline ends, and then every domain's histories."""

import asyncio
import json
import secrets
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from itertools import product
from pathlib import Path
from random import Random
from typing import Any

from checker.churn.browser import Browser
from checker.churn.crowd import Bystander
from checker.churn.domain import Domain
from checker.churn.editor import Account, Editor, Room, write
from checker.churn.endings import WAYS, WITH_ONE_PASSWORD, end_tokens
from checker.churn.program import Program
from checker.churn.timeline import Timeline
from checker.churn.typist import Typist
from checker.delta import domain_of, host_of

ANSWER_DEADLINE_S = 120
CONVERGE_S = 5
CROWD = 300
ENDINGS_AT_ONCE = (WAYS, WAYS, WAYS, WITH_ONE_PASSWORD)


async def record_churn(domains: list[Domain], folder: Path, timeline: Timeline, seed: int) -> None:
    loop = asyncio.get_running_loop()
    loop.set_default_executor(ThreadPoolExecutor(64))
    accounts = [domain.add_account(f"churn-{n}") for domain in domains for n in (1, 2)]
    rooms = make_rooms(domains, accounts, timeline)
    api_rooms = [replace(room, conversation=f"{room.conversation}-api") for room in rooms]
    folder.mkdir(parents=True)
    with (folder / "clients-0.jsonl").open("w") as log:
        editors = [
            Editor(account, room, Random(f"{seed}/{room.creator}/{account.address}"), log)
            for room in rooms
            for account in accounts
        ]
        crowd = [
            asyncio.create_task(Bystander(accounts[0], n, Random(f"{seed}/{n}"), log).run())
            for n in range(CROWD)
        ]
        endings = [
            asyncio.create_task(
                end_tokens(it, ways, Random(f"{seed}/{it.name}/{n}"), log, timeline)
            )
            for it in domains
            for n, ways in enumerate(ENDINGS_AT_ONCE)
        ]
        programs = [
            loop.run_in_executor(None, Program(account, room, Random(f"{seed}/{n}")).run)
            for n, (room, account) in enumerate(product(api_rooms, accounts))
        ]
        programs += [
            loop.run_in_executor(None, Browser(it, rooms + api_rooms, Random(f"{seed}/{n}")).run)
            for n, it in enumerate(accounts, len(programs))
        ]
        edits = (editor.run() for editor in editors)
        await finish(asyncio.gather(*edits, *endings, *programs), timeline)
        for bystander in crowd:
            if bystander.done():
                bystander.result()
            bystander.cancel()
        for event in (each for program in programs for each in program.result()):
            write(log, event)
    hosts = {domain.name: domain for domain in domains}
    own = [(hosts[host_of(each)], each) for ending in endings for each in ending.result()]
    shared = product(domains, (room.conversation for room in rooms + api_rooms))
    await write_histories(folder, [*shared, *own])


async def record_typing(domains: list[Domain], folder: Path, timeline: Timeline, seed: int) -> None:
    """Someone at each node types in a conversation of each host."""
    accounts = []
    for domain in domains:
        for n in range(len(domain.urls)):
            account = domain.add_account(f"typist-{n}")
            accounts.append(replace(account, node_urls=domain.urls[n:] + domain.urls[:n]))
    rooms = make_rooms(domains, accounts, timeline)
    folder.mkdir(parents=True)
    with (folder / "clients-0.jsonl").open("w") as log:
        typists = [
            Typist(account, room, Random(f"{seed}/{n}"), log)
            for n, (room, account) in enumerate(product(rooms, accounts))
        ]
        await finish(asyncio.gather(*(typist.run() for typist in typists)), timeline)
    await write_histories(folder, product(domains, (room.conversation for room in rooms)))


def make_rooms(domains: list[Domain], accounts: list[Account], timeline: Timeline) -> list[Room]:
    rooms = []
    for domain in domains:
        creator = next(it.address for it in accounts if domain_of(it.address) == domain.name)
        guests = [account.address for account in accounts if account.address != creator]
        rooms.append(Room(f"{domain.name}/churn-{secrets.token_hex(4)}", creator, guests, timeline))
    return rooms


async def finish(clients: asyncio.Future[Any], timeline: Timeline) -> None:
    while timeline.goes_on() and not clients.done():
        await asyncio.wait([clients], timeout=0.1)
    await asyncio.wait_for(clients, ANSWER_DEADLINE_S)


async def write_histories(folder: Path, copies: Iterable[tuple[Domain, str]]) -> None:
    await asyncio.sleep(CONVERGE_S)
    with (folder / "histories-0.jsonl").open("w") as log:
        for domain, conversation in copies:
            log.writelines(json.dumps(it) + "\n" for it in domain.history(conversation))
