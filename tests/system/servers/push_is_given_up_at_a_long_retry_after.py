"""A push service answers the first push with 429 and `Retry-After: 300`, and takes every later one.
"A push that fails is repeated for about eight minutes", but this one is given up at its first try.

--control asks for 3 s.
"""

from pushes import PushService
from rig import CONTROL, Rig, main, until, within


def story(rig: Rig) -> str | None:
    a = rig.domain("a.test", 1)
    node = a.nodes[0]
    service = PushService(rig, a)
    tries = service.pushed
    service.wait = lambda: 0 if tries else 3 if CONTROL else 300
    rig.federate()
    a.add("ann")
    a.add("dan")
    service.subscribe("dan")
    pad = a.create("ann", "pad", "dan@a.test")
    a.save("ann", "POST", f"/conversations/{pad}/messages",
           {"markdown": "[@dan](mention:dan@a.test)"})
    until("the first try", lambda: tries)
    if within(10, lambda: "Gave up a notification" in node.log()):
        return f"given up after {len(tries)} try"
    return None


main(story)
