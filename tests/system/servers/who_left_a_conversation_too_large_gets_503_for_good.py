"""Whoever has left a conversation that is too large for the node gets 503 for good, not 404.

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
    beta.save("bob", "DELETE", f"{path}/participants/bob@beta.test")
    time.sleep(10)
    answers = [beta.api("bob", "GET", path),
               beta.api("bob", "DELETE", f"{path}/participants/bob@beta.test"),
               beta.api("bob", "PUT", f"{path}/read", {"version": 1})]
    return None if all(code == 404 for code, _ in answers) else f"he gets {answers}"


main(story)
