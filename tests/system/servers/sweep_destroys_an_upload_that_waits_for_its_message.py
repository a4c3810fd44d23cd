"""The sweep after `finish-upgrade` destroys a saved upload that no erasure concerns.

On release 0.6.0 Ann erases a message without a file, and the domain says `erased`. This release is
installed. Bob uploads a report, and is told that it is saved. The operator finishes the upgrade.
Bob's message is then saved with a file that no server has. In the control nothing was erased."""

import time

from erasing import all_say_erased, erase
from rig import CONTROL, LATTICE, Rig, main, need, release
from upgrades import finish, install


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1, release("0.6.0"))
    rig.federate()
    alpha.add("ann")
    alpha.add("bob")
    pad = alpha.create("ann", "pad", "bob@alpha.test")
    path = f"/conversations/{pad}"
    pasted = alpha.post("ann", pad, "the password is hunter2")
    if not CONTROL:
        need(erase(alpha, "ann", pad, pasted["message"])[0] == 200, "the erasure was refused")
        need(all_say_erased(alpha), "the erasure does not end")
    install(alpha.nodes[0], LATTICE)

    file = alpha.save("bob", "POST", f"{path}/files?name=report.txt", b"the report")
    finish(alpha.nodes[0])
    time.sleep(3)
    posted = alpha.ask("bob", "POST", f"{path}/messages", {"spans": [file["span"]]})
    got = alpha.ask("bob", "GET", f"{path}/files/{file['digest']}")
    if posted[0] == 201 and got != (200, b"the report"):
        return f"Bob's upload and message were saved, and his file gets {got}"
    return None


main(story)
