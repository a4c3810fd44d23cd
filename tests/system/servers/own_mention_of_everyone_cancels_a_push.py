"""While the link between two domains is down, Bob mentions everyone at the host, and Dan mentions
everyone at the follower, where that is held. The link heals. Dan's inbox shows Bob's mention as
unread, but Dan's browser is never pushed it: it is skipped for the later one, which is Dan's own.

--control has Dan post without a mention.
"""

import time

import links
from pushes import PushService
from rig import CONTROL, Rig, main, need, until, within


def story(rig: Rig) -> str | None:
    a, b = rig.domain("a.test", 1), rig.domain("b.test", 1)
    service = PushService(rig, a)
    rig.federate()
    b.add("bob")
    for name in "cat", "dan":
        a.add(name)
        service.subscribe(name)
    everyone = "[@everyone](mention:everyone)"
    # Sometimes Bob's version reaches the follower well before Dan's, and is pushed.
    for number in range(4):
        service.pushed.clear()
        pad = b.create("bob", f"pad{number}", "cat@a.test", "dan@a.test")
        path = f"/conversations/{pad}"
        until("Dan has it", lambda: a.texts("dan", pad) == ["first"])
        links.cut(rig, b)
        time.sleep(1)
        b.save("bob", "POST", path + "/messages", {"markdown": everyone + " stop all deploys"})
        question = {"markdown": ("" if CONTROL else everyone) + " is anyone there?"}
        need(a.ask("dan", "POST", path + "/messages?wait=0", question, "k")[0] == 202, "not held")
        links.mend(rig, b)
        until("Cat is pushed", lambda: "cat" in service.pushed)
        if not within(20, lambda: "dan" in service.pushed):
            mention = a.ask("dan", "GET", path + "/attention")[1].get("mention")
            need(mention, "Dan has no unread mention")
            return f"Dan got no push of {mention}"
    return None


main(story)
