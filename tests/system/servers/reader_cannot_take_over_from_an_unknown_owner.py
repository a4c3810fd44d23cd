"""A reader can never take over if the only editor is disabled, and the owner turns out unknown.

Ann hands her conversation to a mistyped address of another domain, and leaves. That domain, which
was away, then says that it has no such account.

--control: that address is a disabled account.
"""

import access
from rig import CONTROL, Rig, each, main, need, until, within


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    each(alpha.add, ("ann", "bob", "cat"))
    beta.add("dan")
    need(beta.serving().admin("POST", "/accounts/dan/disable")[0] == 204, "not disabled")
    pad = alpha.create("ann", "pad", "bob@alpha.test")
    access.give(alpha, "ann", pad, "cat", "reader")
    need(alpha.serving().admin("POST", "/accounts/bob/disable")[0] == 204, "not disabled")
    beta.stop()
    access.give(alpha, "ann", pad, "dan@beta.test" if CONTROL else "dna@beta.test", "owner")
    access.remove(alpha, "ann", pad, "ann")
    beta.start()
    path = f"/conversations/{pad}/participants"
    until("it is orphaned", lambda: alpha.save("cat", "GET", path)["orphaned"])

    def take_over() -> tuple[int, object]:
        return alpha.ask("cat", "PUT", path + "/cat@alpha.test", {"role": "owner"})

    if within(15, lambda: take_over()[0] == 200, 1):
        return None
    return f"Cat sees {alpha.save('cat', 'GET', path)}, and gets {take_over()}"


main(story)
