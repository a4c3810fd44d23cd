"""A member can mark read, archive and leave a conversation that is too large for their node.

The host has 4 GiB and the follower the smallest memory. The conversation has 78 MB.

With --control it is small.
"""

import os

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
    path = f"/conversations/{talk}"
    for _ in range(1 if CONTROL else 39):
        link = {"link": f"http://a.test/{os.urandom(992).hex()}"}
        last = alpha.save("alice", "POST", f"{path}/messages",
                          {"spans": [{"text": "x" * 1000, "attributes": link}]})
    mark = {"version": last["version"]}
    if not within(30, lambda: beta.api("bob", "PUT", f"{path}/read", mark)[0] == 204, 1):
        return f"Bob's mark gets {beta.api('bob', 'PUT', path + '/read', mark)}"
    if not CONTROL and beta.api("bob", "GET", path)[0] != 503:
        return "the conversation fits Bob's node, so this shows nothing"
    archived = beta.api("bob", "PATCH", f"{path}/attention", {"archived": True})
    inbox = beta.api("bob", "GET", "/conversations?archived=false")[1]
    if archived[0] != 204 or inbox["conversations"]:
        return f"archiving gets {archived}, and leaves {inbox}"
    left = beta.api("bob", "DELETE", f"{path}/participants/bob@beta.test")
    people = alpha.api("alice", "GET", f"{path}/participants")
    if left[0] != 200 or people[0] != 200 or "bob@" in str(people):
        return f"leaving gets {left}, and the host has {people}"
    return None


main(story)
