"""A restore that ends between its last two renames lets one node erase its intact siblings.

The restore of node 0 is killed (by strace) as it is about to move the new `log` in, which is also
what a power cut leaves if it loses that rename. The other two nodes were never restored. All three
then start. The control lets the restore finish: the domain then says that only node 0 was restored,
and serves all that was saved once that node is emptied.
"""

import shutil
import subprocess

from rig import CONTROL, LATTICE, Node, Rig, each, main, need, within


def restore_until_last_rename(node: Node, backup: object) -> None:
    renames = "rename,renameat,renameat2"
    subprocess.run(
        ["strace", "-f", "-o", str(node.config.with_suffix(".strace")), "-e", f"trace={renames}",
         "-P", str(node.data / "restoring" / "log"),
         "-e", f"inject={renames}:error=EIO:signal=KILL",
         LATTICE, "restore", str(backup), "--keep-tokens", "--config", str(node.config)],
        stdout=subprocess.DEVNULL, timeout=120)
    need((node.data / "store").is_dir() and (node.data / "restoring" / "log").is_dir(),
         "the restore was not ended at its last rename")


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    first = alpha.nodes[0]
    rig.federate()
    alpha.add("alice")
    pad = alpha.create("alice", "pad")
    backup = rig.folder / "backup"
    first.cli("backup", backup)
    alpha.post("alice", pad, "saved after the backup")
    alpha.stop()
    if CONTROL:
        first.cli("restore", backup, "--keep-tokens")
    else:
        restore_until_last_rename(first, backup)
    each(Node.start, alpha.nodes)

    def warned() -> bool:
        return not first.running() or any(
            "empty either" in node.status().get("state", "") for node in alpha.nodes)

    within(45, lambda: alpha.serves() or warned())
    print("states:", [node.status().get("state") for node in alpha.nodes])
    if not alpha.serves():
        first.stop()
        shutil.rmtree(first.data)
        first.start()
        need(within(60, alpha.serves), "the domain does not serve with node 0 emptied")
    seen = [alpha.texts("alice", pad, node) for node in alpha.nodes]
    print("nodes serve:", seen, "; lattice status exits", first.cli("status", check=False)[0])
    if any(texts != ["first", "saved after the backup"] for texts in seen):
        return "a saved post is gone from two nodes that were never restored"
    return None


if __name__ == "__main__":
    main(story)
