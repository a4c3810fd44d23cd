"""A restore takes conversations away from an account that the backup has, with its invitations.

Bob takes part in a conversation of alpha's, and beta takes a backup. Beta loses its disk, and runs
empty for a moment before the backup is restored. With CASE=older it is first restored from an older
backup, which lacks bob. In the control the right backup is restored at once.
"""

import os
import shutil
import time

from access import back_up, restore
from rig import CONTROL, Rig, main, need, within


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("alice")
    older = back_up(beta, "older")
    beta.add("bob")
    pad = alpha.create("alice", "pad", "bob@beta.test")
    beta.post("bob", pad, "mine")
    backup = back_up(beta)

    def status() -> object:
        people = alpha.api("alice", "GET", f"/conversations/{pad}")[1]["participants"]
        return next(one.get("status") for one in people if one["address"] == "bob@beta.test")

    beta.stop()
    shutil.rmtree(beta.nodes[0].data)
    if not CONTROL:
        if os.environ.get("CASE") == "older":
            restore(beta, older)
        else:
            beta.start()
        need(within(30, lambda: status() == "unknown"), "bob is not called unknown")
    restore(beta, backup)
    alpha.post("alice", pad, "news")
    time.sleep(10)
    print("after the restore:", beta.texts("bob", pad), status())
    beta.stop()  # A node remembers whom it has admitted.
    beta.start()
    if within(20, lambda: beta.texts("bob", pad) == ["first", "mine", "news"]):
        return None
    return f"bob gets {beta.texts('bob', pad)}, and has the status {status()}"


if __name__ == "__main__":
    main(story)
