"""After a restore under a fast clock, a blocked person gets in by also changing the role.

Bob's server has lost its data, first starts an hour fast, and is put right. It has caught up with
Ann's, and declines her first invitation. Its link is then down while she adds him to another
conversation and makes him a reader.

--control: the clock is right throughout. --plain: she leaves his role as it is.
"""

import shutil
import sys

import access
import links
from preloaded import wrong_clock
from rig import Rig, main, need, until, within


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    beta.add("cat")
    beta.save("bob", "PUT", "/blocks/ann@alpha.test")
    backup = access.back_up(beta)
    beta.stop()
    shutil.rmtree(beta.nodes[0].data)
    beta.nodes[0].cli("restore", backup, "--keep-tokens")
    with wrong_clock("+1h"):
        beta.start()
    beta.stop()
    beta.start()
    other = alpha.create("ann", "other", "cat@beta.test")
    beta.post("cat", other, "caught up")
    first = alpha.create("ann", "first", "bob@beta.test")
    until("the block works", lambda: "bob" not in access.roles(alpha, "ann", first))
    links.cut(rig, beta)
    pad = alpha.create("ann", "pad", "bob@beta.test")
    if "--plain" not in sys.argv:
        access.give(alpha, "ann", pad, "bob@beta.test", "reader")
    links.mend(rig, beta)
    left = within(25, lambda: "bob" not in access.roles(alpha, "ann", pad))
    if beta.read("bob", pad) == ["first"]:
        return "Bob blocks Ann, and is shown the conversation to which she then added him"
    need(left, "he is still listed")
    return None


main(story)
