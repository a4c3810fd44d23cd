"""A restore never ends beside a partner on 0.5.0 that an owner has left behind.

Gamma runs 0.5.0, is up, and is honest. After the backup, an owner raises one conversation with
`2 now`. The host is restored without old data. Its recovery must end by itself, so that its other
conversations take edits again. The control makes an ordinary change in place of the raise. """

import shutil

from rig import CONTROL, LATTICE, Rig, main, release, until, within
from upgrades import restore


def story(rig: Rig) -> str | None:
    alpha, gamma = rig.domain("alpha.test", 1), rig.domain("gamma.test", 1, release("0.5.0"))
    rig.federate()
    alpha.add("ann")
    gamma.add("gil")
    node = alpha.nodes[0]
    pad, own = alpha.create("ann", "pad", "gil@gamma.test"), alpha.create("ann", "own")
    until("gil is in", lambda: gamma.texts("gil", pad) == ["first"])
    node.cli("backup", backup := alpha.folder / "backup")
    change = {"colour": "red"} if CONTROL else {"rules-wanted": "2 now"}
    alpha.save("ann", "PATCH", f"/conversations/{pad}", {"attributes": change})
    until("gamma has it", lambda: gamma.ask("gil", "GET", f"/conversations/{pad}")[1]["attributes"])

    alpha.stop()
    shutil.rmtree(node.data)
    restore(alpha, backup, [LATTICE])
    if within(75, lambda: alpha.api("ann", "POST", f"/conversations/{own}/messages",
                                    {"text": "hello"}, "key")[0] == 201, 1):
        return None
    said = node.cli("status", check=False)[1].splitlines()
    return "nobody can write after 75 s: " + str([line for line in said if "gamma" in line][:2])


main(story)
