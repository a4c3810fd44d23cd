"""A restore brings back an erased message that a former member has blank, after an earlier erasure.

Ann pastes a password, and erases a later message. Bob leaves. After the backup she erases the
password, and both domains say `erased`. Alpha is restored without old data. Beta's blank history
shows the erasure, yet Ann reads the password again. The control has no earlier erasure."""

import shutil

from access import back_up, remove, restore
from erasing import SECRET, all_say_erased, erase
from rig import CONTROL, Rig, main, need, until, within


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    pad = alpha.create("ann", "pad", "bob@beta.test")
    pasted = alpha.post("ann", pad, SECRET)["message"]
    other = alpha.post("ann", pad, "a mistake")["message"]
    if not CONTROL:
        need(erase(alpha, "ann", pad, other)[0] == 200, "the erasure was refused")
        need(all_say_erased(alpha, beta), "the first erasure does not end")
    beta.post("bob", pad, "by Bob")
    remove(beta, "bob", pad, "bob")
    backup = back_up(alpha)
    need(erase(alpha, "ann", pad, pasted)[0] == 200, "the erasure was refused")
    need(all_say_erased(alpha, beta), "the erasure does not end")
    need(SECRET not in str(beta.serving().admin("GET", f"/export?conversation={pad}")),
         "beta has the password")

    alpha.stop()
    shutil.rmtree(alpha.nodes[0].data)
    restore(alpha, backup)
    alpha.post("ann", pad, "afterwards")
    until("Ann reads it", lambda: isinstance(alpha.texts("ann", pad), list))
    if not within(40, lambda: SECRET not in str(alpha.read("ann", pad)), 1):
        return f"Ann reads {alpha.read('ann', pad)}"
    return None


main(story)
