"""An archived conversation that is too large for the node stays archived, whatever is said in it.

With --control Bob's node has room for it.
"""

import os
import time

import rig as harness
from rig import CONTROL, Rig, main, until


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
    time.sleep(3)
    beta.save("bob", "PATCH", f"{path}/attention", {"archived": True})
    alpha.save("alice", "POST", f"{path}/messages",
               {"spans": [{"text": "@bob", "attributes": {"mention": "bob@beta.test"}}]})
    time.sleep(10)
    pages = {query: beta.save("bob", "GET", f"/conversations{query}")
             for query in ("", "?unread=true", "?mentioned=true")}
    return None if pages[""]["conversations"] else f"his inboxes are {pages}"


main(story)
