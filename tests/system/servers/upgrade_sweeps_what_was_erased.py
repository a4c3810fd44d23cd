"""What release 0.6.0 has erased and left behind is still on the disks after the upgrade.

On that release, Ann attaches a file under a name that gives a secret away, attaches it again under
a harmless one, and erases the first message. A chain of backups also brings back a conversation
that was erased whole. In the control she uses the harmless name twice, and nothing is restored."""

from erasing import SECRET, all_say_erased, await_state, erase, move_old_data_away, on_disks
from rig import CONTROL, Rig, main, need, release, within
from upgrades import upgrade


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1, release("0.6.0"))
    rig.federate()
    alpha.add("ann")
    node = alpha.nodes[0]
    pad, gone = alpha.create("ann", "pad"), alpha.create("ann", "gone")
    path = f"/conversations/{pad}"
    alpha.post("ann", gone, f"it is {SECRET}")
    posts = []
    for name in "archive.zip" if CONTROL else f"{SECRET}.zip", "archive.zip":
        file = alpha.save("ann", "POST", f"{path}/files?name={name}", b"the archive")
        posts.append(alpha.save("ann", "POST", f"{path}/messages", {"spans": [file["span"]]}))
    need(erase(alpha, "ann", pad, posts[0]["message"])[0] == 200, "the erasure was refused")
    need(all_say_erased(alpha), "the erasure does not end")

    node.cli("erase", gone, "--yes")
    await_state(alpha, gone, "erasing", "erased")
    node.cli("backup", between := alpha.folder / "between")
    node.cli("scrub")
    node.cli("backup", after := alpha.folder / "after", "--since", between)
    if not CONTROL:
        alpha.stop()
        node.cli("restore", "--keep-tokens", between, after)
        alpha.start()
        move_old_data_away(alpha)
        found = on_disks(alpha)
        need(pad in found and gone in found, f"the release has left only {found!r}")

    upgrade(alpha)
    if not within(300, lambda: alpha.serving().cli("scrub", "--status", check=False)[0] == 0, 2):
        return f"the sweep does not end: {alpha.serving().cli('scrub', '--status', check=False)}"
    if (got := alpha.ask("ann", "GET", f"{path}/files/{file['digest']}")) != (200, b"the archive"):
        return f"the file that stays gets {got}"
    return on_disks(alpha, restart=False) or None


main(story)
