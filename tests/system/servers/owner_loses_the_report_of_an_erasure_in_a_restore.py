"""After a restore, the owner who erased a conversation gets 404 for how each domain stands.

The old data is in place, and has the erasure with its owners. The control takes the backup after
the erasure."""

from access import back_up, restore
from rig import CONTROL, Rig, main, need


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    rig.federate()
    alpha.add("ann")
    pad = alpha.create("ann", "pad")
    path = f"/conversations/{pad}/erasure"
    backup = back_up(alpha)
    alpha.save("ann", "POST", path, {"confirm": pad})
    need(alpha.ask("ann", "GET", path)[0] == 200, "Ann has no report")
    restore(alpha, back_up(alpha, "later") if CONTROL else backup)
    answer = alpha.ask("ann", "GET", path)
    return None if answer[0] == 200 else f"Ann gets {answer}"


main(story)
