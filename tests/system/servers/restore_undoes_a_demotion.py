"""A restore gives back a role, unless the backup alone shows that a change lowered it.

While the follower is away, its user goes from owner to editor in one conversation. In another, a
local user who was invited after the backup, as the follower knows, goes from editor to reader.
Every node's old data shows both. In the control, the follower hears of both before the restore.
"""

from access import back_up, give, restore, roles
from rig import CONTROL, Rig, main, need, within


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 3), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("alice")
    alpha.add("carol")
    beta.add("bob")
    owned = alpha.create("alice", "owned", "bob@beta.test")
    joined = alpha.create("alice", "joined", "bob@beta.test")
    give(alpha, "alice", owned, "bob@beta.test", "owner")
    file = back_up(alpha)

    give(alpha, "alice", joined, "carol", "editor")
    need(within(30, lambda: "carol" in roles(beta, "bob", joined)), "the follower lags")
    if not CONTROL:
        beta.stop()
    give(alpha, "alice", owned, "bob@beta.test", "editor")
    give(alpha, "alice", joined, "carol", "reader")
    if CONTROL:
        need(within(30, lambda: roles(beta, "bob", joined)["carol"] == "reader"), "it lags")
        beta.stop()
    restore(alpha, file)
    beta.start()

    for conversation in [owned, joined]:
        alpha.post("alice", conversation, "the recovery has ended")
    now = roles(alpha, "alice", owned)["bob"], roles(alpha, "alice", joined)["carol"]
    if now != ("editor", "reader"):
        return f"bob was an editor and carol a reader; they are now {now}"
    return None


if __name__ == "__main__":
    main(story)
