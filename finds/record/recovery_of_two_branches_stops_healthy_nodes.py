#!/usr/bin/env python3
"""Nodes with one history are called split during a recovery, and with one down never serve again.

Beta holds a branch that an earlier recovery gave up, and gamma the later one. Alpha is restored
again, and then one of its nodes is killed. Beta reports first, so its branch is taken and then cut
for gamma's. If the leader logs its heads while a cut is on its way, both nodes take themselves for
holders of another history. The other two must carry on when one node is killed (C9). It is a race,
which a stall of 0.9 s at the remaining follower makes likely. With --control gamma reports first,
so nothing is cut.
"""

import signal
import time

import rig

ANN, BOB, CAT = "ann@alpha.test", "bob@beta.test", "cat@gamma.test"
ALPHA, BETA, GAMMA = "alpha.test", "beta.test", "gamma.test"
TRIES, PATIENCE = 6, 45


def scenario(fed: rig.Federation, control: bool) -> str | None:
    nodes, backup = fed.nodes[ALPHA], str(fed.folder / "backup")
    conversation = fed.create(ANN, "c", BOB, CAT)

    def await_post(domain: str) -> None:
        def version() -> object:
            return fed.admin(domain, "POST", "heads", [conversation])[0]["version"]

        rig.until(domain + " has the post", lambda: version() == 2)

    def write_branch(holder: str) -> None:
        fed.must(ANN, "POST", rig.C + conversation + "/messages", {"text": "for " + holder})
        await_post(holder)

    def restore() -> None:
        for domain in BETA, GAMMA:
            fed.link_down(domain)
        for node in nodes:
            node.kill()
        for i in range(3):
            fed.command(ALPHA, i, "restore", "--keep-tokens", backup)
        for node in nodes:
            node.start()
        fed.await_serving(ALPHA)

    def ready() -> list[tuple[int, object]]:
        return [rig.request(node.port, "GET", "/ready") for node in nodes if node.child]

    fed.command(ALPHA, 0, "backup", backup)
    fed.link_down(GAMMA)
    write_branch(BETA)
    restore()
    fed.link_up(GAMMA)
    fed.command(ALPHA, 0, "end-recovery", "--yes")
    write_branch(GAMMA)

    first, second = (GAMMA, BETA) if control else (BETA, GAMMA)
    for attempt in range(TRIES):
        restore()
        _, lost, slow = fed.by_role(ALPHA)
        lost.kill()
        fed.link_up(first)
        await_post(ALPHA)
        time.sleep(2.2 + 0.15 * (attempt % 3))  # Heads are logged 3 s after a change.
        slow.send(signal.SIGSTOP)
        fed.link_up(second)
        time.sleep(0.9)
        slow.send(signal.SIGCONT)
        time.sleep(2)
        if "another history" in str(ready()):
            if not rig.within(PATIENCE, lambda: all(status == 200 for status, _ in ready())):
                return f"restore {attempt + 1}: {PATIENCE} s later the two nodes answer {ready()}"
    return None


rig.run(scenario, domains=3)
