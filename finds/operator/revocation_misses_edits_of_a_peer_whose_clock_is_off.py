"""`keys revoke --since` misses a later edit, if key time lags and the peer's clock is a little off.

Two domains make keys, and start 100 s later, so key time lags. The host's clock is right, and
beta's is 90 s ahead. Bob posts, and his domain's keys are revoked since before that and its five
minutes of grace. The host's export must then fail. The miss grows with the wait. In the control,
beta's clock is right. It needs libfaketime.
"""

import glob
import os
import time
from datetime import datetime, timedelta, timezone
from unittest.mock import patch

from rig import CONTROL, Rig, lattice, main, need


def story(rig: Rig) -> str | None:
    library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    need(library, "libfaketime is not installed")
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    alpha.trust(beta)
    beta.trust(alpha)
    time.sleep(100)
    rig.relay.start()
    alpha.start()
    clock = {"LD_PRELOAD": library[0], "FAKETIME": "+0" if CONTROL else "+90",
             "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}
    with patch.dict(os.environ, clock):
        beta.start()
    alpha.add("alice")
    beta.add("bob")
    pad = alpha.create("alice", "pad", "bob@beta.test")
    since = (datetime.now(timezone.utc) - timedelta(seconds=315)).strftime("%Y-%m-%dT%H:%M:%SZ")
    beta.post("bob", pad, "signed after the revocation's time")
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
