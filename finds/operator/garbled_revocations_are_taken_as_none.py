"""A revoked.pem that holds only zeros, or was saved as UTF-16, is silently taken as an empty list.

Zeros are what a power cut can leave of the guide's unsynced `cp`. ENCODING=utf-16 saves the file as
PowerShell's `>` does. The control saves it with CRLF and a UTF-8 byte-order mark.
"""

import os
import shutil
import time
from datetime import datetime, timedelta, timezone

from rig import CONTROL, Rig, lattice, main, need, within


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("alice")
    beta.add("bob")
    pad = alpha.create("alice", "pad", "bob@beta.test")
    need(within(30, lambda: beta.texts("bob", pad) == ["first"]), "beta lacks the conversation")

    # Beta's operator revokes the signing key, and beta's running node is the one that leaked.
    original = rig.folder / "original"
    shutil.copytree(beta.keys, original)
    since = (datetime.now(timezone.utc) - timedelta(minutes=10)).strftime("%Y-%m-%dT%H:%M:%SZ")
    lattice("keys", "revoke", "--all-signing", "--since", since, "--keys", original)
    alpha.tool("trust", "import", original / "revoked.pem")
    time.sleep(7)
    path = f"/conversations/{pad}/messages?wait=3"
    code, _ = beta.api("bob", "POST", path, {"text": "signed with the revoked key"}, "key")
    need(code == 202, f"the revocation did not hold at first: {code}")

    file = alpha.keys / "revoked.pem"
    text = file.read_text()
    if CONTROL:
        file.write_bytes(text.replace("\n", "\r\n").encode("utf-8-sig"))
    elif os.environ.get("ENCODING"):
        file.write_bytes(text.encode(os.environ["ENCODING"]))
    else:
        file.write_bytes(bytes(len(text)))
    taken = within(30, lambda: alpha.texts("alice", pad) != ["first"])
    print("alpha serves:", alpha.texts("alice", pad))
    print("alpha's problems:", alpha.nodes[0].status()["problems"])
    return "the host took an edit that was signed with a revoked key" if taken else None


if __name__ == "__main__":
    main(story)
