"""`restore` and `replace-node` end in a stack trace while a sibling of 0.2.0 waits.

Two machines have the new release. The third still runs 0.2.0, and so waits for its siblings.
`restore` must work or say why not. The control upgrades the third too.
"""

from rig import CONTROL, LATTICE, Rig, main, need, release, within


def story(rig: Rig) -> str | None:
    old = release("0.2.0")
    alpha = rig.domain("alpha.test", 3, old)
    rig.federate()
    first, third = alpha.nodes[0], alpha.nodes[2]
    first.cli("backup", rig.folder / "backup")
    alpha.stop()
    for node in alpha.nodes if CONTROL else alpha.nodes[:2]:
        node.launcher = LATTICE
    third.start()
    need(within(60, lambda: "waiting" in third.status().get("state", "")), "node 2 does not wait")
    for words in (["replace-node"], ["restore", str(rig.folder / "backup")]):
        said = first.cli(*words, check=False)[1]
        if "Exception" in said:
            return f"{words[0]} says: {said.splitlines()[0]}"
    return None


if __name__ == "__main__":
    main(story)
