"""An erased secret stays on some disk, in a later backup, or comes back with a restore.

Release 0.5.0 stores the history. The host is then upgraded and split, one member is under a
hold, and another runs 0.5.0 until the end. `find-text` decodes every file.

Tags: long """

from erasing import SECRET, kinds, move_old_data_away, on_disks, reach, states, traces
from rig import LATTICE, Rig, main, release, until
from shards import allow_splits, split
from upgrades import restore, upgrade

OLD = release("0.5.0")


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3, OLD)
    beta, gamma = rig.domain("beta.test", 1), rig.domain("gamma.test", 1, OLD)
    allow_splits(alpha)
    rig.federate()
    for domain, name in (alpha, "ann"), (beta, "bob"), (gamma, "gil"):
        domain.add(name)
    before, whole, after = (alpha.folder / name for name in "012")
    people = [{"address": one, "role": "editor"} for one in ("bob@beta.test", "gil@gamma.test")]
    pad, creation = "alpha.test/pad", {"name": "pad", "text": SECRET, "participants": people}
    alpha.ask("ann", "POST", "/conversations", creation, "creation")
    other = alpha.create("ann", "other", "bob@beta.test", "gil@gamma.test")
    path = f"/conversations/{pad}"
    beta.post("bob", pad, f"the password is {SECRET}")
    alpha.save("ann", "POST", f"{path}/files?name=keys.txt", SECRET.encode())
    alpha.save("ann", "PUT", f"{path}/participants/bob@beta.test", {"role": "owner"})
    until("bob is an owner, at an old host", lambda: beta.api(
        "bob", "POST", f"{path}/erasure", {"confirm": pad})[1].get("error") == "outdated")
    upgrade(alpha)
    split(alpha, 0)
    split(alpha, 1)
    beta.serving().cli("holds", "add", "--person", "bob", "--note", "case 7")
    alpha.serving().cli("backup", before)
    until("it is indexed", lambda: pad in str(alpha.ask("ann", "GET", "/conversations?q=hunter2")))
    if not {"BLOCK", "FILE_CHUNK"} <= kinds(found := traces(alpha, before)) or not {
            "BLOCK", "FILE_CHUNK", "log", "index"} <= kinds(found := on_disks(alpha)):
        return f"before the erasure, the tool finds only {found}"

    def stands(*expected: str) -> bool:
        return reach(alpha, "/erasures", **dict(zip(("alpha", "beta", "gamma"), expected)))

    def listed() -> dict[str, str]:
        return states(alpha, "/erasures")

    until("the owner is told beforehand", lambda: beta.ask("bob", "GET", f"{path}/erasure")[1].get(
        "domains") == {"alpha.test": "ready", "beta.test": "may_keep", "gamma.test": "unsupported"})
    if beta.ask("bob", "POST", f"{path}/erasure", {"confirm": other})[0] != 400:
        return "another conversation's id confirms it"
    if alpha.serving().cli("erase", pad, check=False)[0] != 1 or listed():
        return "the command needs no confirmation"
    beta.save("bob", "POST", f"{path}/erasure", {"confirm": pad})
    if not stands("erased", "kept", "unsupported"):
        return f"with a hold and an old member: {listed()}"
    if (again := alpha.ask("ann", "POST", "/conversations", creation, "creation"))[0] < 400:
        return f"the repeated creation gets {again}"
    alpha.serving().cli("backup", whole)
    alpha.serving().cli("backup", after, "--since", before)
    if found := on_disks(alpha) + traces(alpha, whole, after):
        return f"the host says that it has erased: {found}"
    if (got := [alpha.read("ann", pad), beta.read("bob", pad)]) != [404, 404]:
        return f"its people get {got}"
    kept = beta.serving().admin("GET", f"/record?conversation={pad}")
    if SECRET not in str(kept):
        return f"the operator who holds it gets {kept}"
    gamma.post("gil", other, "the old member goes on")

    beta.serving().cli("holds", "release", "--person", "bob")
    upgrade(gamma)
    if not stands("erased", "erased", "erased"):
        return f"after the release and the upgrade: {listed()}"
    if found := on_disks(beta) + on_disks(gamma):
        return f"the members say that they have erased: {found}"

    restore(alpha, before, [LATTICE] * 3)
    if (back := alpha.api("ann", "GET", path))[0] == 200:
        return f"a restore brings back {back}"
    if not stands("erasing", "erased", "erased"):
        return f"beside old data: {listed()}"
    until("the scrub names the old data", lambda: "set-aside" in alpha.serving().cli(
        "scrub", "--status", check=False)[1])
    move_old_data_away(alpha)
    if not stands("erased", "erased", "erased") or (found := on_disks(alpha)):
        return f"after the restore: {listed()} {found}"
    texts = alpha.read("ann", other)
    return None if texts == ["first", "the old member goes on"] else f"the other has {texts}"


main(story)
