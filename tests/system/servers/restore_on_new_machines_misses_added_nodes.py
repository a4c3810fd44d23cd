"""A restore with no old data must not leave added nodes to go on as a second domain.

Nodes 3 to 5 are added, and a backup is taken. The first three are lost with their data, and the
others are out of reach. On a new machine, `restore` must name those and want --others-are-off.

--control: no nodes are added, and it must want nothing.
"""

import shards
from rig import CONTROL, Rig, main


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    if not CONTROL:
        shards.grow(rig, alpha, 6)
    first = alpha.nodes[0]
    first.cli("backup", backup := rig.folder / "backup")
    code, said = shards.restore_on_a_new_machine(alpha, backup)
    if CONTROL:
        return said if code else None
    if not code or "[3, 4, 5]" not in said:
        return f"restore exits {code}: {said!r}"
    first.cli("restore", backup, "--others-are-off")
    return None


main(story)
