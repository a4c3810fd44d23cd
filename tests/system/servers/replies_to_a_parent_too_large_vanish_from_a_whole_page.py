"""In a split domain, a list of private replies lacks some, and does not say that it is partial.

Their parent is too large for the node, and Bob has marked it read.
With --control Bob's node has room for it.
"""

import os
import time

import rig as harness
import shards
from rig import CONTROL, Rig, main, until


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    alpha.trust(beta)
    beta.trust(alpha)
    shards.allow_splits(beta)
    rig.relay.start()
    for domain, size in (alpha, "4g"), (beta, "4g" if CONTROL else "1280m"):
        harness.OPTIONS = "-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 -XX:MaxRAM=" + size
        domain.start()
    alpha.add("alice")
    beta.add("bob")
    beta.add("cat")
    for shard in 0, 1, 1, 2:
        shards.split(beta, shard)
    talk = alpha.create("alice", "log", "bob@beta.test", "cat@beta.test")
    path = f"/conversations/{talk}"
    message = alpha.post("alice", talk, "a question")["message"]
    until("Cat has it", lambda: beta.api("cat", "GET", path)[0] == 200)
    for number in range(8):
        beta.save("cat", "POST", "/conversations",
                  {"name": f"reply{number}", "text": "an answer",
                   "attributes": {"parent": f"{talk}#{message}"},
                   "participants": [{"address": "bob@beta.test", "role": "editor"}]})
    for _ in range(39):
        link = {"link": f"http://127.0.0.1:{rig.base + 99}/{os.urandom(985).hex()}"}
        last = alpha.save("alice", "POST", f"{path}/messages",
                          {"spans": [{"text": "x" * 1000, "attributes": link}]})
    mark = {"version": last["version"]}
    until("it is read", lambda: beta.api("bob", "PUT", f"{path}/read", mark)[0] == 204)
    beta.save("bob", "PATCH", f"{path}/attention", {"archived": True})
    time.sleep(3)
    wrong = []
    for query in f"?parent={talk}", f"?parent={talk}&unread=true", "":
        page = beta.save("bob", "GET", "/conversations" + query)
        replies = [entry["id"] for entry in page["conversations"] if "parent" in entry]
        print(f"{query!r}: {len(replies)} replies, partial {page['partial']}")
        if len(replies) != 8 and not page["partial"] and "next" not in page:
            wrong.append(f"{query!r} has {len(replies)} of 8 replies, and is not partial")
    return "; ".join(wrong) or None


main(story)
