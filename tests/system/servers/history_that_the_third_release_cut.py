"""A history that 0.3.0 cut inside a block must verify after an upgrade.

Bob types, and gamma misses his last keys, which a recovery then gives up. At the next restore the
host takes them from beta first, and then cuts them off with the signature of those that it keeps.
A follower must give it back once the upgrade is finished, and another restore must do no harm.
In the control this release makes the cut.
"""

from access import back_up, restore
from links import cut, mend
from rig import CONTROL, LATTICE, Domain, Rig, main, release, until, within
from sockets import Socket, Writer


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1, LATTICE if CONTROL else release("0.3.0"))
    beta, gamma = rig.domain("beta.test", 1), rig.domain("gamma.test", 1)
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    gamma.add("cat")
    pad = alpha.create("ann", "pad", "bob@beta.test", "cat@gamma.test")
    backup, host = back_up(alpha), alpha.nodes[0]

    def reaches(domain: Domain, version: int) -> None:
        until(f"{domain.name} has version {version}",
              lambda: domain.serving().admin("POST", "/heads", [pad])[1][0]["version"] == version)

    def recover(first: Domain, second: Domain, version: int) -> None:
        cut(rig, second)
        restore(alpha, backup)
        mend(rig, first)
        reaches(alpha, version)

    def take_the_abandoned_branch_first() -> None:
        recover(beta, gamma, 7)
        back_up(alpha, f"stored-{len(host.log())}")  # All of Bob's keys are then in one block.
        mend(rig, gamma)
        reaches(alpha, 5)

    def verify() -> tuple[int, str]:
        file = alpha.folder / "history"
        file.unlink(missing_ok=True)
        host.cli("export", pad, file)
        return alpha.tool("verify", file, check=False)

    reaches(beta, 1)
    back_up(beta)  # Bob's typing then begins a block.
    socket, writer = Socket(beta.nodes[0], beta.tokens["bob"]), Writer("bob@beta.test", pad)
    socket.send(*(writer.post("kept") for _ in range(3)))
    reaches(gamma, 4)
    cut(rig, gamma)
    socket.send(*(writer.post("given up") for _ in range(3)))
    reaches(beta, 7)

    recover(gamma, beta, 4)
    host.cli("end-recovery", "--yes")
    alpha.post("ann", pad, "after the first restore")
    reaches(gamma, 5)
    take_the_abandoned_branch_first()

    alpha.stop()
    host.launcher = LATTICE
    alpha.start()
    host.cli("finish-upgrade")
    within(120, lambda: verify()[0] == 0)
    code, said = verify()
    if code:
        return f"after the upgrade, {said}"

    take_the_abandoned_branch_first()
    code, said = verify()
    return f"after a restore by this release, {said}" if code else None


if __name__ == "__main__":
    main(story)
