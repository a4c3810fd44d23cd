"""Removing a reader lets him write, since everyone of his domain may. The control keeps him.

Tags: known issue
"""

from access import give, remove
from rig import CONTROL, Rig, each, main


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    rig.federate()
    each(alpha.add, ("ann", "bob"))
    pad = alpha.create("ann", "pad")
    give(alpha, "ann", pad, "_all", "editor")
    give(alpha, "ann", pad, "bob", "reader")
    if not CONTROL:
        remove(alpha, "ann", pad, "bob")
    code, _ = alpha.ask("bob", "POST", f"/conversations/{pad}/messages", {"text": "mine"}, "key")
    return "the removed reader's post is saved" if code == 201 else None


main(story)
