"""One node of three leads for a moment with a wrong date, and hooks and tokens end for good.

Ann's hook has a week left. One node starts with its clock a month ahead, leads, and is restarted
with the right time. The control has no wrong clock. It needs libfaketime.
"""

import time

from preloaded import wrong_clock
from rig import Rig, call, main, need, steadily, until


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    alpha.add("ann")
    pad, wrong = alpha.create("ann", "pad"), alpha.nodes[2]
    hook = alpha.save("ann", "POST", "/tokens", {
        "label": "alerts", "access": "hook", "conversation": pad,
        "expiresMs": int(time.time() + 7 * 86400) * 1000})["hook"]

    def posts() -> list[int]:
        return [steadily(lambda: call(node.port, "POST", hook, body={"text": "alert"}))[0]
                for node in alpha.nodes]

    need(posts() == [200] * 3, "the hook does not work at first")
    wrong.stop()
    with wrong_clock("+30d"):
        wrong.start()
    until("all serve", alpha.serves)
    alpha.lead_by(wrong)
    time.sleep(3)
    wrong.stop()
    wrong.start()
    until("all serve", alpha.serves)
    got = posts()
    return None if got == [200] * 3 else f"with all clocks right and a week left, it gets {got}"


if __name__ == "__main__":
    main(story)
