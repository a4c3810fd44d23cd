"""After a restore, an account reads a conversation that listed its address before it existed.

While alpha's clock is an hour fast, Alice invites sam@beta.test, who is called unknown. The clock
is put right. Beta makes the account, which has no access. Beta is restored while alpha is down, and
the account is added again. The control has no wrong clock. It needs libfaketime.
"""

import time

from access import back_up, restore
from preloaded import wrong_clock
from rig import Rig, main, need, until


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("alice")
    beta.add("bob")
    backup = back_up(beta)
    alpha.stop()
    with wrong_clock("+1h"):
        alpha.start()
    pad = alpha.create("alice", "pad", "bob@beta.test", "sam@beta.test")

    def status() -> object:
        people = alpha.save("alice", "GET", f"/conversations/{pad}")["participants"]
        return next(one.get("status") for one in people if one["address"] == "sam@beta.test")

    until("sam is called unknown", lambda: status() == "unknown")
    beta.add("sam")
    need(beta.read("sam", pad) == 404, "sam reads before the restore")
    alpha.stop()
    restore(beta, backup)
    beta.add("sam")
    alpha.start()
    alpha.post("alice", pad, "news")
    until("beta catches up", lambda: beta.texts("bob", pad) == ["first", "news"])
    time.sleep(5)
    texts = beta.read("sam", pad)
    return None if texts == 404 else f"sam reads {texts}, and has the status {status()}"


if __name__ == "__main__":
    main(story)
