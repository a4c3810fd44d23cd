"""A restore gives a removed owner her place back if the other owner was disabled in the backup.

Alice and carol own a conversation, and carol's account is disabled when the backup is taken. She is
enabled again, and removes alice. After a restore, with all old data intact, alice must stay out.
In the control, carol is enabled before the backup.
"""

from access import back_up, give, reads_new_text, remove, restore, roles
from rig import CONTROL, Rig, main, need, within


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    for name in ["alice", "bob", "carol"]:
        alpha.add(name)
    pad = alpha.create("alice", "pad", "bob@alpha.test")
    give(alpha, "alice", pad, "carol", "owner")

    def switch(command: str) -> None:
        alpha.serving().cli("accounts", command, "carol")
        path = f"/conversations/{pad}/participants"
        need(within(20, lambda: ("disabled" in str(alpha.api("bob", "GET", path)[1]))
                    == (command == "disable")), "carol's standing did not change")

    switch("disable")
    if CONTROL:
        switch("enable")
    file = back_up(alpha)
    if not CONTROL:
        switch("enable")
    del alpha.tokens["carol"]
    alpha.add("carol")
    remove(alpha, "carol", pad, "alice")
    print("before the restore:", roles(alpha, "bob", pad))
    restore(alpha, file)

    stays = not within(10, lambda: "alice" not in roles(alpha, "bob", pad))
    print("after it:", roles(alpha, "bob", pad), alpha.serving().cli("status", check=False))
    reads = stays and reads_new_text(alpha, "bob", pad, "alice")
    return "an owner who was removed is an owner again, and reads new text" if reads else None


if __name__ == "__main__":
    main(story)
