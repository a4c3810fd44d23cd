"""A restore with no old data cannot know of a disabling that came after its backup.

Tags: known issue
"""

import shutil

import access
from rig import Rig, main


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    rig.federate()
    alpha.add("dan")
    access.set_password(alpha, "dan", "a long password")
    backup = access.back_up(alpha)
    alpha.serving().cli("accounts", "disable", "dan")
    alpha.stop()
    shutil.rmtree(alpha.nodes[0].data)
    access.restore(alpha, backup)
    return "dan signs in again" if access.signs_in(alpha, "dan", "a long password") else None


main(story)
