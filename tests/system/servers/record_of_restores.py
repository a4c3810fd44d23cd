"""A restore or an override under load loses more than the guide says, or gives access back.

Alpha is split, and beta runs the last release. What beta's and gamma's clients were told, their own
domains hold, so every promise must hold for them. Alpha's own writers repeat their keys afterwards.

Tags: by name
"""

import asyncio
import shutil
import signal
import threading
import time
from collections.abc import Iterator
from dataclasses import replace
from itertools import count, product
from pathlib import Path
from random import Random
from typing import Any

import links
import shards
from checker.churn import recorder
from checker.churn.domain import Domain as Reached
from checker.churn.editor import Editor
from checker.churn.timeline import Timeline
from checker.churn.typist import Typist
from clerks import Clerks
from records import SEED, Record, await_all, roll_back, snapshot
from rig import LAST_RELEASE, Node, Rig, each, main, release, until, within


async def record_peers(domains: list[Reached], folder: Path, timeline: Timeline, seed: int) -> None:
    """Alpha's one client only creates its conversation."""
    kind = Typist if folder.name == "typists" else Editor
    accounts = [domain.add_account(f"{folder.name}-{n}")
                for domain in domains for n in range(1 if domain is domains[0] else 3)]
    rooms, over = recorder.make_rooms(domains, accounts, timeline), Timeline("over")
    over.end()
    folder.mkdir()
    with (folder / "clients-0.jsonl").open("w") as log:
        await Typist(accounts[0], replace(rooms[0], timeline=over), Random(seed), log).run()
        clients = [kind(account, room, Random(f"{seed}/{n}"), log)
                   for n, (room, account) in enumerate(product(rooms, accounts[1:]))]
        await recorder.finish(asyncio.gather(*(client.run() for client in clients)), timeline)
    await recorder.write_histories(folder, product(domains, (it.conversation for it in rooms)))


