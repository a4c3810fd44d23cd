"""`restore --leave-out` brings back an erased message for good, if a hold was placed afterwards.

After the backup Ann erases a password, and the domain says `erased`. Then a hold is placed. The
domain is restored over its old data, which shows the text as dropped, with the conversation left
out. The operator's record has the password again. The control leaves nothing out."""

from access import back_up
from erasing import SECRET, all_say_erased, erase, state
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

    def is_clean() -> bool:
        code, record = node.admin("GET", f"/record?conversation={pad}")
        export = node.admin("GET", f"/export?conversation={pad}")
        return code == 200 and SECRET not in f"{record}{export}"

    need(is_clean(), "the record is wrong already")
    alpha.stop()
    node.cli("restore", backup, "--keep-tokens", *([] if CONTROL else ["--leave-out", pad]))
    alpha.start()
    until("Ann reads it", lambda: isinstance(alpha.texts("ann", pad), list))
    if not within(40, lambda: node.admin("POST", "/scrub") and is_clean(), 2):
        return f"the record has the password, and the erasure is {state(alpha, pad, True)}"
    return None


main(story)
