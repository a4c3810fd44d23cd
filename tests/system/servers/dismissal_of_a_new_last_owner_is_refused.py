"""Ann makes Bob the only owner of a conversation in which he has never written. He dismisses it
before his server has heard of that, without waiting, as the app does. That is refused with
`last_owner`, though he may leave.

--control reads the conversation first.
"""

import links
from rig import CONTROL, Rig, main


def story(rig: Rig) -> str | None:
    a, b = rig.domain("a.test", 1), rig.domain("b.test", 1)
    links.federate(rig)
    b.add("bob")
    path = "/conversations/" + a.create("ann", "plans", "bob@b.test")
    b.save("bob", "GET", path)
    links.impair(rig, [300])
    a.save("ann", "PUT", f"{path}/participants/bob@b.test", {"role": "owner"})
    last = a.save("ann", "PUT", f"{path}/participants/ann@a.test", {"role": "editor"})
    if CONTROL:
        b.save("bob", "GET", f"{path}?version={last['version']}")
    b.ask("bob", "DELETE", f"{path}/participants/bob@b.test?wait=0", key="dismiss")
    left = b.ask("bob", "DELETE", f"{path}/participants/bob@b.test?wait=10", key="dismiss")
    return None if left[0] == 200 else f"the dismissal got {left}"


main(story)
