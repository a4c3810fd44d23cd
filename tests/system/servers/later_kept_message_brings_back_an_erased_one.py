"""A restore brings back an erased message for good, if a hold has since kept another one.

After the backup Ann erases a password, and the domain says `erased`. Then a hold is placed, and she
erases a second message, which is kept. The domain is restored over its old data, which shows the
first as dropped. The operator's record has the password again. The control erases no second one.

Tags: known issue
"""

from access import back_up, restore
from erasing import SECRET, all_say_erased, await_state, erase, state
from rig import CONTROL, Rig, main, need, until, within


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    rig.federate()
    alpha.add("ann")
    node = alpha.nodes[0]
    pad = alpha.create("ann", "pad")
    pasted = alpha.post("ann", pad, SECRET)["message"]
    backup = back_up(alpha)
    need(erase(alpha, "ann", pad, pasted)[0] == 200, "the erasure was refused")
    need(all_say_erased(alpha), "the erasure does not end")
    node.cli("holds", "add", "--conversation", pad)
    second = alpha.post("ann", pad, "the evidence")["message"]
    if not CONTROL:
        need(erase(alpha, "ann", pad, second)[0] == 200, "the erasure was refused")
        await_state(alpha, pad, "kept", of_messages=True)

    def record() -> str:
        code, body = node.admin("GET", f"/export?conversation={pad}")
        return str(body) + str(node.admin("GET", f"/record?conversation={pad}")) * (code == 200)

    need("the evidence" in record() and SECRET not in record(), "the record is wrong already")
    restore(alpha, backup)
    until("Ann reads it", lambda: isinstance(alpha.texts("ann", pad), list))

    def is_right() -> bool:
        node.admin("POST", "/scrub")
        return "the evidence" in (now := record()) and SECRET not in now

    if not within(40, is_right, 2):
        return (f"the record has the password: {SECRET in record()}, and the evidence: "
                f"{'the evidence' in record()}. It is {state(alpha, pad, True)}")
    return None


main(story)
