"""After a restore, a partner's held invitation is ordered behind the removal that followed it.

Bob invites Cat to Ann's conversation. The host saves that, but Bob's domain loses its link before
the answer arrives. Ann removes Cat. The host is restored, and the link returns.
With --control the answer arrives before the link fails.
"""

import time

import links
from access import back_up, reads_new_text, remove, restore
from rig import CONTROL, Rig, each, main, until


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 3), rig.domain("beta.test", 1)
    rig.federate()
    each(alpha.add, ("ann", "cat"))
    beta.add("bob")
    pad = alpha.create("ann", "pad", "bob@beta.test")
    beta.save("bob", "GET", f"/conversations/{pad}")
    backup = back_up(alpha)
    links.impair(rig, [300], jitter_ms=0)
    time.sleep(2)
    beta.api("bob", "PUT", f"/conversations/{pad}/participants/cat@alpha.test?wait=0",
             {"role": "editor"}, "invite")
    until("Cat is in", lambda: alpha.texts("cat", pad) == ["first"])
    if CONTROL:
        time.sleep(3)
    links.cut(rig, beta)
    remove(alpha, "ann", pad, "cat")

    restore(alpha, backup)
    links.mend(rig, beta)
    beta.post("bob", pad, "back")
    return "Cat was removed, but reads on" if reads_new_text(alpha, "ann", pad, "cat") else None


main(story)
