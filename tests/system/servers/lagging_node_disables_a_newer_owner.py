"""A restore disables an owner who was enabled again, and an editor then removes him for good.

Dan's account is newer than beta's backup. It is disabled, and enabled while one node is down.
Beta is restored over the old data of all three nodes. In the control no node is down.
"""

import time

from access import back_up, give, restore
from rig import CONTROL, Rig, main, need, within


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 3)
    rig.federate()
    alpha.add("alice")
    backup = back_up(beta)
    beta.add("dan")
    pad = alpha.create("alice", "pad")
    give(alpha, "alice", pad, "dan@beta.test", "owner")
    give(alpha, "alice", pad, "alice", "editor")
    people = f"/conversations/{pad}/participants"

    def status() -> object:
        listed = alpha.api("alice", "GET", people)[1]["participants"]
        return next(one.get("status") for one in listed if one["address"] == "dan@beta.test")

    beta.serving().cli("accounts", "disable", "dan")
    need(within(30, lambda: status() == "disabled"), "dan is not called disabled")
    if not CONTROL:
        beta.nodes[2].stop()
    beta.serving().cli("accounts", "enable", "dan")
    need(within(30, lambda: status() is None), "dan is not present again")
    restore(beta, backup)
    time.sleep(12)
    stated = status()
    alpha.api("alice", "PUT", f"{people}/alice@alpha.test", {"role": "owner"}, "take")
    code, _ = alpha.api("alice", "DELETE", f"{people}/dan@beta.test", key="remove")
    need(code in (200, 403), f"the removal got {code}")
    return f"dan was called {stated}, and an editor removed him" if code == 200 else None


if __name__ == "__main__":
    main(story)
