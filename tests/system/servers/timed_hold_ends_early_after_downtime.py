"""A hold of two days keeps nothing that is erased after its domain was off for three.

A domain with no partner online has `holds add --everything --days 2`. It is off for three days,
and gets its regular new key. Every clock is right throughout. Ann then erases a conversation and
a message, which must be kept for two days. They are dropped at once. Any such hold ends early by
the time for which the domain was ever off. In the control no days pass. It needs libfaketime.
"""

import time

from erasing import SECRET, states
from preloaded import wrong_clock
from rig import Rig, main, need, steadily


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    alpha.add("ann")
    alpha.serving().cli("holds", "add", "--everything", "--days", 2)
    alpha.stop()
    with wrong_clock("+3d"):  # Not wrong here: it stands for the days that pass.
        alpha.tool("keys", "rotate", "--in-minutes", 0)
        alpha.start()
    whole, partly = alpha.create("ann", "whole"), alpha.create("ann", "partly")
    alpha.post("ann", whole, SECRET)
    message = alpha.post("ann", partly, SECRET)["message"]
    for path, body in ((f"{whole}/erasure", {"confirm": whole}),
                       (f"{partly}/erasure/messages", {"confirm": partly, "messages": [message]})):
        got = alpha.ask("ann", "POST", f"/conversations/{path}", body)
        need(got[0] == 200, f"the erasure: {got}")
    time.sleep(5)
    alpha.serving().cli("scrub")

    def has(pad: str) -> bool:
        path = f"/record?conversation={pad}"
        return SECRET in str(steadily(lambda: alpha.serving().admin("GET", path)))

    if lost := [pad for pad in (whole, partly) if not has(pad)]:
        return (f"seconds after the erasure the operator lacks the text of {lost}: "
                f"{states(alpha, '/erasures')}, {states(alpha)}")
    return None


main(story)
