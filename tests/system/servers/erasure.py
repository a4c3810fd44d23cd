"""An erased secret stays on some disk, in a later backup, or comes back with a restore.

The last release stores the history. The host is then upgraded and split, one member is under a
hold, and another runs the last release until the end. `find-text` decodes every file.

Tags: long """

from pathlib import Path

from rig import LAST_RELEASE, LATTICE, Domain, Rig, lattice, main, need, release, until, within
from shards import allow_splits, split
from upgrades import restore, upgrade

OLD = release(LAST_RELEASE)
SECRET = "hunter2-Zq9xWvk"


def traces(secret: Path, *places: Path) -> str:
    code, said = lattice("find-text", "--text-file", secret, *places, check=False)
    return "" if code == 0 else said


def on_disks(domain: Domain, secret: Path) -> str:
    domain.stop()
    found = traces(secret, *(node.data for node in domain.nodes))
    domain.start()
    return found


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3, OLD)
    beta, gamma = rig.domain("beta.test", 1), rig.domain("gamma.test", 1, OLD)
    allow_splits(alpha)
    rig.federate()
    for domain, name in (alpha, "ann"), (beta, "bob"), (gamma, "gil"):
        domain.add(name)
    secret, before, whole, after = (alpha.folder / name for name in ("secret", "0", "1", "2"))
    secret.write_text(SECRET)
    pad = alpha.create("ann", "pad", "bob@beta.test", "gil@gamma.test")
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
    need("found" in traces(secret, before) and "found" in on_disks(alpha, secret), "no secret")

    def stands(*states: str) -> bool:
        expected = dict(zip(("alpha.test", "beta.test", "gamma.test"), states))
        return within(240, lambda: [one["domains"] for one in listed()] == [expected], 0.5)

    def listed() -> list[dict[str, object]]:
        code, body = alpha.serving().admin("GET", "/erasures")
        return list(body) if code == 200 else []

    until("the owner is told beforehand", lambda: beta.ask("bob", "GET", f"{path}/erasure")[1].get(
        "domains") == {"alpha.test": "ready", "beta.test": "may_keep", "gamma.test": "unsupported"})
    if beta.ask("bob", "POST", f"{path}/erasure", {"confirm": other})[0] != 400:
        return "another conversation's id confirms it"
    if alpha.serving().cli("erase", pad, check=False)[0] != 1 or listed():
        return "the command needs no confirmation"
    beta.save("bob", "POST", f"{path}/erasure", {"confirm": pad})
    if not stands("erased", "kept", "unsupported"):
        return f"with a hold and an old member: {listed()}"
    alpha.serving().cli("backup", whole)
    alpha.serving().cli("backup", after, "--since", before)
    if found := on_disks(alpha, secret) + traces(secret, whole, after):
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
    if found := on_disks(beta, secret) + on_disks(gamma, secret):
        return f"the members say that they have erased: {found}"

    restore(alpha, before, [LATTICE] * 3)
    if (back := alpha.api("ann", "GET", path))[0] == 200:
        return f"a restore brings back {back}"
    if not stands("erasing", "erased", "erased"):
        return f"beside old data: {listed()}"
    until("the scrub names the old data", lambda: "set-aside" in alpha.serving().cli(
        "scrub", "--status", check=False)[1])
    for node in alpha.nodes:
        for folder in node.data.glob("set-aside-*"):
            folder.rename(alpha.folder / f"{node.port}-{folder.name}")
    if not stands("erased", "erased", "erased") or (found := on_disks(alpha, secret)):
        return f"after the restore: {listed()} {found}"
    texts = alpha.read("ann", other)
    return None if texts == ["first", "the old member goes on"] else f"the other has {texts}"


main(story)
