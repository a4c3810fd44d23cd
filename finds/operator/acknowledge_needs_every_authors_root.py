"""`keys acknowledge` refuses the host's export if a domain that we have no root for wrote in it.

Beta and gamma trust only the host. Beta backdates a revocation over an edit of its own, and is
restored, so that its copy stops before that edit. It must be able to own to the edit from the
host's export. In the control gamma's user does not write.
"""

import time
from datetime import datetime, timedelta, timezone

from access import back_up, restore
from rig import CONTROL, Domain, Rig, each, main, need, within


def story(rig: Rig) -> str | None:
    alpha, beta, gamma = (rig.domain(name + ".test", 1) for name in ("alpha", "beta", "gamma"))
    for member in (beta, gamma):
        alpha.trust(member)
        member.trust(alpha)
    rig.relay.start()
    each(Domain.start, rig.domains)
    for domain, user in ((alpha, "alice"), (beta, "bob"), (gamma, "carol")):
        domain.add(user)
    backup, export = back_up(beta), rig.folder / "export"
    pad = alpha.create("alice", "pad", "bob@beta.test", "carol@gamma.test")
    if not CONTROL:
        gamma.post("carol", pad, "carol's")
    version = beta.post("bob", pad, "bob's")["version"]

    since = datetime.now(timezone.utc) - timedelta(minutes=20)
    beta.tool("keys", "revoke", "--all-signing", "--since", since.strftime("%Y-%m-%dT%H:%M:%SZ"))
    alpha.tool("trust", "import", beta.keys / "revoked.pem")
    time.sleep(6)  # The nodes read their keys folders again.
    restore(beta, backup)
    need(within(60, lambda: beta.nodes[0].status()["stopped"]), "beta's copy does not stop")

    alpha.nodes[0].cli("export", pad, export)
    code, said = beta.tool("keys", "acknowledge", export, "--from", version, "--through", version,
                           check=False)
    if code != 0:
        return f"beta's copy stays stopped: {said}"
    need(within(90, lambda: beta.texts("bob", pad) == alpha.texts("alice", pad)), "it stays so")
    return None


if __name__ == "__main__":
    main(story)
