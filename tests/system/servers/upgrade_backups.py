"""A backup from the middle of an upgrade is restored by either release, and nothing is lost.

One node of each release takes one. Then Alice posts, which the peer holds, and removes Mallory.
Each release restores the other's backup. Nodes that were restored by unlike releases serve nobody,
and say why. A restore by this release finishes the upgrade: the last one must then refuse a newer
backup, and go back by an older one.

Tags: quick, long
"""

from access import remove
from rig import LAST_RELEASE, LATTICE, NEWEST_FORMAT, Rig, each, main, need, release, until
from upgrades import install, old_federation, restore

OLD = release(LAST_RELEASE)


def story(rig: Rig) -> str | None:
    alpha, beta = old_federation(rig, OLD)
    each(alpha.add, ("alice", "mallory", "oscar"))
    beta.add("bob")
    pad = alpha.create("alice", "pad", "bob@beta.test", "mallory@alpha.test", "oscar@alpha.test")
    posts, removed = ["first"], ["mallory"]

    def post(text: str) -> None:
        beta.post("bob", pad, text)
        posts.append(text)

    def fault_after(step: str) -> str | None:
        alpha.post("alice", pad, step)
        posts.append(step)
        for node in alpha.nodes:
            if (texts := alpha.read("alice", pad, node)) != posts:
                return f"after {step}, Alice reads {texts}"
            if readers := [name for name in removed if alpha.read(name, pad, node) != 404]:
                return f"after {step}, {readers} can read again"
        until("the peer follows", lambda: beta.texts("bob", pad) == posts)
        return None

    install(alpha.nodes[0], LATTICE)
    post("midway")
    by_new, by_old, finished = (rig.folder / name for name in ("by-new", "by-old", "finished"))
    alpha.nodes[0].cli("backup", by_new)
    alpha.nodes[1].cli("backup", by_old)
    remove(alpha, "alice", pad, "mallory")
    post("after the backups")
    restore(alpha, by_new, [OLD] * 3)
    if fault := fault_after("a restore by the last release"):
        return fault

    alpha.stop()
    for node, launcher in zip(alpha.nodes, [OLD, LATTICE, LATTICE]):
        node.launcher = launcher
        node.cli("restore", by_new, "--keep-tokens")
    each(lambda node: node.start(), alpha.nodes)
    until(
        "all say that they differ",
        lambda: all("different restores" in node.status().get("state", "") for node in alpha.nodes),
    )

    said = restore(alpha, by_old, [LATTICE] * 3)
    need("finishes the upgrade" in said, f"this release says: {said}")
    if fault := fault_after("a restore by this release"):
        return fault

    alpha.nodes[0].cli("backup", finished)
    remove(alpha, "alice", pad, "oscar")
    removed.append("oscar")
    post("after the upgrade")
    alpha.stop()
    node = alpha.nodes[0]
    files, node.launcher = sorted(node.data.iterdir()), OLD
    code, said = node.cli("restore", finished, check=False)
    need(code and NEWEST_FORMAT in said, f"of a newer backup, the last release says: {said}")
    need(sorted(node.data.iterdir()) == files, "a refused restore moved the data")
    print(restore(alpha, by_new, [OLD] * 3))
    return fault_after("going back by a backup")


main(story)
