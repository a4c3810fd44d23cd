"""While one of two restored nodes is down, the nodes still advise emptying, which loses an edit.

A post is saved after the first node has stopped. The other two are restored by mistake, and are
started one after the other. Each time the state says to empty one node to keep the domain's data,
and the operator does. No disk fails. The control restores one node.
"""

from access import back_up
from rig import CONTROL, Node, Rig, main, need, within


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    alpha.add("alice")
    pad = alpha.create("alice", "pad")
    file = back_up(alpha)
    first, *others = alpha.nodes
    alpha.post("alice", pad, "early", first)
    first.stop()
    alpha.post("alice", pad, "saved")
    alpha.stop()
    restored = others[:1] if CONTROL else others
    for node in restored:
        node.cli("restore", file, "--keep-tokens")

    def is_to_be_emptied(node: Node) -> bool:
        advice = f"[{alpha.nodes.index(node)}] was restored; empty it to keep the domain's data"
        return within(30, lambda: advice in node.status().get("state", ""))

    first.start()
    for node in others:
        node.start()
        if node in restored:
            if not is_to_be_emptied(node):
                need(not CONTROL, "no advice is shown")
                return None
            print(node.status()["state"])
            node.stop()
            node.data.rename(node.data.with_suffix(".away"))
            node.start()
    need(within(60, alpha.serves), "the domain does not serve")

    texts = alpha.texts("alice", pad)
    return None if texts == ["first", "early", "saved"] else f"the conversation is {texts}"


if __name__ == "__main__":
    main(story)
