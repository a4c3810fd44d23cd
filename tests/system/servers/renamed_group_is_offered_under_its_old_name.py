"""A group that the directory has renamed is offered under its old name.

In the control the operator publishes it again.

Tags: known issue
"""

from rig import CONTROL, Rig, main, need, within
from teams import Team


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    rig.federate()
    team = Team(alpha, ["ann", "bob"], ["bob"])

    def offered() -> str:
        return str(alpha.save("ann", "GET", "/groups")).lower()

    need("site reliability" in offered(), f"the group is not offered: {offered()}")
    team.scim("PUT", team.path, {"displayName": "Visitors", "members": []})
    if CONTROL:
        alpha.serving().cli("groups", "publish", "sre", "--directory-group", "Visitors")
    if within(10, lambda: "site reliability" not in offered()):
        return None
    return f"Ann is offered {offered()}"


main(story)
