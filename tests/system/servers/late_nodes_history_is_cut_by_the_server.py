"""A restored node that starts late brings back only the start of a history, though nobody wrote.

After the backup Nia gets an account and is invited, and Ann writes on. Two nodes lose their disks,
all are restored, and the third starts late. As soon as it has logged the invitation, the server
states that Nia is unknown, so the rest no longer fits. In the control it starts with the others.

Tags: known issue
"""

import os
import shutil
import time

from access import back_up, give
from rig import CONTROL, Node, Rig, each, main, need, until, within


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    alpha.add("ann")
    pad = alpha.create("ann", "pad")
    backup = back_up(alpha)
    alpha.add("nia")
    give(alpha, "ann", pad, "nia", "editor")
    for _ in range(30):
        alpha.post("ann", pad, os.urandom(30000).hex())
    saved = alpha.read("ann", pad)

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

    if not within(10, lambda: alpha.read("ann", pad) == saved, 1):
        texts = alpha.read("ann", pad)
        count = len(texts) if isinstance(texts, list) else texts
        return f"{count} of 31 messages are back. {late.cli('accounts', 'doubts')[1]}"
    return None


main(story)
