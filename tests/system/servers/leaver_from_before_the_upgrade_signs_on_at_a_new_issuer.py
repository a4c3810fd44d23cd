"""A user who was deactivated under 0.4.0 gets a new account once the issuer has changed.

Ann's record is intact and inactive, and her account is linked. The upgrade is finished, and then
the provider moves to another address. Bea, who was activated again, must still get in.

--control: Ann is deactivated after `finish-upgrade`.
"""

from directories import Directory
from rig import CONTROL, LATTICE, Rig, main, need, release
from upgrades import finish, install


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1, release("0.4.0"))
    node = alpha.nodes[0]
    rig.federate()
    users = Directory(alpha)
    users.set_up_sign_on(rig)
    node.stop()
    later = node.config.read_text()
    node.config.write_text(later.replace('"\nclient_id', '/first"\nclient_id'))
    alpha.start()
    for name in ("ann", "bea"):
        users.add(name)
    for active in (False, True):
        users.put("bea", active=active, externalId="bea")
    if not CONTROL:
        users.put("ann", active=False, externalId="ann")
    install(node, LATTICE)
    finish(node)
    if CONTROL:
        users.put("ann", active=False, externalId="ann")
    node.config.write_text(later)
    install(node, LATTICE)
    need(users.signs_on("bea"), "Bea cannot sign on")
    if users.signs_on("ann"):
        return "Ann has left, and signs on"
    node.cli("accounts", "link", "ann.lee", "ann")
    users.put("ann", active=True, externalId="ann")
    return None if users.signs_on("ann") else "Ann is back, and cannot sign on"


main(story)
