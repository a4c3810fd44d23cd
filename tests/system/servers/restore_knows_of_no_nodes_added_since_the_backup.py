"""With no old data, a restore cannot know of nodes that were added after its backup.

They may have the root, and go on as a second domain. It should want --others-are-off.

Tags: known issue
"""

import shards
from rig import Rig, main


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    alpha.nodes[0].cli("backup", backup := rig.folder / "backup")
    shards.grow(rig, alpha, 5)
    code, said = shards.restore_on_a_new_machine(alpha, backup)
    return None if code else f"it asks nothing: {said!r}"


main(story)
