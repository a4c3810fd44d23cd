"""After a restore, `accounts doubts` says that a demotion could not be repeated, though it was.

After the backup, an editor is made a contributor, which raises the conversation. The restore leaves
that out, and makes her a reader. "Nobody here may repeat that" means that she still has her old
role, so it must not be listed for her. The control makes her a reader in the first place. """

from rig import CONTROL, Rig, main


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    rig.federate()
    alpha.add("ann")
    alpha.add("eve")
    node = alpha.nodes[0]
    path = f"/conversations/{alpha.create('ann', 'pad', 'eve@alpha.test')}/participants"
    node.cli("backup", backup := alpha.folder / "backup")
    alpha.save("ann", "PUT", f"{path}/eve@alpha.test",
               {"role": "reader" if CONTROL else "contributor"})
    alpha.stop()
    node.cli("restore", backup, "--keep-tokens", "--leave-out", "alpha.test/pad")
    alpha.start()
    roles = {one["address"]: one["role"] for one in alpha.save("ann", "GET", path)["participants"]}
    doubts, role = node.cli("accounts", "doubts")[1], roles["eve@alpha.test"]
    return None if role == "reader" and "nobody here" not in doubts else f"{role}: {doubts}"


main(story)
