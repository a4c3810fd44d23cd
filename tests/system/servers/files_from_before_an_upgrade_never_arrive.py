"""Files that a partner posted before this domain's upgrade was finished are 404 after it.

Beta runs the last release. Ann, at the host alpha, posts two files and deletes the message with the
first. Beta is upgraded, and the upgrade is finished. With the host up throughout, Bob of beta
continues the conversation in a successor. He must get its file, and the origin's deleted one.
In the control the upgrade is finished before Ann posts.
"""

import os
import time

from rig import CONTROL, LATTICE, Rig, main, until
from upgrades import OLD, finish, install


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1, OLD)
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    plans = alpha.create("ann", "plans", "bob@beta.test")
    path = f"/conversations/{plans}"
    install(beta.nodes[0], LATTICE)
    if CONTROL:
        finish(beta.nodes[0])
    deleted, kept = (alpha.save("ann", "POST", f"{path}/files?name=f", os.urandom(999))
                     for _ in range(2))
    first = alpha.save("ann", "POST", f"{path}/messages", {"spans": [deleted["span"]]})
    alpha.save("ann", "POST", f"{path}/messages", {"spans": [kept["span"]]})
    alpha.save("ann", "DELETE", f"{path}/messages/{first['message']}?version={first['version']}")
    alpha.post("ann", plans, "last")
    until("beta has it all", lambda: "last" in str(beta.texts("bob", plans)))
    finish(beta.nodes[0])
    time.sleep(10)
    successor = beta.save("bob", "POST", f"{path}/successor", {})["conversation"]

    def download(conversation: str, digest: str) -> int:
        return beta.ask("bob", "GET", f"/conversations/{conversation}/files/{digest}")[0]

    got = {"the successor's": download(successor, kept["digest"]),
           "the same in the origin": download(plans, kept["digest"]),
           "the origin's deleted one": download(plans, deleted["digest"])}
    time.sleep(10)
    got["the successor's again"] = download(successor, kept["digest"])
    return None if set(got.values()) == {200} else f"Bob's downloads get {got}"


main(story)
