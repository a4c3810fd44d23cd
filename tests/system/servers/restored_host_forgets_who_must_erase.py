"""A restored host calls an erasure finished, and never tells a member that joined after the backup.

Beta is invited after alpha's backup, and is down when the conversation is erased. Alpha is restored
with its old data, which lists beta as pending. Beta returns. The control invites it before the
backup. With NEW=1 the whole conversation is newer than the backup."""

import os

from access import back_up, give, restore
from erasing import SECRET, states
from rig import CONTROL, Rig, main, need, until, within


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    other = alpha.create("ann", "other", "bob@beta.test")
    beta.post("bob", other, "hello")
    backup = back_up(alpha, "first")
    pad = alpha.create("ann", "pad")
    alpha.post("ann", pad, SECRET)
    if not os.environ.get("NEW"):
        backup = back_up(alpha, "second")
    give(alpha, "ann", pad, "bob@beta.test", "editor")
    if CONTROL:
        backup = back_up(alpha, "third")
    until("Bob reads it", lambda: SECRET in str(beta.texts("bob", pad)))
    beta.stop()
    alpha.save("ann", "POST", f"/conversations/{pad}/erasure", {"confirm": pad})
    need(states(alpha, "/erasures").get("beta") == "pending", "beta is not pending")

    restore(alpha, backup)
    beta.start()
    if within(75, lambda: SECRET not in str(beta.read("bob", pad)), 1):
        return None
    return (f"Bob reads {beta.read('bob', pad)}; the host lists "
            f"{states(alpha, '/erasures')}, and as unfinished "
            f"{alpha.serving().cli('erasures', '--unfinished')[1]!r}")


main(story)
