"""0.2.0 restores a backup of 0.3.0, says that all is well, and can read no conversation.

An operator goes back after an upgrade, and takes the latest backup instead of the one from before
it. Either `restore` or the nodes must refuse that format. The control takes the earlier backup.
"""

from rig import CONTROL, LATTICE, Node, Rig, each, main, need, release, within


def story(rig: Rig) -> str | None:
    old = release("0.2.0")
    alpha = rig.domain("alpha.test", 3, old)

    def install(launcher: str) -> None:
        alpha.stop()
        for node in alpha.nodes:
            node.launcher = launcher

    rig.federate()
    alpha.add("alice")
    pad = alpha.create("alice", "pad")
    alpha.nodes[0].cli("backup", rig.folder / "before")
    install(LATTICE)
    alpha.start()
    alpha.post("alice", pad, "after the upgrade")
    alpha.nodes[0].cli("backup", rig.folder / "after")
    install(old)
    file = rig.folder / ("before" if CONTROL else "after")
    for node in alpha.nodes:
        code, said = node.cli("restore", file, "--keep-tokens", check=False)
        if code:
            need(not CONTROL, said)
            return None
    each(Node.start, alpha.nodes)
    if not within(60, alpha.serves):
        need(not CONTROL, "the restored domain does not serve")
        return None
    texts, status = alpha.texts("alice", pad), alpha.nodes[0].cli("status", check=False)[0]
    if isinstance(texts, int):
        return f"all three nodes are ready and status exits {status}, but a read answers {texts}"
    return None


if __name__ == "__main__":
    main(story)
