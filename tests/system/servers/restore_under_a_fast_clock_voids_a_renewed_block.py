"""After a restore under a fast clock, a block that it brought back stops no new invitation.

Bob had lifted the backup's block. Once the clock is right he blocks Ann again, and she invites him.
In the control the clock is right throughout.
"""

import access
from preloaded import wrong_clock
from rig import Rig, main, within


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    beta.save("bob", "PUT", "/blocks/ann@alpha.test")
    backup = access.back_up(beta)
    beta.save("bob", "DELETE", "/blocks/ann@alpha.test")
    beta.stop()
    beta.nodes[0].cli("restore", backup, "--keep-tokens")
    with wrong_clock("+1h"):
        beta.start()
    beta.add("cat")
    beta.stop()
    beta.start()
    beta.save("bob", "PUT", "/blocks/ann@alpha.test")
    pad = alpha.create("ann", "pad", "bob@beta.test")
    if within(15, lambda: beta.read("bob", pad) == ["first"]):
        return "Bob blocks Ann, and is shown the conversation to which she then added him"
    return None


main(story)
