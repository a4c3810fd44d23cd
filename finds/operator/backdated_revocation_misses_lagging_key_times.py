"""`keys revoke --since` misses what was signed later, if the keys were made before the first start.

Two domains make keys, and start 100 s later, so key time lags. No clock is wrong. Bob posts, and
his domain's keys are revoked since before that and its five minutes of grace. The host's export
must then fail. The miss grows with the wait. The control starts at once.
"""

import time
from datetime import datetime, timedelta, timezone

from rig import CONTROL, Rig, lattice, main, need


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    time.sleep(0 if CONTROL else 100)
    rig.federate()
    alpha.add("alice")
    beta.add("bob")
    pad = alpha.create("alice", "pad", "bob@beta.test")
    beta.post("bob", pad, "signed after the revocation's time")
    since = (datetime.now(timezone.utc) - timedelta(seconds=315)).strftime("%Y-%m-%dT%H:%M:%SZ")
    export = rig.folder / "pad.lattice"
    alpha.nodes[0].cli("export", pad, export)
    need(lattice("verify", export, "--keys", alpha.keys, check=False)[0] == 0, "a bad export")
    beta.tool("keys", "revoke", "--all-signing", "--since", since)
    alpha.tool("trust", "import", beta.keys / "revoked.pem")
    code, said = lattice("verify", export, "--keys", alpha.keys, check=False)
    print(said)
    need(code == 0 or "revoked" in said, "verify failed for another reason")
    return "an edit signed after its key's revocation is intact" if code == 0 else None


if __name__ == "__main__":
    main(story)
