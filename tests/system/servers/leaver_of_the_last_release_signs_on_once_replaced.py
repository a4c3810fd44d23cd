"""A user whom 0.4.0 deactivated signs on once their record has gone to a newcomer.

Dee is deactivated under 0.4.0. The upgrade is finished, her record is handed on, and sign-on is
set up.

--control: she is deactivated after the upgrade. --linked: sign-on was set up all along, so the
operator unlinks her account first.

Tags: known issue
"""

import sys

from directories import Directory
from rig import CONTROL, LATTICE, Rig, main, need, release
from upgrades import finish, install


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1, release("0.4.0"))
    node = alpha.nodes[0]
    rig.federate()
    users = Directory(alpha)
    linked = "--linked" in sys.argv
    if linked:
        users.set_up_sign_on(rig)
    users.add("dee")
    users.put("dee", active=CONTROL, externalId="dee")
    install(node, LATTICE)
    finish(node)
    if CONTROL:
        users.put("dee", active=False, externalId="dee")
    if linked:
        need(not users.signs_on("dee"), "she signs on at once")
        node.cli("accounts", "unlink", "dee.lee")
    users.put("dee", active=True, externalId="newcomer")
    if not linked:
        users.set_up_sign_on(rig)
    need(users.signs_on("newcomer"), "the newcomer is kept out")
    return "Dee was deactivated, and signs on to a new account" if users.signs_on("dee") else None


main(story)
