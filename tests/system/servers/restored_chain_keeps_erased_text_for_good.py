"""A chain of backups puts an erased conversation back on disk, where no scrub ever takes it.

A backup of changes is taken after a conversation is erased, while its scrub waits for its turn
(from a minute to a day). The next is taken once the domain says `erased`, and has none of the
text. The domain is restored from the chain. It says `erased`, so after `lattice scrub` the text
must be on no disk and in no later backup. The control scrubs before both backups of changes. """

from erasing import SECRET, await_state, move_old_data_away, on_disks, traces
from rig import CONTROL, Rig, main, need


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    rig.federate()
    alpha.add("ann")
    node = alpha.nodes[0]
    sunday, monday, tuesday, later = (alpha.folder / name for name in "0123")
    other, pad = alpha.create("ann", "other"), alpha.create("ann", "pad")
    alpha.post("ann", pad, f"it is {SECRET}")
    node.cli("backup", sunday)
    node.cli("erase", other, "--yes")  # After its scrub, the next must wait.
    await_state(alpha, other, "erased")

    node.cli("erase", pad, "--yes")
    await_state(alpha, pad, "erasing", "erased")
    if CONTROL:
        node.cli("scrub")
    node.cli("backup", monday, "--since", sunday)
    node.cli("scrub")
    await_state(alpha, pad, "erased")
    node.cli("backup", tuesday, "--since", monday)
    need(not traces(alpha, tuesday) + on_disks(alpha, restart=False), "it was never erased")

    node.cli("restore", sunday, monday, tuesday)
    alpha.start()
    move_old_data_away(alpha)
    said = node.cli("scrub")[1].splitlines()[-1]
    await_state(alpha, pad, "erased")
    node.cli("backup", later)
    found = traces(alpha, later) + "\n" + on_disks(alpha, restart=False)
    return found.strip() and f"it says 'erased' and {said!r}, but:\n{found}"


main(story)
