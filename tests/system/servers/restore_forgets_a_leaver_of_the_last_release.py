"""A user whom 0.4.0 made and deactivated after a backup signs on once that has been restored.

Sign-on is set up only after the restore, which has the old data.

--control: she leaves after the upgrade, before it is finished.

Tags: known issue
"""

import access
from directories import Directory
from rig import CONTROL, LATTICE, Rig, main, release
from upgrades import install


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1, release("0.4.0"))
    rig.federate()
    users = Directory(alpha)
    backup = access.back_up(alpha)
    users.add("ann")
    if not CONTROL:
        users.put("ann", active=False, externalId="ann")
    install(alpha.nodes[0], LATTICE)
    if CONTROL:
        users.put("ann", active=False, externalId="ann")
    access.restore(alpha, backup)
    users.set_up_sign_on(rig)
    return "Ann has left, and signs on" if users.signs_on("ann") else None


main(story)
