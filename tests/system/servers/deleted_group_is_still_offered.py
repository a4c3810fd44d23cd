"""A group that the directory has deleted is still offered, though it admits nobody.

In the control the operator withdraws it too.

Tags: known issue
"""

from rig import CONTROL, Rig, main, within
from teams import Team


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    rig.federate()
    team = Team(alpha, ["ann", "bob"], ["bob"])
    team.scim("DELETE", team.path, None)
    if CONTROL:
        alpha.serving().cli("groups", "withdraw", "sre")
    if within(10, lambda: team.address not in str(alpha.save("ann", "GET", "/groups"))):
        return None
    return f"Ann is offered {alpha.save('ann', 'GET', '/groups')}"


main(story)
