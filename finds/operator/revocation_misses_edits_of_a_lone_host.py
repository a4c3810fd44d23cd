"""`keys revoke --since` misses a later edit at a host that has no peer to agree with its clock.

The domain makes keys, and starts 100 s later. Alice posts, and the keys are revoked since before
that and its five minutes of grace. An export from before the revocation must then fail. In the
control they are revoked since before the key time too.
"""

import time
from datetime import datetime, timedelta, timezone

from rig import CONTROL, Rig, lattice, main, need


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    time.sleep(100)
    rig.federate()
    alpha.add("alice")
    pad = alpha.create("alice", "pad")
    since = datetime.now(timezone.utc) - timedelta(seconds=10**6 if CONTROL else 315)
    alpha.post("alice", pad, "signed after the revocation's time")
    export = rig.folder / "pad.lattice"
    alpha.nodes[0].cli("export", pad, export)
    need(lattice("verify", export, "--keys", alpha.keys, check=False)[0] == 0, "a bad export")
    alpha.tool("keys", "revoke", "--all-signing", "--since", since.strftime("%Y-%m-%dT%H:%M:%SZ"))
    code, said = lattice("verify", export, "--keys", alpha.keys, check=False)
    print(said)
    need(code == 0 or "revoked" in said, "verify failed for another reason")
    return "an edit signed after its key's revocation is intact" if code == 0 else None


if __name__ == "__main__":
    main(story)
