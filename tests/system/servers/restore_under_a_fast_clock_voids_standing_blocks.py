"""After a restore under a fast clock that is then put right, a listed block stops no invitation.

Bob's server has lost its data, and first starts an hour fast. He never lifted his block of Ann, and
puts it again once the clock is right. With --new he makes it while the clock is fast, and the old
data is in place. In the control the clock is right throughout.
"""

import shutil
import sys

import access
from preloaded import wrong_clock
from rig import Rig, main, within

NEW = "--new" in sys.argv


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    if not NEW:
        beta.save("bob", "PUT", "/blocks/ann@alpha.test")
    backup = access.back_up(beta)
    beta.stop()
    if not NEW:
        shutil.rmtree(beta.nodes[0].data)
    beta.nodes[0].cli("restore", backup, "--keep-tokens")
    with wrong_clock("+1h"):
        beta.start()
    beta.add("cat")
    beta.save("bob", "PUT", "/blocks/ann@alpha.test")
    beta.stop()
    beta.start()
    beta.save("bob", "PUT", "/blocks/ann@alpha.test")
    pad = alpha.create("ann", "pad", "bob@beta.test")
    if within(15, lambda: beta.read("bob", pad) == ["first"]):
        return "Bob blocks Ann, and is shown the conversation to which she then added him"
    return None


main(story)
