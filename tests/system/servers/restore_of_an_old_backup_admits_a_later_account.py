"""After 0.3.0's backup is restored, an account reads what listed its address before it existed.

As restore_admits_a_later_account_to_a_long_history.py, on an empty disk. The backup's format has no
way to wait for the rest of a history, which comes back over a thin link while Sam keeps asking.
In the control this release takes the backup.
"""

import shutil

import links
from access import back_up, restore
from rig import CONTROL, LATTICE, Rig, main, need, until, within
from upgrades import OLD


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    beta = rig.domain("beta.test", 1, LATTICE if CONTROL else OLD)
    rig.federate()
    alpha.add("alice")
    beta.add("bob")
    backup = back_up(beta)
    beta.stop()
    pad = alpha.create("alice", "pad", "bob@beta.test", "sam@beta.test")
    for _ in range(45):
        alpha.post("alice", pad, links.text(20_000))
    beta.nodes[0].launcher = LATTICE
    beta.start()
    until("Sam is called unknown", lambda: "unknown" in str(
        alpha.api("alice", "GET", f"/conversations/{pad}/participants")))
    alpha.post("alice", pad, "the last")

    links.cut(rig, alpha)
    beta.stop()
    shutil.rmtree(beta.nodes[0].data)
    restore(beta, backup)
    beta.add("sam")
    links.impair(rig, [40], mbit_s=1)
    links.mend(rig, alpha)
    shown: list[object] = []

    def is_back() -> bool:
        for path in "/conversations", f"/conversations/{pad}":
            code, body = beta.api("sam", "GET", path)
            if code == 200 and pad in str(body):
                shown.append(body)
        return "the last" in str(beta.texts("bob", pad))

    need(within(120, is_back) and is_back(), "the history does not come back")
    return f"Sam was shown {shown[0]!s:.300}" if shown else None


main(story)
