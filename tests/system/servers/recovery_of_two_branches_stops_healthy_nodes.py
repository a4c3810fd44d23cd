"""Nodes with one history are called split during a recovery, and with one down never serve again.

Beta holds a branch that an earlier recovery gave up, and gamma the later one. Alpha is restored
again, and then one of its nodes is killed. Beta reports first, so its branch is taken and then cut
for gamma's. If the leader logs its heads while a cut is on its way, both nodes take themselves for
holders of another history. The other two must carry on when one node is killed. It is a race,
which a stall of 0.9 s at the remaining follower makes likely. With --control gamma reports first,
so nothing is cut.
"""

import signal
import time

import links
from access import back_up, restore
from rig import CONTROL, Domain, Rig, call, main, until, within

TRIES, PATIENCE = 6, 45


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    beta, gamma = rig.domain("beta.test", 1), rig.domain("gamma.test", 1)
    rig.federate()
    for domain, user in ((alpha, "ann"), (beta, "bob"), (gamma, "cat")):
        domain.add(user)
    pad = alpha.create("ann", "c", "bob@beta.test", "cat@gamma.test")

    def await_post(domain: Domain) -> None:
        def has_it() -> bool:
            code, heads = domain.serving().admin("POST", "/heads", [pad])
            return bool(code == 200 and heads[0]["version"] == 2)

        until(f"{domain.name} has the post", has_it)

    def write_branch(holder: Domain) -> None:
        alpha.post("ann", pad, f"for {holder.name}")
        await_post(holder)

    def restore_alone() -> None:
        for domain in beta, gamma:
            links.cut(rig, domain)
        restore(alpha, backup, signal.SIGKILL)

    def ready() -> list[tuple[int, object]]:
        return [call(node.port, "GET", "/ready") for node in alpha.nodes if node.running()]

    backup = back_up(alpha)
    links.cut(rig, gamma)
    write_branch(beta)
    restore_alone()
    links.mend(rig, gamma)
    alpha.nodes[0].cli("end-recovery", "--yes")
    write_branch(gamma)

    first, second = (gamma, beta) if CONTROL else (beta, gamma)
    for attempt in range(TRIES):
        restore_alone()
        leader = alpha.leader()
        lost, slow = (node for node in alpha.nodes if node is not leader)
        lost.stop(signal.SIGKILL)
        links.mend(rig, first)
        await_post(alpha)
        time.sleep(2.2 + 0.15 * (attempt % 3))  # Heads are logged 3 s after a change.
        slow.send(signal.SIGSTOP)
        links.mend(rig, second)
        time.sleep(0.9)
        slow.send(signal.SIGCONT)
        time.sleep(2)
        if "another history" in str(ready()):
            if not within(PATIENCE, lambda: all(status == 200 for status, _ in ready())):
                return f"restore {attempt + 1}: {PATIENCE} s later the two nodes answer {ready()}"
    return None


main(story)
