"""After a restore that loses nothing, the host's inboxes are no longer in order of last change.

Six conversations change, two seconds apart, and a peer holds every version. The host is restored
from a backup from before those changes. In the control the backup is from after them.
"""

import time

from access import back_up, restore
from rig import CONTROL, Rig, main, need, until


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    pads = [alpha.create("ann", name, "bob@beta.test") for name in "caebd"]
    pads.append(beta.create("bob", "latest", "ann@alpha.test"))
    backup = back_up(alpha)
    for pad in pads:
        beta.post("bob", pad, "news")
        time.sleep(2)

    def inbox() -> list[str]:
        until("alpha has all",
              lambda: all(alpha.texts("ann", pad) == ["first", "news"] for pad in pads))
        return [one["id"] for one in alpha.save("ann", "GET", "/conversations")["conversations"]]

    before = inbox()
    need(before == pads[::-1], f"the inbox is {before}")
    restore(alpha, back_up(alpha, "later") if CONTROL else backup)
    after = inbox()
    return None if after == before else f"the inbox was {before}, and is {after}"


if __name__ == "__main__":
    main(story)
