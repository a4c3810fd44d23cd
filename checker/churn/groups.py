"""Members of groups type, while owners add groups, ban and lock, and directories change."""

import asyncio
import json
import time
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException
from itertools import product
from pathlib import Path
from random import Random
from secrets import token_hex
from typing import TextIO

from checker.churn.browser import Browser
from checker.churn.domain import Domain
from checker.churn.draft import Draft
from checker.churn.editor import Account, Editor, Room, write
from checker.churn.recorder import finish, write_histories
from checker.churn.timeline import Timeline, now_us
from checker.churn.websocket import WebSocket
from checker.delta import domain_of
from checker.wire import Json

MEMBERS_OF_A_DOMAIN = 2
LONGEST_GAP_S = 3


class Directory:
    """One domain's. It blocks, so it has a thread, and repeats each call until it is confirmed."""

    def __init__(self, domain: Domain, inviters: list[Domain], name: str) -> None:
        self._domain = domain
        self._name = name
        names = [f"{name}-{n}" for n in range(MEMBERS_OF_A_DOMAIN)]
        ids = [domain.scim("Users", {"userName": f"{it}@{domain.name}"})["id"] for it in names]
        self.accounts = [domain.add_account(it) for it in names]
        self._ids = {account.address: id_ for account, id_ in zip(self.accounts, ids)}
        self._path = "Groups/" + domain.scim("Groups", {"displayName": name})["id"]
        allowed = "inviters=" + ",".join(it.name for it in inviters)
        for group in "_all?", "_open?", f"{name}?directory_group={name}&":
            domain.admin(f"groups/{group}{allowed}", method="PUT")

    def run(self, timeline: Timeline, random: Random) -> list[Json]:
        members: set[str] = set()
        events = []
        while timeline.goes_on():
            address = random.choice(sorted(self._ids))
            members ^= {address}
            event = {"event": "member", "group": f"_g.{self._name}@{self._domain.name}",
                     "address": address, "in": address in members, "asked_us": now_us()}
            while not self._send(members):
                time.sleep(0.2)
            events.append(event | {"time_us": now_us()})
            time.sleep(random.uniform(0, LONGEST_GAP_S))
        return events

    def _send(self, members: set[str]) -> bool:
        listed = [{"value": self._ids[address]} for address in members]
        try:
            self._domain.scim(self._path, {"displayName": self._name, "members": listed}, "PUT")
        except (OSError, HTTPException):
            return False
        return True


class Owner(Editor):
    """Of a room that has no guests, and so lists nobody else at first."""

    def __init__(self, account: Account, room: Room, random: Random, log: TextIO,
                 team: str, people: list[str]) -> None:
        super().__init__(account, room, random, log)
        self._team = team
        self._people = people

    def _type(self, socket: WebSocket, draft: Draft) -> None:
        controls = self._random.random() < 0.3
        delta = draft.delta([self._control(draft)]) if controls else draft.random_delta([])
        self._unanswered[draft.writer, draft.number] = delta
        self._submit(socket, delta)

    def _control(self, draft: Draft) -> Json:
        choice, draw = self._random.choice, self._random.random()
        person = choice(self._people)
        domain = domain_of(person)
        team = f"_g.{self._team}@{domain}"
        if draw < 0.3:
            whom = choice((team, team, team, team, f"_all@{domain}", f"_open@{domain}", person))
            role = choice(("READER", "CONTRIBUTOR", "EDITOR", "EDITOR"))
            return {"set_participant": {"address": whom, "role": role}}
        if draw < 0.7:
            wide = (f"_all@{domain}", f"_open@{domain}", person)
            return {"remove_participant": choice((team, *wide, *wide))}
        key = f"!ban.{person}" if draw < 0.9 else f"!lock.{choice([*draft.messages[:2], 1])}"
        return {"set_attribute": {"key": key, "value": choice(("", "", "1"))}}


async def record_groups(domains: list[Domain], folder: Path, timeline: Timeline, seed: int) -> None:
    """Every domain must be at rule level 2."""
    loop = asyncio.get_running_loop()
    loop.set_default_executor(ThreadPoolExecutor(64))
    team = f"team-{token_hex(3)}"
    directories = [Directory(domain, domains, team) for domain in domains]
    members = [account for directory in directories for account in directory.accounts]
    people = [account.address for account in members]
    owners = [domain.add_account(f"{team}-owner") for domain in domains]
    rooms = [Room(f"{domain_of(it.address)}/{team}", it.address, [], timeline) for it in owners]
    folder.mkdir(parents=True)
    with (folder / "clients-0.jsonl").open("w") as log:
        editors = [
            Editor(account, room, Random(f"{seed}/member/{n}"), log)
            for n, (room, account) in enumerate(product(rooms, members))
        ] + [
            Owner(account, room, Random(f"{seed}/owner/{n}"), log, team, people)
            for n, (room, account) in enumerate(zip(rooms, owners))
        ]
        changes = [
            loop.run_in_executor(None, directory.run, timeline, Random(f"{seed}/directory/{n}"))
            for n, directory in enumerate(directories)
        ]
        walks = [
            loop.run_in_executor(None, Browser(account, rooms, Random(f"{seed}/{n}")).run)
            for n, account in enumerate(members)
        ]
        await finish(asyncio.gather(*(it.run() for it in editors), *changes, *walks), timeline)
        for event in (each for walk in walks for each in walk.result()):
            write(log, event)
    lines = (json.dumps(event) + "\n" for done in changes for event in done.result())
    (folder / "members-0.jsonl").write_text("".join(lines))
    await write_histories(folder, product(domains, (room.conversation for room in rooms)))
