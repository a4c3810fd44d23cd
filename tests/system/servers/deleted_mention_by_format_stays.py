"""A mention that was made by a format and deleted stays unread, beside an older one that was read.

In the control the older one is of someone else.
"""

from rig import CONTROL, Rig, each, main


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    rig.federate()
    each(alpha.add, ("ann", "bob", "cat"))
    path = "/conversations/" + alpha.create("ann", "pad", "bob@alpha.test", "cat@alpha.test")
    text = f"oops [@you](mention:{'cat' if CONTROL else 'bob'}@alpha.test)"
    message = alpha.save("ann", "POST", path + "/messages", {"markdown": text})["message"]
    alpha.save("bob", "PUT", path + "/read", {"version": 2})
    mention = {"position": 0, "format": 4, "attributes": {"mention": "bob@alpha.test"}}
    for version, edit in (2, mention), (3, {"position": 0, "delete": 5}):
        alpha.save("cat", "PATCH", f"{path}/messages/{message}",
                   {"version": version, "edits": [edit]})
    attention = alpha.save("bob", "GET", path + "/attention")
    return f"Bob has a deleted mention: {attention}" if "mention" in attention else None


main(story)
