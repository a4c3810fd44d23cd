"""A conversation of 1.4 MB must be readable at a follower with the smallest memory.

The host has 4 GiB. Alice pastes 1.4 million bold characters into one message, and deletes it.

With --control they are not bold.
"""

import rig as harness
from rig import CONTROL, Rig, main, within


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    alpha.trust(beta)
    beta.trust(alpha)
    rig.relay.start()
    for domain, size in (alpha, "4g"), (beta, "1280m"):
        harness.OPTIONS = "-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 -XX:MaxRAM=" + size
        domain.start()
    alpha.add("alice")
    beta.add("bob")
    talk = alpha.create("alice", "log", "bob@beta.test")
    last = alpha.post("alice", talk, "log")
    path = f"/conversations/{talk}/messages/{last['message']}"
    edit = {"position": 0, "insert": "x" * 200_000, "attributes": {} if CONTROL else {"bold": "1"}}
    for _ in range(7):
        last = alpha.save("alice", "PATCH", path, {"version": last["version"], "edits": [edit]})
    alpha.save("alice", "DELETE", f"{path}?version={last['version']}")
    alpha.post("alice", talk, "sorry")
    if within(30, lambda: "sorry" in str(beta.texts("bob", talk)), 1):
        return None
    return f"Bob's read gets {beta.api('bob', 'GET', '/conversations/' + talk)!s:.300}"


main(story)
