"""A hook's `<!channel>` is answered with `ok` and alerts nobody, once a group takes part.

The hook has an account of its own, as programs.md advises. The control has no group.

Tags: known issue
"""

from access import give
from rig import CONTROL, Rig, call, each, main, steadily, within
from teams import listed


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    rig.federate()
    each(alpha.add, ("ann", "alerts"))
    pad = alpha.create("ann", "outage", "alerts@alpha.test")
    if not CONTROL:
        give(alpha, "ann", pad, "_all", "reader")
    hook = alpha.save("alerts", "POST", "/tokens",
                      {"label": "Alerts", "access": "hook", "conversation": pad})["hook"]
    answer = steadily(
        lambda: call(alpha.serving().port, "POST", hook, body={"text": "<!channel> disk full"}))
    if within(10, lambda: pad in listed(alpha, "ann", "?mentioned=true")):
        return None
    return f"the hook answers {answer}, and Ann has no mention"


main(story)
