"""A restore drops a conversation that was erased and kept under a hold, although the hold stays.

Sam is added to a conversation after the backup. There is a hold on him, so when it is erased the
domain keeps it. The domain is restored with its old data in place. The hold and the erasure both
come back, so the backup's part of it must still be kept. The control adds him before the backup."""

from erasing import await_state, state
from rig import CONTROL, LATTICE, Rig, main, within
from upgrades import restore


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    rig.federate()
    alpha.add("ann")
    alpha.add("sam")
    node = alpha.nodes[0]
    pad = alpha.create("ann", "pad", *["sam@alpha.test"] * CONTROL)
    alpha.post("ann", pad, "the evidence")
    node.cli("holds", "add", "--person", "sam")
    node.cli("backup", backup := alpha.folder / "backup")
    alpha.save("ann", "PUT", f"/conversations/{pad}/participants/sam@alpha.test",
               {"role": "editor"})
    alpha.save("ann", "POST", f"/conversations/{pad}/erasure", {"confirm": pad})
    await_state(alpha, pad, "kept")

    restore(alpha, backup, [LATTICE])
    within(10, lambda: state(alpha, pad) in ("erasing", "erased"))
    code, record = node.admin("GET", f"/record?conversation={pad}")
    if "the evidence" in str(record):
        return None
    return f"it is {state(alpha, pad)}, and its record gets {code}"


main(story)
