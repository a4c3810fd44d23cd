"""A domain that has left is shown as having erased a message that it still has.

Beta is restored from before the erasure, without its old data. Gamma runs 0.5.0, and
is cut off from before its removal until the history is blank. It then upgrades, goes back by a
backup, and upgrades again.

Tags: long """

import shutil
import time

import links
from erasing import SECRET, kinds, on_disks, reach, states, verified
from rig import LATTICE, Domain, Rig, main, need, release, until
from upgrades import upgrade

OLD = release("0.5.0")


def restore_on_a_new_disk(domain: Domain, launcher: str, *backups: object) -> None:
    domain.stop()
    node = domain.nodes[0]
    shutil.rmtree(node.data)
    node.launcher = launcher
    node.cli("restore", *backups, "--keep-tokens")
    need(kinds(on_disks(domain)), "the backup has no secret")


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    gamma = rig.domain("gamma.test", 1, OLD)
    rig.federate()
    for domain, name in (alpha, "ann"), (beta, "bob"), (gamma, "gil"):
        domain.add(name)
    whole, changes, old = (rig.folder / name for name in "012")
    pad = alpha.create("ann", "pad", "bob@beta.test", "gil@gamma.test")
    path = f"/conversations/{pad}"
    beta.post("bob", pad, "before")
    beta.serving().cli("backup", whole)
    secret = alpha.post("ann", pad, SECRET)["message"]
    until("all have it", lambda: all(SECRET in str(texts) for texts in (
        beta.texts("bob", pad), gamma.texts("gil", pad))))
    links.cut(rig, gamma)
    gamma.serving().cli("backup", old)
    alpha.post("ann", pad, "gamma lacks this")
    for leaver in "gil@gamma.test", "bob@beta.test":
        alpha.save("ann", "DELETE", f"{path}/participants/{leaver}")
    until("Bob has left", lambda: beta.texts("bob", pad) in (403, 404))
    beta.serving().cli("backup", changes, "--since", whole)
    alpha.save("ann", "POST", f"{path}/erasure/messages", {"confirm": pad, "messages": [secret]})
    if not reach(alpha, alpha="erased", beta="erased", gamma="unsupported"):
        return f"at first: {states(alpha)}"

    def wrong(domain: Domain) -> str:
        time.sleep(15)  # Until it has reached its host, that has only its earlier receipt.
        if not reach(alpha, **{domain.name.removesuffix(".test"): "erased"}):
            return str(states(alpha))
        if stopped := domain.serving().status()["stopped"]:
            return str(stopped)
        said = verified(domain, pad)
        return on_disks(domain) if "is intact" in said else said

    restore_on_a_new_disk(beta, LATTICE, whole, changes)
    if said := wrong(beta):
        return f"after a restore: {said}"
    links.mend(rig, gamma)
    for turn in "first", "second":
        if turn == "second":
            restore_on_a_new_disk(gamma, OLD, old)
        time.sleep(15)  # It is sent the blank history.
        if not reach(alpha, gamma="unsupported"):
            return f"before its {turn} upgrade: {states(alpha)}"
        upgrade(gamma)
        if said := wrong(gamma):
            return f"after its {turn} upgrade: {said}"
    return None


main(story)