class Story:
    def __init__(self, rig: Rig) -> None:
        self.rig, self.random = rig, Random(SEED)
        self.alpha = alpha = rig.domain("alpha.test", 3)
        self.beta = rig.domain("beta.test", 1, release(LAST_RELEASE))
        self.gamma = rig.domain("gamma.test", 1)
        links.federate(rig)
        links.impair(rig, [20] * 3, loss=0.02)
        alpha.nodes[0].cli("split", "--hosted", 2, "--followed", 2, "--yes")
        each(alpha.add, ["removed", "disabled"])
        self.private = [alpha.create("ann", f"private{n}", "removed@alpha.test") for n in range(4)]
        self.pads = [
            host.create("ann", f"pad{n}", *(f"ann@{it.name}" for it in rig.domains if it != host))
            for n, host in enumerate([alpha] * 3 + rig.domains)]
        self.writes: dict[tuple[str, str], Any] = {}  # The answer for each pad and key.
        self.keys = (f"key{n}" for n in count())
        self.record = Record(rig)

    def tell(self) -> str | None:
        self.record.start("typists", record_peers)
        self.record.start("editors", record_peers)
        self.clerks = Clerks(self.record, 4)
        self.record.take(self.steps())
        self.clerks.finish()
        return self.record.verdict()

    def expect(self, held: object, wrong: str) -> None:
        if not held:
            print("BROKEN", wrong)
            self.record.wrong.append(wrong)

    def crash(self) -> None:
        """While Ann writes at alpha."""
        crashed = threading.Event()

        def write() -> None:
            while not crashed.is_set():
                pad, key = self.random.choice(self.pads), next(self.keys)
                self.writes[pad, key] = self.alpha.api(
                    "ann", "POST", f"/conversations/{pad}/messages", {"text": key}, key,
                    self.random.choice(self.alpha.nodes))
        writing = links.start(write)
        time.sleep(4)
        each(Node.lose_power, self.alpha.nodes)
        crashed.set()
        writing.join()

    def repeat_writes(self, shown: str) -> None:
        until("the recovery ends", lambda: not self.alpha.leader().status().get("unreported"))

        def repeat(write: tuple[str, str]) -> None:
            (pad, key), first = write, self.writes[write]

            def is_saved() -> bool:
                self.writes[write] = self.alpha.api(
                    "ann", "POST", f"/conversations/{pad}/messages", {"text": key}, key)
                return bool(self.writes[write][0] == 201)
            until(f"{key} is saved in {pad}", is_saved)
            if first[0] == 201 and repr(key) in shown:
                self.expect(first == self.writes[write], f"{first} became {self.writes[write]}")
        each(repeat, list(self.writes))
        for pad, domain in product(self.pads, self.rig.domains):
            texts = sorted(["first", *(key for its, key in self.writes if its == pad)])

            def has_each_once() -> bool:
                return isinstance(got := domain.texts("ann", pad), list) and sorted(got) == texts
            self.expect(within(30, has_each_once), f"{domain.name} lost or doubled some of {pad}")

    def restore(self, *files: Path) -> str:
        """Returns what gamma showed before."""
        each(lambda node: node.cli("restore", *files, "--keep-tokens"), self.alpha.nodes)
        shown: list[object] = []
        each(lambda pad: shown.append(self.gamma.texts("ann", pad)), self.pads)
        self.alpha.start()
        return str(shown)

    def steps(self) -> Iterator[str]:
        alpha, whole, later = self.alpha, self.rig.folder / "whole", self.rig.folder / "later"
        time.sleep(10)
        yield "a backup, a split, and a backup of the changes"
        backed_up = list(self.clerks.files)
        self.random.choice(alpha.nodes).cli("backup", whole)
        shards.split(alpha, self.random.choice((1, 2)))
        each(lambda it: alpha.post("ann", it, "between"), self.private)
        self.random.choice(alpha.nodes).cli("backup", later, "--since", whole)
        yield "access ends"
        alpha.serving().cli("accounts", "disable", "disabled")
        for it in self.private:
            alpha.save("ann", "DELETE", f"/conversations/{it}/participants/removed@alpha.test")
        time.sleep(10)
        self.clerks.stop()
        self.clerks.files = [it for it in self.clerks.files
                             if it in backed_up or self.gamma in it.holders]
        yield "alpha is restored, and its leader is killed during the recovery"
        self.crash()
        shown = self.restore(whole, later)
        (node := alpha.leader()).stop(signal.SIGKILL)
        node.start()
        await_all(alpha)
        self.repeat_writes(shown)
        for it, node in product(self.private, alpha.nodes):
            got = [alpha.texts(user, it, node) for user in ("ann", "removed", "disabled")]
            self.expect(got == [["first", "between"], 404, 401], f"{it} is read as {got}")
        yield "one node is lost, another has an old disk, and the operator proceeds"
        lost, old, intact = self.random.sample(alpha.nodes, 3)
        old.stop(signal.SIGKILL)
        disk = snapshot(old)
        old.start()
        await_all(alpha)
        lost.lose_power()
        time.sleep(5)  # Whatever commits now is on the intact disk.
        roll_back(old, disk)
        old.start()
        until("it runs", old.status)

        def proceeds() -> bool:
            old.cli("proceed-without", alpha.nodes.index(lost), "--yes", check=False)
            return within(10, lambda: old.ready() and intact.ready())
        until("the two serve", proceeds)
        yield "the lost node returns"
        lost.start()
        await_all(alpha)
        yield "all disks are lost, and the older backup is restored while beta is down"
        self.crash()
        self.beta.stop(signal.SIGKILL)
        each(lambda it: shutil.rmtree(it.data), alpha.nodes)
        shown = self.restore(whole)
        yield "beta returns"
        self.beta.start()
        self.repeat_writes(shown)
        yield "all is well"
        newcomers = Clerks(self.record, 3)
        time.sleep(5)
        newcomers.finish()


main(lambda rig: Story(rig).tell())
