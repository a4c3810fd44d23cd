"""A member with no hold is listed as `kept`, and its users go on reading an erased password.

The host is restored while beta is down, and its operator ends the recovery. Beta returns with a
version that the host has lost, and stops its copy. Ann then erases a message that both have, or
with WHOLE=1 the conversation. Beta's operator resumes it. In the control nothing was lost."""

import os

from access import back_up, restore
from erasing import SECRET, states
from rig import CONTROL, Rig, main, until, within


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    pad = alpha.create("ann", "pad", "bob@beta.test")
    path = f"/conversations/{pad}"
    posted = alpha.post("ann", pad, SECRET)
    until("Bob reads it", lambda: SECRET in str(beta.texts("bob", pad)))
    backup = back_up(alpha)
    if not CONTROL:
        beta.post("bob", pad, "lost")
    beta.stop()
    restore(alpha, backup)
    alpha.serving().cli("end-recovery", "--yes")
    alpha.post("ann", pad, "new")
    beta.start()
    until("beta has heard", lambda: "new" in str(beta.texts("bob", pad))
          or beta.serving().cli("status", check=False)[1].count(pad))
    print(beta.serving().cli("status", check=False)[1].splitlines()[-1])
    if os.environ.get("WHOLE"):
        listing = "/erasures"
        alpha.save("ann", "POST", f"{path}/erasure", {"confirm": pad})
    else:
        listing = "/erasures/messages"
        alpha.save("ann", "POST", f"{path}/erasure/messages",
                   {"confirm": pad, "messages": [posted["message"]]})

    def is_hidden() -> bool:
        return SECRET not in str(beta.read("bob", pad))

    if within(20, is_hidden, 1):
        return None
    before = states(alpha, listing)
    beta.serving().cli("resume", pad)
    after = "no more" if within(70, is_hidden, 1) else "still"
    return (f"Bob reads the password while the host lists {before}. After `resume` he {after} "
            f"does, and it lists {states(alpha, listing)}")


main(story)
