"""`GET /people` misses a domain's names for ten minutes after it is back, and is not `partial`.

Ann shares a conversation with Bob Smith, of beta, and Kim Jansen, of gamma. She looks for someone
once while gamma is down. It returns, and Kim writes. `?q=jansen` should find her within seconds.

--control: Ann does not look for anyone while gamma is down.
"""

import time

from rig import CONTROL, Rig, main, until, within


def story(rig: Rig) -> str | None:
    alpha, beta, gamma = (rig.domain(f"{name}.test", 1) for name in ("alpha", "beta", "gamma"))
    rig.federate()
    alpha.add("ann")
    for domain, user, name in (beta, "u1", "Bob Smith"), (gamma, "u2", "Kim Jansen"):
        domain.add(user)
        domain.save(user, "PUT", "/profile", {"name": name})
    pad = alpha.create("ann", "pad", "u1@beta.test", "u2@gamma.test")
    beta.post("u1", pad, "hello")
    gamma.post("u2", pad, "hello too")

    def finds(text: str) -> bool:
        time.sleep(0.5)
        return bool(alpha.save("ann", "GET", f"/people?q={text}")["people"])

    gamma.stop()
    time.sleep(20)
    if not CONTROL:
        until("Bob is found", lambda: finds("smith"))
    time.sleep(11)
    gamma.start()
    gamma.post("u2", pad, "back")
    if within(45, lambda: finds("jansen")):
        return None
    pages = [alpha.save("ann", "GET", f"/people?q={text}") for text in ("jansen", "u2")]
    return f"45 s after gamma came back and Kim Jansen wrote: {pages}"


main(story)
