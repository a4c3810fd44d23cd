"""One entry with a fast clock lets an editor remove an owner whose account a restore lost.

Alice starts a conversation while alpha's clock is an hour fast. The clock is put right. She then
makes Nia of beta its only owner. Beta is restored from a backup that is older than Nia's account.
It must not call her unknown, since Alice could then take over. The control has no wrong clock. It
needs libfaketime.
"""

from access import back_up, give, remove, restore, roles
from preloaded import wrong_clock
from rig import Rig, main, until, within


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("alice")
    beta.add("bob")
    alpha.stop()
    with wrong_clock("+1h"):
        alpha.start()
    pad = alpha.create("alice", "pad", "bob@beta.test")
    alpha.stop()
    alpha.start()
    backup = back_up(beta)
    beta.add("nia")
    give(alpha, "alice", pad, "nia@beta.test", "owner")
    beta.post("nia", pad, "mine")
    give(beta, "nia", pad, "alice@alpha.test", "editor")
    restore(beta, backup)
    until("beta catches up", lambda: beta.texts("bob", pad) == ["first", "mine"])
    path = f"/conversations/{pad}/participants/alice@alpha.test"
    if not within(15, lambda: alpha.api("alice", "PUT", path, {"role": "owner"})[0] == 200):
        return None
    remove(alpha, "alice", pad, "nia@beta.test")
    return f"an editor took over and removed the owner: {roles(alpha, 'alice', pad)}"


if __name__ == "__main__":
    main(story)
