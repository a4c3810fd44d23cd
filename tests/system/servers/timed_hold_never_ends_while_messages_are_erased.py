"""Under a hold of two days, each later erasure in a conversation keeps all earlier ones anew.

Ann erases a password. A day and a half later she erases another message. After three days the
password's own hold has long ended, and the operator still has it. Where a message is erased at
least once in each period, nothing is ever dropped. In the control there is no second erasure.
It needs libfaketime.

Tags: long, known issue
"""

from erasing import SECRET, states
from preloaded import faketime
from rig import CONTROL, Rig, main, need, steadily, within


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    alpha.serving().cli("holds", "add", "--everything", "--days", 2)
    pad = alpha.create("ann", "pad", "bob@beta.test")
    beta.post("bob", pad, "hello")

    def erase(text: str) -> None:
        body = {"confirm": pad, "messages": [alpha.post("ann", pad, text)["message"]]}
        got = alpha.ask("ann", "POST", f"/conversations/{pad}/erasure/messages", body)
        need(got[0] == 200, f"the erasure: {got}")
        need(within(60, lambda: states(alpha).get("beta") in ("erasing", "erased")), "beta's drop")

    def come_to(hours: int) -> None:
        for domain in rig.domains:
            domain.stop()
        for domain in rig.domains:
            with faketime(FAKETIME=f"+{hours}h"):
                domain.tool("keys", "rotate", "--in-minutes", 0)
                domain.start()
        beta.post("bob", pad, f"after {hours} hours")

    def is_gone() -> bool:
        alpha.serving().admin("POST", "/scrub")
        code, body = steadily(lambda: alpha.serving().admin("GET", f"/record?conversation={pad}"))
        return code == 200 and SECRET not in str(body)

    erase(SECRET)
    come_to(36)
    need(not is_gone(), "the hold keeps nothing")
    if not CONTROL:
        erase("a typo")
    come_to(72)
    if not within(90, is_gone, 2):
        return f"three days after its erasure the operator has the password: {states(alpha)}"
    return None


main(story)
