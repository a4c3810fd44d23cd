"""Erasing very many conversations, and scrubbing them, holds up those who write in others.

It prints how long posts take to be saved before and meanwhile, and judges only the outcome.
CONVERSATIONS sets their number. Two domains of three nodes share this machine.

Tags: by name """

import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Domain, Rig, main, need, steadily, within

COUNT = int(os.environ.get("CONVERSATIONS", "50000"))


class Typists:
    """Four people, half of them at the follower, each post ten times a second."""

    def __init__(self, people: list[tuple[Domain, str, str]]) -> None:
        self.millis: list[float] = []
        self.stopped = False
        for person in people:
            threading.Thread(target=self.type, args=person, daemon=True).start()

    def type(self, domain: Domain, user: str, conversation: str) -> None:
        while not self.stopped:
            start = time.monotonic()
            domain.post(user, conversation, "k", random.choice(domain.nodes))
            self.millis.append(1000 * (time.monotonic() - start))
            time.sleep(random.uniform(0.05, 0.15))

    def report(self, phase: str, since: float) -> float:
        taken, self.millis = sorted(self.millis), []
        print(f"{phase}: {time.monotonic() - since:.0f} s, {len(taken)} posts, "
              f"p50 {taken[len(taken) // 2]:.0f}, p99 {taken[len(taken) * 99 // 100]:.0f}, "
              f"longest {taken[-1]:.0f} ms", flush=True)
        return time.monotonic()


def unfinished(host: Domain) -> bool:
    after, seen = "", 0
    while page := steadily(lambda: host.nodes[0].admin("GET", f"/erasures?after={after}"))[1]:
        if any(set(one["domains"].values()) != {"erased"} for one in page):
            return True
        after, seen = page[-1]["conversation"], seen + len(page)
    return seen != COUNT


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 3), rig.domain("beta.test", 3)
    rig.federate()
    for i in range(16):
        alpha.add(f"ann{i}")
    beta.add("bob")

    def create(n: int) -> str:
        words = os.urandom(int(random.paretovariate(1.2) * 20) % 20_000).hex(" ", 3)
        body = {"name": f"old{n}", "text": words,
                "participants": [{"address": "bob@beta.test", "role": "editor"}]}
        alpha.save(f"ann{n % 16}", "POST", "/conversations", body, alpha.nodes[n % 3])
        return f"alpha.test/old{n}"

    def erase(conversation: str) -> None:
        node = random.choice(alpha.nodes)
        answer = steadily(lambda: node.admin("POST", f"/erasures?conversation={conversation}"))
        need(answer[0] == 200, f"{conversation}: {answer}")

    with ThreadPoolExecutor(32) as pool:
        old = list(pool.map(create, range(COUNT)))
        live = [alpha.create("ann0", f"live{n}", "bob@beta.test") for n in range(4)]
        typists = Typists([(beta, "bob", pad) if n % 2 else (alpha, "ann0", pad)
                           for n, pad in enumerate(live)])
        since = time.monotonic()
        for phase in "warming", "before":
            time.sleep(30)
            since = typists.report(phase, since)
        list(pool.map(erase, old))
    since = typists.report("erasing", since)
    for domain in alpha, beta:
        domain.nodes[0].admin("POST", "/scrub")
    done = within(1800, lambda: not unfinished(alpha), 5)
    typists.report("scrubbing", since)
    typists.stopped = True
    return None if done else "some are not erased everywhere"


main(story)
