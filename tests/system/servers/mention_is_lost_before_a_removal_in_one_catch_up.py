"""An unread mention marks nothing, if it reached its domain with a removal that was undone.

While beta is down, Ann mentions Bob, removes him and adds him again. In the control beta is up.
"""

import access
from rig import CONTROL, Rig, main, need


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    pad = alpha.create("ann", "pad", "bob@beta.test")
    path = "/conversations/" + pad
    beta.save("bob", "PATCH", path + "/attention", {"muted": True})
    if not CONTROL:
        beta.stop()
    alpha.save("ann", "POST", path + "/messages", {"markdown": "[@bob](mention:bob@beta.test)"})
    if CONTROL:
        beta.save("bob", "GET", path + "?version=2")
    access.remove(alpha, "ann", pad, "bob@beta.test")
    access.give(alpha, "ann", pad, "bob@beta.test", "editor")
    if not CONTROL:
        beta.start()
    beta.save("bob", "GET", path + "?version=4")
    need(beta.read("bob", pad) == ["first", "@bob"], "Bob lacks the text")
    attention = beta.save("bob", "GET", path + "/attention")
    return None if "mention" in attention else f"Bob has no mention: {attention}"


main(story)
