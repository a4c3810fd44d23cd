"""A restored host shows an erased message again, although another domain lists the erasure.

After the backup, beta's only person is removed, and a message is erased. Both domains say
`erased`. The host loses its disks and is restored. "A restore brings back nothing that old data
or another member shows to be erased", and beta is up and shows it. In the control beta stays a
participant."""

import shutil

from erasing import SECRET, reach, state
from rig import CONTROL, Rig, main, need, until, within


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    node, pad = alpha.nodes[0], alpha.create("ann", "pad", "bob@beta.test")
    post = alpha.post("ann", pad, SECRET)
    until("beta has it", lambda: beta.texts("bob", pad) == ["first", SECRET])
    node.cli("backup", backup := alpha.folder / "backup")
    if not CONTROL:
        alpha.save("ann", "DELETE", f"/conversations/{pad}/participants/bob@beta.test")
    node.cli("erase-messages", "--conversation", pad, "--message", post["message"], "--yes")
    need(reach(alpha, alpha="erased", beta="erased"), "it is not erased")

    alpha.stop()
    shutil.rmtree(node.data)
    node.cli("restore", backup, "--keep-tokens")
    alpha.start()
    until("the recovery has ended", lambda: node.cli("status", check=False)[0] == 0)
    if within(30, lambda: alpha.texts("ann", pad) == ["first", ""], 1):
        return None
    return f"Ann reads {alpha.texts('ann', pad)}; beta lists it as {state(beta, pad, True)!r}"


main(story)
