"""A restored node that starts late makes the domain drop text that a hold had kept.

After the backup a hold is placed, and a message is erased and kept. People write on elsewhere. Two
nodes lose their disks, all are restored, and the third starts late. It logs the erasure before the
hold, so the text is dropped in between. In the control it starts with the others."""

import os
import shutil
import time

from access import back_up
from erasing import await_state, erase, state
from rig import CONTROL, Node, Rig, each, main, need, steadily, until, within


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    alpha.add("ann")
    pad, other = alpha.create("ann", "a"), alpha.create("ann", "other")
    message = alpha.post("ann", pad, "the evidence")["message"]
    backup = back_up(alpha)
    alpha.serving().cli("holds", "add", "--conversation", pad)
    need(erase(alpha, "ann", pad, message)[0] == 200, "the erasure was refused")
    await_state(alpha, pad, "kept", of_messages=True)
    for _ in range(int(os.environ.get("POSTS", "100"))):
        alpha.post("ann", other, os.urandom(30000).hex())

    alpha.stop()
    *emptied, late = alpha.nodes
    for node in emptied:
        shutil.rmtree(node.data)
    each(lambda node: node.cli("restore", backup, "--keep-tokens"), alpha.nodes)
    if not CONTROL:
        each(Node.start, emptied)
        until("they wait", lambda: all(node.status().get("state") == "waiting to hear from node 2"
                                       for node in emptied))
        emptied[0].cli("proceed-without", 2, "--yes")
        need(within(60, lambda: all(node.ready() for node in emptied)), "two do not serve")
        time.sleep(2)
    each(Node.start, alpha.nodes if CONTROL else [late])
    need(within(120, alpha.serves), "the third node does not serve")

    time.sleep(5)
    holds = alpha.serving().cli("holds", "list")[1]
    need(pad in holds, "the hold is not back")
    code, record = steadily(lambda: late.admin("GET", f"/record?conversation={pad}"))
    need(code == 200, f"the record gets {code}")
    if "the evidence" not in str(record):
        doubts = late.cli("accounts", "doubts")[1]
        return f"the text is gone, and is {state(alpha, pad, True)}. Doubts: {doubts!r}"
    return None


main(story)
