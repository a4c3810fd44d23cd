"""A domain that gets its own user's message only in blank form keeps its file, and says `erased`.

Gamma runs the last release, and Ann leaves it behind. Gil attaches a file, which still reaches the
host. Ann erases that message, and the host does not wait for gamma. Gamma is then upgraded.
In the control it is upgraded before the erasure."""

from erasing import SECRET, all_say_erased, erase, on_disks, reach
from rig import CONTROL, Rig, main, need, release, until
from upgrades import upgrade


def story(rig: Rig) -> str | None:
    alpha, gamma = rig.domain("alpha.test", 1), rig.domain("gamma.test", 1, release("0.5.0"))
    rig.federate()
    alpha.add("ann")
    gamma.add("gil")
    pad = alpha.create("ann", "pad", "gil@gamma.test")
    path = f"/conversations/{pad}"
    until("gil is invited", lambda: gamma.texts("gil", pad) == ["first"])
    file = gamma.save("gil", "POST", f"{path}/files?name=keys.txt", SECRET.encode())
    alpha.save("ann", "PATCH", path, {"attributes": {"rules-wanted": "2 now"}})
    posted = gamma.ask("gil", "POST", f"{path}/messages?wait=1", {"spans": [file["span"]]}, "key")
    need(posted[0] in (201, 202), f"Gil's post: {posted}")
    until("ann has it", lambda: alpha.api("ann", "GET", f"{path}/files/{file['digest']}")[0] == 200)
    if CONTROL:
        upgrade(gamma)
        until("gamma has caught up", lambda: gamma.texts("gil", pad) == ["first", "\ufffc"])

    need(erase(alpha, "ann", pad, posted[1]["message"])[0] == 200, "the erasure was refused")
    need(reach(alpha, alpha="erased"), "the host does not erase")
    if not CONTROL:
        upgrade(gamma)
    need(all_say_erased(alpha, gamma), "the erasure does not end")
    got = gamma.ask("gil", "GET", f"{path}/files/{file['digest']}")
    found = on_disks(gamma, restart=False)
    return f"gamma says erased, Gil downloads {got}, and it has {found}" if found else None


main(story)
