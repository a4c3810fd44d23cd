"""A write whose key is also used in another stopped copy never gets its receipt.

Three conversations are stopped at Beta, which has removed Gamma's root. While the host restarts,
Bob posts a farewell in each under one Idempotency-Key, which names a write only within its
conversation. The host saves them. He then leaves each. The host should save the departures.

--control: each conversation has its own key.
--live: the host stays up, and the three posts are made together.
"""

import sys
import time

from rig import CONTROL, Rig, each, main, need, until, within


def story(rig: Rig) -> str | None:
    alpha, beta, gamma = (rig.domain(f"{name}.test", 1) for name in ("alpha", "beta", "gamma"))
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    gamma.add("gus")
    pads = [alpha.create("ann", f"pad{n}", "bob@beta.test", "gus@gamma.test") for n in range(3)]
    each(lambda pad: beta.save("bob", "GET", f"/conversations/{pad}"), pads)
    beta.tool("trust", "remove", gamma.name)
    time.sleep(8)
    for pad in pads:
        gamma.post("gus", pad, "hello")
        until("it is stopped", lambda: beta.save(
            "bob", "GET", f"/conversations/{pad}")["copy"]["state"] == "stopped")
    gamma.stop()

    def write(pad: str, method: str, end: str, body: object, key: str) -> None:
        said = beta.ask("bob", method, f"/conversations/{pad}{end}?wait=0", body, key)
        need(said[0] == 202, str(said))

    if "--live" not in sys.argv:
        alpha.stop()
    each(lambda pad: write(pad, "POST", "/messages", {"text": "BYE"},
                           "farewell" + (pad[-1] if CONTROL else "")), pads)
    if "--live" not in sys.argv:
        alpha.start()
    until("the posts are saved", lambda: all("BYE" in str(alpha.read("ann", it)) for it in pads))
    for pad in pads:
        write(pad, "DELETE", "/participants/bob@beta.test", None, "leave" + pad[-1])

    def stays() -> list[str]:
        return [pad for pad in pads if "bob@" in str(
            alpha.save("ann", "GET", f"/conversations/{pad}")["participants"])]

    return None if within(60, lambda: not stays(), 1) else f"a minute later Bob is in {stays()}"


main(story)
