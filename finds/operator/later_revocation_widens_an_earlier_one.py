"""`keys revoke --all-signing --since` also backdates an earlier revocation from now.

Alpha's clock stays six minutes ahead. Bob posts. Beta then replaces its key, which leaves the post
valid. Later beta backdates a revocation, but not as far as the post's shown time and its grace. The
post must stay valid. The control leaves out the first, harmless revocation. It needs libfaketime.
"""

import glob
import os
import time
from datetime import datetime, timezone
from unittest.mock import patch

from rig import CONTROL, Rig, lattice, main, need


def story(rig: Rig) -> str | None:
    library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    need(library, "libfaketime is not installed")
    alpha, beta = (rig.domain(name + ".test", 1) for name in ("alpha", "beta"))
    alpha.trust(beta)
    beta.trust(alpha)
    rig.relay.start()
    beta.start()
    clock = {"LD_PRELOAD": library[0], "FAKETIME": "+6m",
             "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}
    with patch.dict(os.environ, clock):
        alpha.start()
    alpha.add("alice")
    beta.add("bob")
    pad = alpha.create("alice", "pad", "bob@beta.test")
    beta.post("bob", pad, "honest")
    posted = time.time()
    if not CONTROL:
        beta.tool("keys", "revoke", "--all-signing")
    need(time.time() < posted + 45, "the machine is too slow")

    def verify(name: str) -> tuple[int, str]:
        alpha.nodes[0].cli("export", pad, rig.folder / name)
        return lattice("verify", rig.folder / name, "--keys", beta.keys, check=False)

    need(verify("before")[0] == 0, "the first revocation reached the post")
    time.sleep(max(0, posted + 145 - time.time()))
    since = datetime.fromtimestamp(posted + 75, timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")
    beta.tool("keys", "revoke", "--all-signing", "--since", since)
    code, said = verify("after")
    return f"the revocation does not span bob's post, but: {said}" if code else None


if __name__ == "__main__":
    main(story)
