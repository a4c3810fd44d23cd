"""Erasing from very many conversations, and scrubbing them, holds up those who type in others.

It erases one person's messages from all of them, or with WHOLE=1 the conversations themselves.
It prints how long keystrokes take in each phase, over the main job's lossy relay, and judges only
the outcome. CONVERSATIONS sets their number. Its two domains of three nodes need idle cores.

Tags: by name """

import multiprocessing
import os
import random
import select
import subprocess
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from multiprocessing.connection import Connection

import links
import rig as harness
from erasing import SECRET, on_disks
from rig import LATTICE, Domain, Node, Rig, main, need, steadily, within
from sockets import Socket, Writer

COUNT = int(os.environ.get("CONVERSATIONS", "50000"))
WHOLE = "WHOLE" in os.environ
LIVE = 20
KEYS_A_SECOND = 5
harness.OPTIONS = os.environ.get("NODE_OPTIONS", "-XX:ActiveProcessorCount=4 -XX:MaxRAM=16g")


class Typist:
    """Times each key from when it was due."""

    def __init__(self, node: Node, token: str, address: str, conversation: str) -> None:
        self.socket = Socket(node, token)
        self.socket.send({"open": {"conversation": conversation}})
        self.writer = Writer(address, conversation, self.socket.expect("snapshot", 30))
        self.message = self.writer.head["writer"]
        self.due = time.monotonic() + 2 + random.random()
        self.typed: list[float] = []
        self.saved = 0
        self.kind = "saved at " + address.split("@")[1]

    def type(self) -> None:
        key = {"edit": {"message": self.message, "steps": [{"insert": {"text": "k"}}]}}
        first = [] if self.typed else [{"add_message": {"id": self.message}}]
        self.socket.send(self.writer.submit(*first, key))
        self.typed.append(self.due)
        self.due += random.expovariate(KEYS_A_SECOND)

    def hear(self, everyone: dict[int, "Typist"]) -> Iterator[tuple[str, float]]:
        """What has happened to keys, and when each of them was due."""
        self.socket.fill()
        while self.socket.parse():
            pass
        for trouble in "refused", "deferred", "closed", "goodbye":
            need(not self.socket.all(trouble), f"a typist gets {self.socket.all(trouble)}")
        for update in self.socket.all("update"):
            self.writer.head |= {"base_version": update["version"], "base_hash": update["hash"]}
            for change in update["changes"]:
                if (typist := everyone[change["writer"]]) is not self:
                    yield "delivered", typist.typed[change["number"] - 1]
                else:
                    self.saved += 1
                    yield self.kind, self.typed[change["number"] - 1]
        self.socket.heard.clear()


def keep_typing(places: list[tuple[Node, str, str, str]], story: Connection) -> None:
    """In a process of its own, which the story's threads cannot hold up. It reports when asked."""
    everyone = {one.message: one for one in (Typist(*place) for place in places)}
    by_link = {one.socket.link: one for one in everyone.values()}
    samples: dict[str, list[float]] = defaultdict(list)
    while True:
        typist = min(everyone.values(), key=lambda one: one.due)
        if (wait := typist.due - time.monotonic()) <= 0:
            typist.type()
        for link in select.select(list(by_link), [], [], max(0, wait))[0]:
            for kind, due in by_link[link].hear(everyone):
                samples[kind].append(time.monotonic() - due)
        if story.poll() and story.recv():
            for one in everyone.values():
                samples[one.kind] += [time.monotonic() - due for due in one.typed[one.saved:]
                                      if due < time.monotonic() - 1]
            story.send(sorted(samples.items()))
            samples.clear()


def figures(seconds: list[float]) -> str:
    millis = sorted(1000 * one for one in seconds) or [0]
    return " / ".join(f"{millis[int(share * (len(millis) - 1))]:.0f}" for share in (0.5, 0.99, 1))


def all_are(host: Domain, *states: str) -> bool:
    path, after, seen = "/erasures" if WHOLE else "/erasures/messages", "", 0
    while page := steadily(lambda: host.nodes[0].admin("GET", f"{path}?after={after}"))[1]:
        if any(state not in states for one in page for state in one["domains"].values()):
            return False
        after, seen = page[-1]["conversation"], seen + len(page)
    return seen == COUNT


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 3), rig.domain("beta.test", 3)
    rig.federate()
    links.impair(rig, [35], loss=0.01)
    for name in "leaver", "ann":
        alpha.add(name)
    beta.add("bob")
    typists, theirs = multiprocessing.Pipe()

    @contextmanager
    def phase(name: str) -> Iterator[None]:
        began = time.monotonic()
        try:
            yield
        finally:
            typists.send("report")
            print(f"{name}, {time.monotonic() - began:.0f} s:",
                  ", ".join(f"{kind} {figures(took)}" for kind, took in typists.recv()), flush=True)

    def create(n: int) -> str:
        words = os.urandom(int(random.paretovariate(1.2) * 20) % 5_000).hex(" ", 3)
        people = [{"address": one, "role": "editor"} for one in ("ann@alpha.test", "bob@beta.test")]
        body = {"name": f"old{n}", "text": f"{words} {SECRET}", "participants": people}
        alpha.save("leaver", "POST", "/conversations", body, alpha.nodes[n % 3])
        if n % 10 == 0:
            alpha.post("ann", f"alpha.test/old{n}", "it stays", alpha.nodes[n % 3])
        return f"alpha.test/old{n}"

    def erase(conversation: str) -> None:
        node = random.choice(alpha.nodes)
        answer = steadily(lambda: node.admin("POST", f"/erasures?conversation={conversation}"))
        need(answer[0] == 200, f"{conversation}: {answer}")

    with ThreadPoolExecutor(16) as pool:
        old = list(pool.map(create, range(COUNT)))
    live = [alpha.create("ann", f"live{n}", "bob@beta.test") for n in range(LIVE)]
    need(within(300, lambda: beta.texts("bob", live[-1]) == ["first"]), "beta lags")
    places = [(domain.nodes[n % 3], domain.tokens[name], f"{name}@{domain.name}", conversation)
              for n, conversation in enumerate(live)
              for domain, name in ((alpha, "ann"), (beta, "bob"))]
    typing = multiprocessing.Process(target=keep_typing, args=(places, theirs), daemon=True)
    typing.start()
    rig.also_stop.callback(typing.kill)
    theirs.close()
    print("Milliseconds at p50 / p99 / the longest")
    for name in "warming up", "before":
        with phase(name):
            time.sleep(15)
    with phase("asking"), ThreadPoolExecutor(16) as pool:
        if WHOLE:
            list(pool.map(erase, old))
        else:
            subprocess.run([LATTICE, "erase-messages", "--person", "leaver", "--yes", "--config",
                            alpha.nodes[0].config], stdout=subprocess.DEVNULL, check=True)
    with phase("dropping"):
        done = within(1800, lambda: all_are(alpha, "erasing", "erased"), 2)
    with phase("scrubbing"):
        for domain in alpha, beta:
            domain.nodes[0].admin("POST", "/scrub")  # Or it could rest for hours.
        done = done and within(1800, lambda: all_are(alpha, "erased"), 2)
    typing.kill()
    if not done:
        return "some are not erased everywhere"
    for conversation in random.sample(old[::10], 20):
        if (texts := beta.read("bob", conversation)) != (404 if WHOLE else ["", "it stays"]):
            return f"{conversation} has {texts}"
    return on_disks(alpha, restart=False) + on_disks(beta, restart=False) or None


main(story)
