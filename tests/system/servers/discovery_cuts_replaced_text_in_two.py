"""Discovery has a replaced sentence as "B" and "ribe the auditor", so a search misses it.

The control deletes the message instead.

Tags: known issue
"""

from discovering import discover
from rig import CONTROL, Rig, main, need


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    rig.federate()
    alpha.add("ann")
    pad = alpha.create("ann", "pad")
    post = alpha.post("ann", pad, "Bribe the auditor")
    path = f"/conversations/{pad}/messages/{post['message']}"
    if CONTROL:
        alpha.save("ann", "DELETE", f"{path}?version={post['version']}")
    else:
        alpha.save("ann", "PATCH", path, {"version": post["version"], "text": "Thank the auditor"})
    code, said, files = discover(alpha)
    need(code == 0, said)
    events = files[f"{pad}/conversation.json"]["events"]
    return None if "Bribe" in str(events) else f"the events are {events}"


main(story)
