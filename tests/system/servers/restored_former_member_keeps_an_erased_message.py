"""A restored former member has an erased message back for good, if a hold was placed afterwards.

After alpha's backup, Bob removes Ann from beta's conversation and erases a password. Both domains
say `erased`. Then alpha places a hold on Ann, and is restored over its old data, which shows the
text as dropped. Its operator's record has the password again. In the control Ann stays."""

from access import back_up, remove, restore
from erasing import SECRET, all_say_erased, erase, state
from rig import CONTROL, Rig, main, need, until, within


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    node = alpha.nodes[0]
    pad = beta.create("bob", "pad", "ann@alpha.test")
    pasted = beta.post("bob", pad, SECRET)["message"]
    until("Ann has it", lambda: SECRET in str(alpha.texts("ann", pad)))
    backup = back_up(alpha)
    if not CONTROL:
        remove(beta, "bob", pad, "ann@alpha.test")
    need(erase(beta, "bob", pad, pasted)[0] == 200, "the erasure was refused")
    need(all_say_erased(beta, alpha), "the erasure does not end")
    node.cli("holds", "add", "--person", "ann")

    def is_clean() -> bool:
        code, record = node.admin("GET", f"/record?conversation={pad}")
        return code == 200 and SECRET not in str(record)

    need(is_clean(), "the record is wrong already")
    restore(alpha, backup)
    until("alpha knows of the erasure", lambda: state(alpha, pad, True))
    if not within(40, lambda: node.admin("POST", "/scrub") and is_clean(), 2):
        return f"the record has the password, and the erasure is {state(alpha, pad, True)}"
    return None


main(story)
