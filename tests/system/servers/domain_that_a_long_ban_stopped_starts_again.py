"""A domain that a ban of a long address ended on 0.6.0 must start on this release, with its data.

Bob, an owner at a partner on 0.6.0, bans an address of 123 characters, which ends the host's nodes.
His server still holds that delta, and sends it again. Once the host is upgraded, it must have all
that was saved, and refuse the ban. In the control the address has 122 characters.
"""

from access import give
from editors import Editor
from rig import CONTROL, LATTICE, Rig, main, need, release, until, within

ADDRESS = "e" * (57 if CONTROL else 58) + "@" + "d" * 59 + ".test"


def story(rig: Rig) -> str | None:
    old = release("0.6.0")
    alpha, beta = rig.domain("alpha.test", 3, old), rig.domain("beta.test", 1, old)
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    pad, other = alpha.create("ann", "pad"), alpha.create("ann", "other")
    give(alpha, "ann", pad, "bob@beta.test", "owner")
    until("Bob has it", lambda: beta.texts("bob", pad) == ["first"])
    give(alpha, "ann", pad, "_all@alpha.test", "editor")
    alpha.post("ann", other, "last")

    bob = Editor(beta, "bob", pad)
    bob.socket.send(bob.writer.submit({"set_attribute": {"key": "!ban." + ADDRESS, "value": "1"}}))
    need(bob.socket.expect("saved" if CONTROL else "held", 30), "the ban was not taken")
    if not CONTROL:
        until("the host has ended", lambda: sum(node.running() for node in alpha.nodes) < 2)

    alpha.stop()
    for node in alpha.nodes:
        node.launcher = LATTICE
        node.start()
    if not within(90, alpha.serves):
        return f"the host does not serve, and its nodes run: {[n.running() for n in alpha.nodes]}"
    answer = bob.socket.expect("saved" if CONTROL else "refused", 60)
    if not answer or not (CONTROL or "cannot be banned" in answer["reason"]):
        return f"Bob's ban got {answer}"
    beta.post("bob", pad, "again")
    texts = [alpha.read("ann", one, node) for node in alpha.nodes for one in (pad, other)]
    return None if texts == [["first", "again"], ["first", "last"]] * 3 else f"the host has {texts}"


main(story)
