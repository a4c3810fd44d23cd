"""Users who were deactivated, not deleted, before sign-on was set up sign on to new accounts.

Before `finish-upgrade`, Bea is deactivated by a PUT without her externalId, Eve once she has lost
hers, and Ann is made and deactivated after a backup. That is later restored, with the old data in
place. Dee is then deactivated, and her record is handed to a newcomer. So is Gus's, who comes back
as another user. He gets in, as do a newcomer and Fay, who was activated again without her id.

--control: all leave after `finish-upgrade`, and no record is handed on.
"""

import access
import shards
from directories import Directory
from rig import CONTROL, LATTICE, Rig, main, release
from upgrades import finish, install


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1, release("0.4.0"))
    node = alpha.nodes[0]
    rig.federate()
    users = Directory(alpha)
    for name in ("bea", "dee", "eve", "fay", "gus"):
        users.add(name)
    install(node, LATTICE)
    shards.split(alpha, 0)
    if CONTROL:
        finish(node)
    users.put("bea", active=False)
    for active in (True, False):
        users.put("eve", active=active)
        users.put("fay", active=not active)
    backup = access.back_up(alpha)
    users.add("ann")
    users.put("ann", active=False, externalId="ann")
    if not CONTROL:
        finish(node)
    access.restore(alpha, backup)
    for name in ("dee", "gus"):
        users.put(name, active=False, externalId=name)
        if not CONTROL:
            users.put(name, active=True, externalId=f"after{name}")
    users.add("back", "gus")
    users.set_up_sign_on(rig)
    due = ["afterdee", "fay", "gus"]
    let_in = [name for name in ["ann", "bea", "dee", "eve", *due] if users.signs_on(name)]
    return None if let_in == due else f"{let_in} sign on, and {due} should"


main(story)
