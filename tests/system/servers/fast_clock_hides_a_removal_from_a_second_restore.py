"""A second restore undoes a removal, if the clock was ahead for the backup's last edit.

Alpha's clock is an hour ahead for one post, and is put right before the backup. The backup is
restored, Mallory is removed, and it is restored again over intact data. Mallory must stay out.
The control has no wrong clock. It needs libfaketime.
"""

import glob
import os
from unittest.mock import patch

from access import back_up, reads_new_text, remove, restore
from rig import CONTROL, Rig, main, need


def story(rig: Rig) -> str | None:
    library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    need(library, "libfaketime is not installed")
    alpha = rig.domain("alpha.test", 1)
    rig.federate()
    alpha.add("alice")
    alpha.add("mallory")
    pad = alpha.create("alice", "pad", "mallory@alpha.test")
    alpha.stop()
    clock = {"LD_PRELOAD": library[0], "FAKETIME": "+0" if CONTROL else "+1h",
             "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}
    with patch.dict(os.environ, clock):
        alpha.start()
    alpha.post("alice", pad, "ahead")
    alpha.stop()
    alpha.start()
    file = back_up(alpha)
    restore(alpha, file)
    remove(alpha, "alice", pad, "mallory")
    restore(alpha, file)
    if reads_new_text(alpha, "alice", pad, "mallory"):
        return "Mallory, who was removed, reads new text"
    return None


if __name__ == "__main__":
    main(story)
