"""An inbox must list a large private reply to a large conversation, and what comes after it.

A node has the smallest memory. Alice has a conversation of 46 MB and a private reply to it of the
same size, both within the limit. Nothing else goes on. She pages through her inbox.

With --control the second is an ordinary conversation.
"""

import os
import time

import rig as harness
from rig import CONTROL, Rig, main

harness.OPTIONS = "-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 -XX:MaxRAM=1280m"


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    rig.federate()
    alpha.add("alice")
    alpha.create("alice", "older")
    parent = alpha.create("alice", "parent")
    message = alpha.post("alice", parent, "a question")["message"]
    attributes = {} if CONTROL else {"parent": f"{parent}#{message}"}
    alpha.save("alice", "POST", "/conversations",
               {"name": "reply", "text": "an answer", "attributes": attributes})
    for talk in parent, "alpha.test/reply":
        for _ in range(190):
            spans = [{"text": "x", "attributes": {"link": f"http://a.test/{os.urandom(992).hex()}"}}
                     for _ in range(120)]
            alpha.save("alice", "POST", f"/conversations/{talk}/messages", {"spans": spans})
    listed: list[str] = []
    after = ""
    for _ in range(7):
        began = time.monotonic()
        code, page = alpha.api("alice", "GET", "/conversations" + after, node=alpha.nodes[0])
        print(f"{time.monotonic() - began:.1f} s: {code} {page!s:.300}", flush=True)
        if code == 200:
            listed += [entry["id"] for entry in page["conversations"]]
            if "next" not in page:
                return None if len(listed) == 3 else f"the inbox ends with only {listed}"
            after = f"?after={page['next']}"
    return f"after seven pages the inbox has listed {listed}, and has not ended"


main(story)
