"""Bob blocks Ann, who once added his group, and loses a conversation that he writes in.

http-api.md says that conversations that you are in already stay. In the control he is listed.

Tags: known issue
"""

from access import give
from rig import CONTROL, Rig, main, until, within
from teams import Team, listed


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    rig.federate()
    team = Team(alpha, ["ann", "bob"], ["bob"])
    pad = alpha.create("ann", "outage")
    give(alpha, "ann", pad, "bob" if CONTROL else team.address, "editor")
    alpha.post("bob", pad, "I am on it")
    until("it is in his inbox", lambda: pad in listed(alpha, "bob"))
    alpha.save("bob", "PUT", "/blocks/ann@alpha.test")
    if within(10, lambda: pad not in listed(alpha, "bob")):
        return f"his inbox lacks it, and he reads {alpha.read('bob', pad)}"
    return None


main(story)
