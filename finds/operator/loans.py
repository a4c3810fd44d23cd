"""Sets up a loan that its host will disown."""

import shutil
from collections.abc import Callable

from rig import CONTROL, Domain, Rig, need, within


def lend_abandoned(rig: Rig, abandoned: Callable[[Domain, str], object],
                   read: Callable[[Domain, str], object]) -> tuple[Domain, Domain, str]:
    """Alpha hosts a pad, loses its disk, and gives up what was done since its backup.

    Only gamma holds that. Beta is restored while alpha is down, and borrows it, except in the
    control, where gamma stays down. Alpha then returns. Gives alpha, beta and the pad.
    """
    alpha, beta, gamma = (rig.domain(name + ".test", 1) for name in ("alpha", "beta", "gamma"))
    rig.federate()
    for domain, user in ((alpha, "alice"), (beta, "bob"), (gamma, "carol")):
        domain.add(user)
    pad = alpha.create("alice", "pad", "bob@beta.test", "carol@gamma.test")
    need(within(30, lambda: beta.texts("bob", pad) == ["first"]), "bob was not invited")
    for domain in (alpha, beta):
        domain.nodes[0].cli("backup", rig.folder / f"{domain.name}.backup")
    abandoned(alpha, pad)

    def version(domain: Domain, user: str) -> int:
        return int(domain.api(user, "GET", f"/conversations/{pad}")[1]["version"])

    need(within(30, lambda: version(gamma, "carol") == version(alpha, "alice")), "gamma is behind")
    for domain in (gamma, beta, alpha):
        domain.stop()
    for domain in (alpha, beta):
        shutil.rmtree(domain.nodes[0].data)
        domain.nodes[0].cli("restore", rig.folder / f"{domain.name}.backup", "--keep-tokens")
    alpha.start()
    alpha.nodes[0].cli("end-recovery", "--yes")
    alpha.stop()
    beta.start()
    if not CONTROL:
        gamma.start()
        need(within(60, lambda: beta.texts("bob", pad) != ["first"]), "beta borrowed nothing")
    read(beta, pad)
    alpha.start()

    def follows() -> bool:
        code, body = beta.api("bob", "GET", f"/conversations/{pad}")
        return (code == 200 and body["copy"]["state"] == "live"
                and body["version"] == version(alpha, "alice"))

    need(within(60, follows), "beta does not follow alpha")
    return alpha, beta, pad
