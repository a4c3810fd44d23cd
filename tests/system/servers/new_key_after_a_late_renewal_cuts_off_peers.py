"""A key that replaces one that took over early is older than it, so peers never seal to it.

Alpha's key has expired, so the one from `keys rotate` is used at once, an hour before its start.
Within that hour the operator follows the steps for a leak. Beta has no revocation list yet, and
docs/trust.md says that it only goes on accepting the old keys.

--control: the first key has not expired.
"""

import time

from preloaded import clock_in
from rig import CONTROL, Rig, main, within


def story(rig: Rig) -> str | None:
    (clock := rig.folder / "clock").write_text("+0")
    with clock_in(clock):
        alpha = rig.domain("alpha.test", 1)
        clock.write_text("+720d" if CONTROL else "+731d")
        beta = rig.domain("beta.test", 1)
        rig.federate()
        alpha.add("ann")
        beta.add("bob")
        alpha.tool("keys", "rotate")
        pad = beta.create("bob", "pad", "ann@alpha.test")
        alpha.post("ann", pad, "renewed")
        alpha.tool("keys", "rotate", "--in-minutes", 0)
        time.sleep(10)
        alpha.tool("keys", "revoke", "--unused")
        time.sleep(7)
    beta.post("bob", pad, "news")
    if within(60, lambda: "news" in str(alpha.texts("ann", pad)), 1):
        return None
    return f"nothing arrives for 60 s: {alpha.nodes[0].status()['problems']}"


main(story)
