"""In the middle of its upgrade, a member's erasure of messages is done, but gets 503 for ever.

Alpha hosts, and runs this release. Beta has one upgraded node, and an old one leads. Ben erases his
own message through the upgraded node, and must get 200. In the control he asks an old node.
"""

from rig import CONTROL, LATTICE, Rig, main, release
from upgrades import install


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 3, release("0.6.0"))
    rig.federate()
    alpha.add("ann")
    beta.add("ben")
    pad = alpha.create("ann", "pad", "ben@beta.test")
    message = beta.post("ben", pad, "hunter2")["message"]
    install(beta.nodes[0], LATTICE)
    beta.lead_by(*beta.nodes[1:])

    answers = [beta.api("ben", "POST", f"/conversations/{pad}/erasure/messages",
                        {"confirm": pad, "messages": [message]}, node=beta.nodes[int(CONTROL)])
               for _ in range(2)]
    if answers[-1][0] != 200:
        return f"the calls got {answers}, and Ann reads {alpha.read('ann', pad)}"
    return None


main(story)
