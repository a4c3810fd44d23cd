"""A restore erases a message that nobody asked to erase, since it is all asterisks.

Ann pastes a password, and Bob rates a candidate with five asterisks, and leaves. After the backup
she erases the password. Alpha is restored without old data, and takes Bob's message for an erased
one. In the control he uses plus signs."""

import shutil
import time

from access import back_up, remove, restore
from erasing import SECRET, all_say_erased, erase
from rig import CONTROL, Rig, main, need, until


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    pad = alpha.create("ann", "pad", "bob@beta.test")
    pasted = alpha.post("ann", pad, SECRET)["message"]
    beta.post("bob", pad, rating := "+++++" if CONTROL else "*****")
    remove(beta, "bob", pad, "bob")
    backup = back_up(alpha)
    need(erase(alpha, "ann", pad, pasted)[0] == 200, "the erasure was refused")
    need(all_say_erased(alpha, beta), "the erasure does not end")
    need(rating in str(alpha.read("ann", pad)), "the rating is gone already")

    alpha.stop()
    shutil.rmtree(alpha.nodes[0].data)
    restore(alpha, backup)
    alpha.post("ann", pad, "afterwards")
    until("the password is erased again", lambda: SECRET not in str(alpha.read("ann", pad)))
    time.sleep(2)
    texts = alpha.read("ann", pad)
    return None if rating in str(texts) else f"Ann reads {texts}"


main(story)
