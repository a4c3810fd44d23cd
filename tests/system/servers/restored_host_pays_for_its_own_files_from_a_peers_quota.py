"""A restored host counts its own users' files against the member that gives them back.

Alpha lets a partner make it store 4 MiB. After the backup its own user Ann posts six files of 1 MiB
for Bob of beta, which fetches them. Alpha is restored. Ann must get all six back,
and Bob, who has used none of the quota, must still be able to send her one. In the control alpha is
only restarted.
"""

import os

from rig import CONTROL, Domain, Rig, main


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    node, backup = alpha.nodes[0], rig.folder / "nightly"
    node.config.write_text(node.config.read_text() + "[files]\npeer_mib = 4\n")
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    plans = alpha.create("ann", "plans", "bob@beta.test")
    node.cli("backup", backup)

    def attach(domain: Domain, user: str) -> str:
        path = f"/conversations/{plans}"
        added = domain.save(user, "POST", f"{path}/files?name=f", os.urandom(1 << 20))
        domain.save(user, "POST", f"{path}/messages", {"spans": [added["span"]]})
        return f"{path}/files/{added['digest']}?wait=8"

    files = [attach(alpha, "ann") for _ in range(6)]
    for file in files:
        beta.save("bob", "GET", file)
    alpha.stop()
    if not CONTROL:
        node.cli("restore", backup, "--keep-tokens")
    alpha.start()
    alpha.post("ann", plans, "back")
    own = [alpha.ask("ann", "GET", file)[0] for file in files]
    code, answer = alpha.ask("ann", "GET", attach(beta, "bob"))
    if set(own) == {code} == {200}:
        return None
    return f"Ann's own files get {own}, and Bob's first gets {code} {answer!s:.200}"


main(story)
