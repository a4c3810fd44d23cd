"""An outbox that is within its limits ends every node of its domain, and again at every start.

While the relay is down, 145 users at beta each make two writes for each of two hosts. Each is a
`PATCH` that clears 28,000 unset attributes. A held delta counts as its bytes, but is kept decoded,
which takes about 11 times as much. Bea's one held message then waits in a domain that cannot
start. Past the limit a write must get 503, and the nodes must run. The control fills the outbox
with plain text. Nodes have the usual 4 GiB.
"""

import itertools
import json
import string
import time
from concurrent.futures import ThreadPoolExecutor

import rig as harness
from rig import CONTROL, Rig, main, need, until, within

harness.OPTIONS = "-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 -XX:MaxRAM=4g"
KEYS = itertools.islice(itertools.product(string.ascii_letters, repeat=3), 28_000)
BODY = json.dumps({"text": "x" * 252_000} if CONTROL
                  else {"attributes": {"".join(key): "" for key in KEYS}}).encode()
METHOD, PATH = ("POST", "/messages") if CONTROL else ("PATCH", "")
USERS = [f"u{number}" for number in range(145)]


def story(rig: Rig) -> str | None:
    beta = rig.domain("beta.test", 3)
    hosts = [rig.domain("alpha.test", 1), rig.domain("gamma.test", 1)]
    rig.federate()
    for user in [*USERS, "bea"]:
        beta.add(user)
    for host in hosts:
        host.add("ann")
    pads = [host.create("ann", "pad", *(f"{user}@beta.test" for user in USERS)) for host in hosts]
    hers = hosts[0].create("ann", "hers", "bea@beta.test")
    for user, pad in [("u0", pads[0]), ("u0", pads[1]), ("bea", hers)]:
        beta.post(user, pad, "before")
    rig.relay.stop()
    until("Bea's message is held", lambda: beta.api(
        "bea", "POST", f"/conversations/{hers}/messages?wait=0", {"text": "mine"},
        key="mine")[0] == 202)
    codes: list[int] = []

    def write(user: str) -> None:
        for number, pad in enumerate(pads * 2):
            for _ in range(4):
                nodes = [node for node in beta.nodes if node.running()]
                if len(nodes) < 2:
                    return
                codes.append(beta.api(user, METHOD, f"/conversations/{pad}{PATH}?wait=0", BODY,
                                      f"key{number}", nodes[len(codes) % len(nodes)])[0])
                if codes[-1] == 202:
                    break
                time.sleep(1)

    with ThreadPoolExecutor(3) as pool:
        list(pool.map(write, USERS))
    need(codes.count(202) > 100, f"only {codes.count(202)} writes were held")
    within(30, lambda: not any(node.running() for node in beta.nodes))
    running = [node.running() for node in beta.nodes]
    print(f"{codes.count(202)} writes were held, of 252 KB each. Nodes run: {running}")
    if all(running):
        return None
    last = [node.log().strip().splitlines()[-1][-60:] for node in beta.nodes]
    rig.relay.start()
    for node in beta.nodes:
        if not node.running():
            node.start()
    time.sleep(60)
    return (f"nodes run: {running}. {last}. With the relay back, 60 s after a restart they run: "
            f"{[node.running() for node in beta.nodes]}, and Bea's host has "
            f"{hosts[0].texts('ann', hers)}")


main(story)
