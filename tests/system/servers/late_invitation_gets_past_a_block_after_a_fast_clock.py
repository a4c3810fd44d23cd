"""After a restore under a fast clock, an invitation that is delayed past that date is shown.

Bob's server has lost its data, first starts 100 s fast, and is put right. It has caught up with
Ann's, and declines her first invitation. Its link is down from before she adds him to another
conversation until the time that the restore is dated has passed.

--control: the clock is right throughout.
"""

import shutil
import time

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
    began = time.time()
    with wrong_clock("+100"):
        beta.start()
    dated = time.time() + 100
    beta.stop()
    beta.start()
    other = alpha.create("ann", "other", "cat@beta.test")
    beta.post("cat", other, "caught up")
    first = alpha.create("ann", "first", "bob@beta.test")
    until("the block works", lambda: "bob" not in access.roles(alpha, "ann", first))
    links.cut(rig, beta)
    pad = alpha.create("ann", "pad", "bob@beta.test")
    need(time.time() < began + 95, "the machine is too slow")
    time.sleep(dated + 2 - time.time())
    links.mend(rig, beta)
    left = within(25, lambda: "bob" not in access.roles(alpha, "ann", pad))
    if beta.read("bob", pad) == ["first"]:
        return "Bob blocks Ann, and is shown the conversation to which she then added him"
    need(left, "he is still listed")
    return None


main(story)
