"""One node's lost store makes a restore end valid tokens for good, despite --keep-tokens.

A domain was once restored, and has a newer backup. One node loses its store and keeps its log.
The newer backup is restored with --keep-tokens. Alice's token was never revoked, and must work.
In the control, the node keeps its store.
"""

import shutil

from access import back_up, restore
from rig import CONTROL, Rig, main


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    alpha.add("alice")
    pad = alpha.create("alice", "pad")
    restore(alpha, back_up(alpha, "first"))
    file = back_up(alpha, "second")
    alpha.post("alice", pad, "later")
    alpha.stop()
    if not CONTROL:
        shutil.rmtree(alpha.nodes[0].data / "store")
    print(alpha.nodes[0].cli("restore", file, "--keep-tokens"))
    for node in alpha.nodes[1:]:
        node.cli("restore", file, "--keep-tokens")
    alpha.start()

    if alpha.texts("alice", pad) != 401:
        return None
    listed = [{"name": "alice", "token": alpha.tokens["alice"]}]
    posted = alpha.serving().admin("POST", "/accounts", listed)
    return f"the token gets 401, and posting it again {posted}"


if __name__ == "__main__":
    main(story)
