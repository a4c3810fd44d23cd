"""A host is down. Ann, an owner, removes Eve, which is held. She continues the conversation
on her own domain, with no list of participants. Eve is taken along, and reads what Ann then writes.

--control has Eve leave instead, which is held too, and which a successor does heed.
"""

import access
from rig import CONTROL, Rig, main, need, until


def story(rig: Rig) -> str | None:
    a, b = rig.domain("a.test", 1), rig.domain("b.test", 1)
    rig.federate()
    a.add("ann")
    a.add("eve")
    b.add("bob")
    old = b.create("bob", "deal", "eve@a.test")
    access.give(b, "bob", old, "ann@a.test", "owner")
    until("Ann has it", lambda: a.texts("ann", old) == ["first"])
    b.stop()
    path = f"/conversations/{old}"
    removal = a.ask("eve" if CONTROL else "ann", "DELETE",
                    path + "/participants/eve@a.test?wait=0", key="out")
    need(removal[0] == 202, f"the removal got {removal}")
    new = a.save("ann", "POST", path + "/successor")["conversation"]
    if access.reads_new_text(a, "ann", new, "eve"):
        return f"Eve reads Ann's new text, among {access.roles(a, 'ann', new)}"
    return None


main(story)
