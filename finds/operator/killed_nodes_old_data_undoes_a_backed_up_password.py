"""A restore takes what a killed node had stored before the backup for a later change.

An account gets another password with `--keep-tokens`, and a backup is taken. The nodes are killed
a moment later. After the restore, the backup's password must be in force. The control waits 30 s
before the kill.
"""

import signal
import time

from access import back_up, restore, set_password, signs_in
from rig import CONTROL, Rig, each, main


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    alpha.add("erin")
    set_password(alpha, "erin", "the password from before")
    alpha.stop()
    alpha.start()
    each(lambda node: node.cli("backup", node.config.with_suffix(".backup")), alpha.nodes)
    set_password(alpha, "erin", "the password from after", "--keep-tokens")
    file = back_up(alpha)
    alpha.add("ann")
    time.sleep(30 if CONTROL else 0)
    each(lambda node: node.stop(signal.SIGKILL), alpha.nodes)
    restore(alpha, file)
    if signs_in(alpha, "erin", "the password from before"):
        return "a password that was replaced before the backup signs in"
    return None


if __name__ == "__main__":
    main(story)
