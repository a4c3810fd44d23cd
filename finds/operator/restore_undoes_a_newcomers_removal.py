"""A restore gives access back if it cannot repeat what gave the remover the right to remove.

After the backup, someone is removed from each of two conversations. In one, the remover's account
is newer than the backup. In the other, she took over from an owner while he was disabled.
Every node's old data shows both. In the control, the removers had that right at the backup.
"""

from access import back_up, give, reads_new_text, remove, restore
from rig import CONTROL, Rig, main, need, within


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    for name in ["alice", "leaver", "mallory"]:
        alpha.add(name)
    handed = alpha.create("alice", "handed", "mallory@alpha.test")
    taken = alpha.create("leaver", "taken", "alice@alpha.test")
    if CONTROL:
        alpha.add("newcomer")
        give(alpha, "leaver", taken, "alice", "owner")
    file = back_up(alpha)

    alpha.add("newcomer")
    give(alpha, "alice", handed, "newcomer", "editor")
    remove(alpha, "newcomer", handed, "mallory")
    alpha.serving().cli("accounts", "disable", "leaver")
    path = f"/conversations/{taken}/participants/alice@alpha.test"
    need(within(30, lambda: alpha.api("alice", "PUT", path, {"role": "owner"})[0] == 200),
         "alice cannot take over")
    remove(alpha, "alice", taken, "leaver")
    alpha.serving().cli("accounts", "enable", "leaver")
    restore(alpha, file)

    del alpha.tokens["leaver"]
    alpha.add("leaver")
    back = [name for name, conversation in [("mallory", handed), ("leaver", taken)]
            if reads_new_text(alpha, "alice", conversation, name)]
    return f"removed, and reading new text: {back}" if back else None


if __name__ == "__main__":
    main(story)
