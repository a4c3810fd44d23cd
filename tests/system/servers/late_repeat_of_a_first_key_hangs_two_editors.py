"""Two editors of one person wait for each other for ever, after a node was paused.

Bob's first key goes to a node that is paused, so he sends it through another, and it is saved. The
host goes away and the node wakes. Bob removes Cat in an older editor, and types on in the new one.
Both are held. They should be saved once the host is back.

--control: the paused node is not sent the key. --old: beta runs 0.4.0.
--swap: he posts over HTTP before and after the node wakes, and those should keep their order.
"""

import signal
import sys
import time

from rig import CONTROL, LATTICE, Rig, each, main, need, release, until, within
from sockets import Socket, Writer


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    beta = rig.domain("beta.test", 3, release("0.4.0") if "--old" in sys.argv else LATTICE)
    rig.federate()
    each(alpha.add, ("ann", "cat"))
    beta.add("bob")
    # The node that wakes may hear its leader before its client, so the story is told several times.
    for attempt in range(10):
        pad = alpha.create("ann", f"pad{attempt}", "bob@beta.test", "cat@alpha.test")
        beta.save("bob", "GET", f"/conversations/{pad}")
        leader = beta.leader()
        paused = next(node for node in beta.nodes if node is not leader)
        older, newer = Writer("bob@beta.test", pad), Writer("bob@beta.test", pad)
        there, here = (Socket(node, beta.tokens["bob"]) for node in (paused, leader))
        there.send({"open": {"conversation": pad}})
        need(there.expect("snapshot", 20), "it did not open")
        here.send(older.post("older"))
        need(here.expect("saved", 20), "the older editor's key was not saved")
        time.sleep(0.5)
        paused.send(signal.SIGSTOP)
        first = newer.post("first")
        if not CONTROL:
            there.send(first)
        time.sleep(0.3)
        here.send(first)
        need(here.expect("saved", 20, 2), "the first key was not saved")
        rig.relay.stop()
        time.sleep(0.3)
        posts = [str(n) for n in range(6)] if "--swap" in sys.argv else []

        def post(text: str) -> None:
            path = f"/conversations/{pad}/messages?wait=0"
            need(beta.ask("bob", "POST", path, {"text": text}, text, leader)[0] == 202, "not held")

        for text in posts[:-1]:
            post(text)
        paused.send(signal.SIGCONT)
        time.sleep(0.5)
        here.heard.clear()
        if posts:
            here.send(newer.post("second"))
            need(here.expect("held", 20), "the second key was not held")
            post(posts[-1])
            rig.relay.start()
            until("nothing is held", lambda: not beta.save("bob", "GET", "/held")["held"])
            messages = alpha.save("ann", "GET", f"/conversations/{pad}")["messages"]
            if (saved := [one["text"] for one in messages if one["text"] in posts]) != posts:
                return f"try {attempt}: the posts were saved as {saved}"
            continue
        here.send(older.submit({"remove_participant": "cat@alpha.test"}))
        need(here.expect("held", 20), f"the removal was not held: {here.heard}")
        here.send(newer.post("second"))
        need(here.expect("held", 20, 2), f"the second key was not held: {here.heard}")
        rig.relay.start()
        other = alpha.create("ann", f"other{attempt}", "bob@beta.test")
        beta.post("bob", other, "the link works")
        if not within(60, lambda: "second" in str(alpha.read("ann", pad)), 1):
            beta.api("bob", "POST", f"/conversations/{pad}/messages", {"text": "later"})
            time.sleep(10)
            print(beta.save("bob", "GET", "/held"), alpha.read("cat", pad))
            return f"try {attempt}: a minute after the host came back, nothing is saved"
    return None


main(story)
