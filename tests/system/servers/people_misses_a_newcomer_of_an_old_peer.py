"""`GET /people` misses the name of someone who has joined a conversation, and is not `partial`.

Ann shares a conversation with Bob, of beta (0.4.0), and looks for someone once, as she does to
invite anyone. She then adds u2, whose name is Kim Jansen. `GET /people?q=jansen` should go by the
conversation as it was up to 5 s ago. It finds nobody for ten minutes, of which this waits 45 s.

--control: she has not looked for anyone before.
"""

import time

from access import give
from rig import CONTROL, Rig, main, release, until, within


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    beta = rig.domain("beta.test", 1, release("0.4.0"))
    rig.federate()
    alpha.add("ann")
    for user, name in ("u1", "Bob Smith"), ("u2", "Kim Jansen"):
        beta.add(user)
        beta.save(user, "PUT", "/profile", {"name": name})
    pad = alpha.create("ann", "pad", "u1@beta.test")
    beta.post("u1", pad, "hello")

    def finds(text: str) -> bool:
        time.sleep(0.5)
        return bool(alpha.save("ann", "GET", f"/people?q={text}")["people"])

    if not CONTROL:
        until("Bob is found", lambda: finds("smith"))
    give(alpha, "ann", pad, "u2@beta.test", "editor")
    beta.post("u2", pad, "hello too")
    if within(45, lambda: finds("jansen")):
        return None
    pages = {text: alpha.save("ann", "GET", f"/people?q={text}") for text in ("jansen", "u2")}
    return f"45 s after Kim Jansen joined and wrote: {pages}"


main(story)
