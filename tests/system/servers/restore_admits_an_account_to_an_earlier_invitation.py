"""After a restore, an account reads a conversation that listed its address before it existed.

Alice invites sam@beta.test, and the history says that there is no such account. Beta makes one,
which has no access. Beta is restored over its old data while alpha is down, and the account is
added again. In the control alpha stays up, so the conversation is back before the account.
"""

import time

from access import back_up, restore
from rig import CONTROL, Rig, main, need, within


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("alice")
    beta.add("bob")
    backup = back_up(beta)
    pad = alpha.create("alice", "pad", "bob@beta.test", "sam@beta.test")

    def status() -> object:
        people = alpha.api("alice", "GET", f"/conversations/{pad}")[1]["participants"]
        return next(one.get("status") for one in people if one["address"] == "sam@beta.test")

    need(within(30, lambda: status() == "unknown"), "sam is not called unknown")
    beta.add("sam")
    need(within(20, lambda: beta.texts("sam", pad) == 404), "sam reads before the restore")

    if not CONTROL:
        alpha.stop()
    restore(beta, backup)
    if CONTROL:
        need(within(60, lambda: beta.texts("bob", pad) == ["first"]), "beta is behind")
    beta.add("sam")
    if not CONTROL:
        alpha.start()
    alpha.post("alice", pad, "news")
    need(within(60, lambda: beta.texts("bob", pad) == ["first", "news"]), "beta is behind")
    time.sleep(5)
    texts = beta.texts("sam", pad)
    return None if texts == 404 else f"sam reads {texts}, and has the status {status()}"


if __name__ == "__main__":
    main(story)
