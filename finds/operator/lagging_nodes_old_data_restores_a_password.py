"""After a restore, a lagging node's old data can win over its siblings' newer data.

Accounts get a password, and a node stops. They get another with `--keep-tokens`. After the restore
the second must be in force. In the control, the node stops after both.
"""

from access import back_up, restore, set_password, signs_in
from rig import CONTROL, Rig, main


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    # The first node to log what it found wins, so each takes turns as the one that lags.
    for turn, node in enumerate(alpha.nodes * 3):
        name = f"erin{turn}"
        alpha.add(name)
        file = back_up(alpha, name)
        set_password(alpha, name, "the password from before")
        if not CONTROL:
            node.stop()
        set_password(alpha, name, "the password from after", "--keep-tokens")
        restore(alpha, file)
        if signs_in(alpha, name, "the password from before"):
            return f"the replaced password signs in, in turn {turn}"
    return None


if __name__ == "__main__":
    main(story)
