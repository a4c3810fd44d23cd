"""A restored host takes back nothing from the first head that a key since revoked signed.

Alpha backdates a revocation, and goes on with a new key. Beta's export is intact by alpha's own
keys folder. Alpha is restored, and must get back what beta holds. In the control alpha's keys are
revoked from now.
"""

import time
from datetime import datetime, timedelta, timezone

from access import back_up, restore
from rig import CONTROL, Rig, lattice, main, need, within


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("alice")
    beta.add("bob")
    pad = alpha.create("alice", "pad", "bob@beta.test")
    backup, export = back_up(alpha), rig.folder / "export"
    saved = ["first", "old key", "new key"]
    alpha.post("alice", pad, saved[1])
    need(within(30, lambda: beta.texts("bob", pad) == saved[:2]), "beta lacks the post")
    beta.stop()  # It stores a block, as it does every so often anyway.
    beta.start()
    since = datetime.now(timezone.utc) - timedelta(minutes=20)
    backdated = [] if CONTROL else ["--since", since.strftime("%Y-%m-%dT%H:%M:%SZ")]
    alpha.tool("keys", "revoke", "--all-signing", *backdated)
    beta.tool("trust", "import", alpha.keys / "revoked.pem")
    time.sleep(15)  # The nodes read their keys folders again.
    beta.post("bob", pad, saved[2])
    need(within(60, lambda: beta.texts("bob", pad) == saved), "beta is behind")
    beta.nodes[0].cli("export", pad, export)
    lattice("verify", export, "--keys", alpha.keys)

    restore(alpha, backup)
    if within(60, lambda: alpha.texts("alice", pad) == saved):
        return None
    print(alpha.nodes[0].cli("status", check=False)[1])
    alpha.nodes[0].cli("end-recovery", "--yes")
    within(30, lambda: beta.nodes[0].status()["stopped"])
    print("after end-recovery, beta has stopped", beta.nodes[0].status()["stopped"])
    return f"beta's intact copy has {saved}, but alpha has {alpha.texts('alice', pad)}"


if __name__ == "__main__":
    main(story)
