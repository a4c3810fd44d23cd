"""`GET /people` misses the name of someone whose domain is up, while another host is down.

Ann hosts a conversation with Bob Smith, of beta. Both are also in a later one of gamma, which goes
down. `?q=smith` should find Bob, whose name beta tells in Ann's own conversation.

--control: Ann's own conversation is the later one.
"""

import time

from rig import CONTROL, Rig, main, within


def story(rig: Rig) -> str | None:
    alpha, beta, gamma = (rig.domain(f"{name}.test", 1) for name in ("alpha", "beta", "gamma"))
    rig.federate()
    alpha.add("ann")
    beta.add("u1")
    gamma.add("gus")
    beta.save("u1", "PUT", "/profile", {"name": "Bob Smith"})
    ours = alpha.create("ann", "pad", "u1@beta.test")
    beta.post("u1", ours, "hello")
    theirs = gamma.create("gus", "pad", "ann@alpha.test", "u1@beta.test")
    alpha.post("ann", theirs, "hello")
    if CONTROL:
        alpha.post("ann", ours, "later")
    gamma.stop()
    time.sleep(20)
    pages = []

    def finds() -> bool:
        pages.append(alpha.save("ann", "GET", "/people?q=smith"))
        return bool(pages[-1]["people"])

    if within(45, finds, 0.5):
        return None
    final = sum(not page.get("partial") for page in pages)
    names = alpha.save("ann", "GET", f"/conversations/{ours}/names")
    return f"{len(pages)} searches found nobody, {final} not partial, though /names gives {names}"


main(story)
