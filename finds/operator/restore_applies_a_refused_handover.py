"""A restore applies a handover that was refused, and takes a conversation from its only owner.

After the backup, alice tries to make carol an owner and to leave. Carol has no account, so both are
refused. The operator then adds carol. The nodes lose power, and are restored. Alice must still own
the conversation. In the control, carol is not added.
"""

import signal

from access import back_up, restore, roles
from rig import CONTROL, Rig, each, main, need


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    for name in ["alice", "bob"]:
        alpha.add(name)
    pad = alpha.create("alice", "pad", "bob@alpha.test")
    file = back_up(alpha)
    path = f"/conversations/{pad}/participants/"
    answer = alpha.api("alice", "PUT", path + "carol@alpha.test", {"role": "owner"})
    need("unknown_account" in str(answer), f"the invitation got {answer}")
    answer = alpha.api("alice", "DELETE", path + "alice@alpha.test")
    need("last_owner" in str(answer), f"the departure got {answer}")
    if not CONTROL:
        alpha.add("carol")
    before = roles(alpha, "bob", pad)
    each(lambda node: node.stop(signal.SIGKILL), alpha.nodes)
    restore(alpha, file)

    after = roles(alpha, "bob", pad)
    if after == before:
        return None
    return f"{before} became {after}, and alice gets {alpha.texts('alice', pad)}"


if __name__ == "__main__":
    main(story)
