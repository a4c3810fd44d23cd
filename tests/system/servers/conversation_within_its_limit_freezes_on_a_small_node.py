"""A conversation that a small host has let grow must still open, and take deletions and removals.

A program gives each character a short attribute of its own, until its post is not saved. By the
documented count the conversation is then within the host's limit, but it weighs half the heap.

With --control the attributes are long, so the count is nearer the weight, and the post gets 413.
"""

import rig as harness
from rig import CONTROL, Rig, main
from sockets import Socket

harness.OPTIONS = "-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 -XX:MaxRAM=1280m"


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    rig.federate()
    alpha.add("alice")
    alpha.add("bob")
    node, talk = alpha.nodes[0], alpha.create("alice", "map", "bob@alpha.test")
    path = f"/conversations/{talk}"
    count, tail = (120, "x" * 2000) if CONTROL else (8000, "")
    body = {"spans": [{"text": "x", "attributes": {"c": f"{i % 256:x}{tail}"}}
                      for i in range(count)]}
    first = alpha.save("alice", "POST", path + "/messages", body)
    posts = 1
    while (last := alpha.ask("alice", "POST", path + "/messages", body, f"k{posts}",
                             node))[0] in (200, 201):
        posts += 1
    print(f"after {posts} posts:", last, flush=True)
    answers = {
        "removing Bob": alpha.ask("alice", "DELETE", path + "/participants/bob@alpha.test"),
        "deleting": alpha.api("alice", "DELETE",
                              f"{path}/messages/{first['message']}?version={first['version']}")}
    print(answers, flush=True)
    wrong = [f"{what} gets {answer}" for what, answer in answers.items() if answer[0] != 200]
    socket = Socket(node, alpha.tokens["alice"])
    socket.send({"open": {"conversation": talk}})
    if closed := socket.expect("closed", 5):
        wrong.append(f"an open gets {closed}")
    return "; ".join(wrong) or None


main(story)
