"""A successor is refused, since its list names no account. Someone posts in the origin. The same
request under the same key must get the first answer, and is told that it is a different request.

--control leaves out the post.
"""

from rig import CONTROL, Rig, main, need


def story(rig: Rig) -> str | None:
    a = rig.domain("a.test", 1)
    rig.federate()
    a.add("ann")
    old = a.create("ann", "outage")
    path = f"/conversations/{old}/successor"
    body = {"participants": [{"address": "nobody@a.test", "role": "editor"}]}
    first = a.ask("ann", "POST", path, body, "go-on")
    need(first[1].get("error") == "unknown_account", f"the first try got {first}")
    if not CONTROL:
        a.post("ann", old, "more")
    again = a.ask("ann", "POST", path, body, "go-on")
    return None if again == first else f"the repeat of {first} got {again}"


main(story)
