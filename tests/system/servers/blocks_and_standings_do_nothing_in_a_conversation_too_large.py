"""In a conversation too large for it, a follower neither acts on a block nor states a standing.

With --control Bob's node has room for it.
"""

import os
import time

import rig as harness
from rig import CONTROL, Rig, main, until, within


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    alpha.trust(beta)
    beta.trust(alpha)
    rig.relay.start()
    for domain, size in (alpha, "4g"), (beta, "4g" if CONTROL else "1280m"):
        harness.OPTIONS = "-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 -XX:MaxRAM=" + size
        domain.start()
    alpha.add("alice")
    beta.add("bob")
    talk = alpha.create("alice", "log", "bob@beta.test")
    path = f"/conversations/{talk}"
    until("Bob has it", lambda: beta.api("bob", "GET", path)[0] == 200)
    for _ in range(39):
        link = {"link": f"http://127.0.0.1:{rig.base + 99}/{os.urandom(985).hex()}"}
        alpha.save("alice", "POST", f"{path}/messages",
                   {"spans": [{"text": "x" * 1000, "attributes": link}]})
    until("it is too large",
          lambda: CONTROL or beta.api("bob", "GET", f"{path}/participants")[0] == 503)
    beta.add("eve")
    beta.save("eve", "PUT", "/blocks/alice@alpha.test")
    for name, role in ("eve", "editor"), ("nobody", "editor"), ("bob", "owner"):
        alpha.save("alice", "PUT", f"{path}/participants/{name}@beta.test", {"role": role})
    time.sleep(3)
    beta.nodes[0].cli("accounts", "disable", "bob")
    small = alpha.create("alice", "small", "eve@beta.test", "nobody@beta.test")

    def people(conversation: str) -> dict[str, str]:
        found = alpha.save("alice", "GET", f"/conversations/{conversation}/participants")
        return {one["address"].split("@")[0]: one.get("status", "")
                for one in found["participants"]}

    if within(40, lambda: people(talk) == {"alice": "", "bob": "disabled", "nobody": "unknown"}):
        return None
    return f"the host has {people(talk)}, and in a small conversation {people(small)}"


main(story)
