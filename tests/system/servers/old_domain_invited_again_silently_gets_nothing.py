"""Someone of a domain on 0.5.0 is invited after a raise, gets nothing, and is shown as present.

Cat of gamma has written in the conversation. Ann's first lock is refused for gamma's sake, so she
removes Cat, as the guide says, and locks. Later she invites Cy of gamma. That is saved, and Cy has
no status, but he never gets the conversation. In the control gamma has never taken part, and Cy is
stated `outdated`.

Tags: known issue
"""

from access import give, remove
from rig import CONTROL, Rig, each, main, release, within
from teams import listed


def story(rig: Rig) -> str | None:
    alpha, gamma = rig.domain("alpha.test", 1), rig.domain("gamma.test", 1, release("0.5.0"))
    rig.federate()
    alpha.add("ann")
    each(gamma.add, ("cat", "cy"))
    pad = alpha.create("ann", "incident")
    path = f"/conversations/{pad}"
    if not CONTROL:
        give(alpha, "ann", pad, "cat@gamma.test", "editor")
        gamma.post("cat", pad, "Not ours.")
        remove(alpha, "ann", pad, "cat@gamma.test")
    status = alpha.save("ann", "GET", path)["messages"][0]["id"]
    alpha.save("ann", "PATCH", path, {"attributes": {f"!lock.{status}": "1"}})
    code, body = alpha.ask("ann", "PUT", f"{path}/participants/cy@gamma.test", {"role": "editor"},
                           "invitation")
    if code == 422 and body["error"] == "outdated":
        return None

    def cy() -> object:
        people = alpha.save("ann", "GET", f"{path}/participants")["participants"]
        return next(one for one in people if one["address"] == "cy@gamma.test")

    if within(30, lambda: "status" in str(cy()) or gamma.api("cy", "GET", path)[0] == 200, 1):
        return None
    return (f"Ann sees {cy()}, who has the inbox {listed(gamma, 'cy')} "
            f"and reads {gamma.api('cy', 'GET', path)}")


main(story)
