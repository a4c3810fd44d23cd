#!/usr/bin/env python3
"""A node that was cut off calls a copy `live`, though its domain knows that the host is away.

One of beta's followers is cut off. Beta then loses its link, Ann saves a version at alpha, and
beta's other nodes say `host_unreachable`. The follower returns, and the leader stays the same. No
read through it may say `live` (C6, H9). With --control it is cut off only after it has heard.
"""

import time

import rig

ANN, BOB, BETA = "ann@alpha.test", "bob@beta.test", "beta.test"


def scenario(fed: rig.Federation, control: bool) -> str | None:
    path = rig.C + fed.create(ANN, "c", BOB)
    leader, node, _ = fed.by_role(BETA)

    def state(through: rig.Process) -> str:
        status, answer = fed.call(BOB, through, "GET", path)
        return str(answer["copy"]["state"]) if status == 200 else ""

    for attempt in range(3):
        rig.until("all say live", lambda: all(state(n) == "live" for n in fed.nodes[BETA]))
        if not control:
            fed.admin(BETA, "POST", "cut", node=node)
        fed.link_down(BETA)
        fed.must(ANN, "POST", path + "/messages", {"text": "news"})
        rig.until("the leader knows", lambda: state(leader) == "host_unreachable")
        if control:
            rig.until("the node knows", lambda: state(node) == "host_unreachable")
            fed.admin(BETA, "POST", "cut", node=node)
        time.sleep(2 + 0.6 * attempt)
        fed.admin(BETA, "POST", "heal", node=node)
        live: list[float] = []
        deadline = time.monotonic() + 30
        while (said := state(node)) != "host_unreachable":
            live += [time.monotonic()] * (said == "live")
            if time.monotonic() > deadline:
                raise rig.SetupError("the node did not return")
        if fed.by_role(BETA)[0] is not leader:
            raise rig.SetupError("the leader changed")
        if live:
            return f"{len(live)} reads said live, over {live[-1] - live[0]:.1f} s"
        fed.link_up(BETA)
    return None


rig.run(scenario, domains=2)
