"""The command line: `python3 -m checker.churn FEDERATION RECORDING`."""

import argparse
import asyncio
import json
import secrets
import tomllib
from collections.abc import Iterator
from pathlib import Path
from random import Random, choice
from typing import Any, TextIO
from urllib.request import ProxyHandler, Request, build_opener

from checker.churn.editor import Account, Editor, Room, now_us
from checker.churn.holder import Holder
from checker.wire import Json

ANSWER_DEADLINE_S = 120
CONVERGE_S = 5
NAMES = ("churn-1", "churn-2")


class Domain:
    """A domain that `lattice up` runs, reached through its admin API."""

    def __init__(self, configuration: Path) -> None:
        settings = tomllib.loads(configuration.read_text())
        self.name: str = settings["domain"]
        self._urls: list[str] = [node["url"] for node in settings["nodes"]]
        secret = configuration.parent / settings.get("admin_secret", "admin.secret")
        self._headers = {"Authorization": f"Bearer {secret.read_text().strip()}"}

    def add_account(self, name: str) -> Account:
        token = f"{name}.{secrets.token_hex(16)}"
        self._post("accounts", [{"name": name, "token": token}])
        return Account(f"{name}@{self.name}", token, self._urls)

    def set_password(self, name: str) -> None:
        self._post("accounts", [{"name": name, "password": secrets.token_hex(16)}])

    def history(self, conversation: str) -> Iterator[Json]:
        yield {"event": "head", "domain": self.name} | self._post("inspect", [conversation])[0]
        query = {"conversation": conversation, "after_version": 0, "limit": 2000}
        while (page := self._post("history", [query])[0])["entries"]:
            yield {"event": "entries", "domain": self.name} | page
            query["after_version"] = page["after_version"] + len(page["entries"])

    def _post(self, path: str, body: object) -> Any:
        url = f"{choice(self._urls)}/admin/{path}"
        request = Request(url, json.dumps(body).encode(), self._headers)
        with build_opener(ProxyHandler({})).open(request, timeout=60) as response:
            return json.loads(response.read() or "null")


async def change_passwords(domain: Domain, log: TextIO, until_us: int) -> None:
    """Again and again, changes the password of a new account that is connected to every node."""
    while now_us() < until_us:
        name = f"churn-{secrets.token_hex(4)}"
        holders: list[Holder] = []
        try:
            account = await asyncio.to_thread(domain.add_account, name)
            holders = [Holder(account, url, log) for url in account.node_urls]
            await asyncio.gather(*(holder.connect() for holder in holders))
            for holder in holders:
                holder.note("password_changing", {})
            await asyncio.to_thread(domain.set_password, name)
            for holder in holders:
                holder.note("password_changed", {})
            await asyncio.gather(*(holder.outstay() for holder in holders))
            await asyncio.gather(*(holder.connect() for holder in holders))
        except OSError:
            pass  # The node that was asked is out, so the change may or may not have happened.
        for holder in holders:
            holder.leave()
        await asyncio.sleep(1)


async def record(domains: list[Domain], folder: Path, seconds: int, seed: int) -> None:
    accounts = [domain.add_account(name) for domain in domains for name in NAMES]
    start_us = now_us()
    end_us = start_us + seconds * 1_000_000
    rooms = []
    for domain in domains:
        creator = f"{NAMES[0]}@{domain.name}"
        guests = [account.address for account in accounts if account.address != creator]
        rooms.append(Room(f"{domain.name}/churn-{secrets.token_hex(4)}", creator, guests, end_us))
    folder.mkdir(parents=True)
    with (folder / "clients-0.jsonl").open("w") as log:
        editors = [
            Editor(account, room, Random(f"{seed}/{room.creator}/{account.address}"), log)
            for room in rooms
            for account in accounts
        ]
        async with asyncio.timeout(seconds + ANSWER_DEADLINE_S):
            await asyncio.gather(
                *(editor.run() for editor in editors),
                *(change_passwords(domain, log, end_us) for domain in domains),
            )
    await asyncio.sleep(CONVERGE_S)
    with (folder / "histories-0.jsonl").open("w") as log:
        for room in rooms:
            for domain in domains:
                log.writelines(json.dumps(it) + "\n" for it in domain.history(room.conversation))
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
