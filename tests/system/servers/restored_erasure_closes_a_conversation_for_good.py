"""After a restore, a conversation answers 503 on and on, since its erasure cannot be repeated.

A partner runs 0.5.0. After the backup, an owner leaves it behind, and a message is erased. The host
is restored with its old data but without that history, and the operator ends the recovery if it
waits. The conversation must then open again, without the message. In the control the owner removes
the partner instead. """

import time

from erasing import SECRET
from rig import CONTROL, Rig, main, release, until, within


def story(rig: Rig) -> str | None:
    alpha, gamma = rig.domain("alpha.test", 1), rig.domain("gamma.test", 1, release("0.5.0"))
    rig.federate()
    alpha.add("ann")
    gamma.add("gil")
    node, pad = alpha.nodes[0], alpha.create("ann", "pad", "gil@gamma.test")
    path, post = f"/conversations/{pad}", alpha.post("ann", pad, SECRET)
    until("gil is in", lambda: gamma.texts("gil", pad) == ["first", SECRET])
    node.cli("backup", backup := alpha.folder / "backup")
    if CONTROL:
        alpha.save("ann", "DELETE", f"{path}/participants/gil@gamma.test")
    else:
        alpha.save("ann", "PATCH", path, {"attributes": {"rules-wanted": "2 now"}})
    node.cli("erase-messages", "--conversation", pad, "--message", post["message"], "--yes")
    time.sleep(5)

    alpha.stop()
    node.cli("restore", backup, "--keep-tokens", "--leave-out", pad)
    alpha.start()
    if not within(10, lambda: node.cli("status", check=False)[0] == 0):
        node.cli("end-recovery", "--yes")
    if within(75, lambda: alpha.texts("ann", pad) == ["first", ""], 1):
        return None
    wish = alpha.api("ann", "PATCH", path, {"attributes": {"rules-wanted": "2 now"}})
    removal = alpha.api("ann", "DELETE", f"{path}/participants/gil@gamma.test")
    return (f"after 75 s it answers {alpha.api('ann', 'GET', path)}; the owner's raise gets "
            f"{wish[0]}, her removal {removal[0]}")


main(story)
