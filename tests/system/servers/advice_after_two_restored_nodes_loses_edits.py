"""Following the advice "empty them to keep the domain's data" loses saved edits.

A domain was once restored. The operator stops its nodes one after another, and a post is saved
after the first has stopped. They restore the other two from that file again, and change their
mind. The nodes' state, and the guide, say to empty those two to keep the domain's data.
No disk fails. The control restores and empties one node.
"""

from access import back_up, restore
from rig import CONTROL, Node, Rig, each, main, need, within


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    alpha.add("alice")
    pad = alpha.create("alice", "pad")
    file = back_up(alpha)
    restore(alpha, file)
    first, *others = alpha.nodes
    alpha.post("alice", pad, "early", first)
    first.stop()
    print(alpha.post("alice", pad, "saved"))
    alpha.stop()
    restored = others[:1] if CONTROL else others
    each(lambda node: node.cli("restore", file), restored)
    each(Node.start, alpha.nodes)
    need(within(60, lambda: "waiting: " in first.status().get("state", "")), "no conflict is shown")
    print(advice := first.status()["state"])
    if "to keep the domain's data" not in advice or "; empty " not in advice:
        return None
    each(Node.stop, restored)
    for node in restored:
        node.data.rename(node.data.with_suffix(".away"))
        node.start()
    if not within(40, alpha.serves):
        need(not CONTROL, "the domain does not serve")
        return None

    texts, status = alpha.texts("alice", pad), first.cli("status", check=False)[0]
    if texts != ["first", "early", "saved"]:
        return (f"the conversation is {texts}, status exits {status}, and the next post gets "
                f"version {alpha.post('alice', pad, 'next')['version']}")
    return None


if __name__ == "__main__":
    main(story)
