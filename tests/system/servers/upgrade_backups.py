"""A backup from the middle of an upgrade is restored by either release, and nothing is lost.

One node of each release takes one. Then Alice posts, which the peer holds, and removes Mallory.
Each release restores the other's backup, and then both restore one together. At last the upgrade is
finished: the last release must refuse a newer backup, and go back by an older one.

Tags: quick, long
"""

from access import remove
from rig import LATTICE, Rig, each, main, need, until
from upgrades import OLD, finish, install, old_federation, restore


def story(rig: Rig) -> str | None:
    alpha, beta = old_federation(rig)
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
            if (texts := alpha.texts("alice", pad, node)) != posts:
                return f"after {step}, Alice reads {texts}"
            if readers := [name for name in removed if alpha.texts(name, pad, node) != 404]:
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
    for step, file, launchers in (
        ("a restore by the last release", by_new, [OLD] * 3),
        ("a restore by both releases", by_new, [OLD, LATTICE, LATTICE]),
        ("a restore by this release", by_old, [LATTICE] * 3),
    ):
        restore(alpha, file, launchers)
        if fault := fault_after(step):
            return fault

    finish(alpha.nodes[0])
    alpha.nodes[0].cli("backup", finished)
    remove(alpha, "alice", pad, "oscar")
    removed.append("oscar")
    post("after the upgrade")
    alpha.stop()
    node = alpha.nodes[0]
    files, node.launcher = sorted(node.data.iterdir()), OLD
    code, said = node.cli("restore", finished, check=False)
    need(code and "format 4" in said, f"of a newer backup, the last release says: {said}")
    need(sorted(node.data.iterdir()) == files, "a refused restore moved the data")
    print(restore(alpha, by_new, [OLD] * 3))
    return fault_after("going back by a backup")


main(story)
