"""A last owner's dismissal hands the conversation to an account that shows as disabled.

Cat, an editor, is disabled. Dan, another, is not. Bob dismisses his invitation as the only owner.
In the control Cat is disabled before she is invited.
"""

import access
from rig import CONTROL, Rig, each, main, need, until


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    rig.federate()
    each(alpha.add, ("ann", "bob", "cat", "dan"))

    def disable() -> None:
        need(alpha.serving().admin("POST", "/accounts/cat/disable")[0] == 204, "not disabled")

    if CONTROL:
        disable()
    pad = alpha.create("ann", "pad", "cat@alpha.test", "dan@alpha.test")
    disable()
    if CONTROL:
        until("it is stated",
              lambda: alpha.save("dan", "GET", f"/conversations/{pad}")["version"] > 1)
    access.give(alpha, "ann", pad, "bob", "owner")
    access.remove(alpha, "ann", pad, "ann")
    print(alpha.save("dan", "GET", f"/conversations/{pad}/participants"))
    access.remove(alpha, "bob", pad, "bob")
    roles = access.roles(alpha, "dan", pad)
    return None if roles["dan"] == "owner" else f"Cat is disabled, and the roles are {roles}"


main(story)
