"""A reader can never take over, although the owner and the only editor both show as disabled.

In the control there is no editor.
"""

import access
from rig import CONTROL, Rig, each, main, need, until, within


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    rig.federate()
    each(alpha.add, ("ann", "bob", "cat"))
    pad = alpha.create("ann", "pad", *([] if CONTROL else ["bob@alpha.test"]))
    access.give(alpha, "ann", pad, "cat", "reader")
    for name in "bob", "ann":
        need(alpha.serving().admin("POST", f"/accounts/{name}/disable")[0] == 204, "not disabled")
    path = f"/conversations/{pad}/participants"
    until("it is orphaned", lambda: alpha.save("cat", "GET", path)["orphaned"])

    def take_over() -> tuple[int, object]:
        return alpha.ask("cat", "PUT", path + "/cat@alpha.test", {"role": "owner"})

    if within(12, lambda: take_over()[0] == 200, 1):
        return None
    return f"Cat sees {alpha.save('cat', 'GET', path)}, and gets {take_over()}"


main(story)
