"""A replacement that 0.2.0 saved is listed as refused once it is repeated after a restore.

Bob replaces a word through beta, on 0.2.0, and it is saved. Beta is upgraded and restored from the
backup before that. Bob repeats the request under its key before the host is heard. The delta now
has other bytes, so its text ends up under /refused. In the control beta never runs 0.2.0.
"""

import time

from rig import CONTROL, LATTICE, Rig, main, need, release, within

OLD = release("0.2.0")


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    beta = rig.domain("beta.test", 1, LATTICE if CONTROL else OLD)
    rig.federate()
    alpha.add("alice")
    beta.add("bob")
    pad = alpha.create("alice", "pad", "bob@beta.test")
    post = alpha.post("alice", pad, "Status: investigating")
    need(within(30, lambda: beta.texts("bob", pad) == ["first", "Status: investigating"]),
         "bob lacks the post")
    node, backup = beta.nodes[0], rig.folder / "backup"
    node.cli("backup", backup)
    path = f"/conversations/{pad}/messages/{post['message']}"
    body = {"version": post["version"],
            "edits": [{"position": 8, "delete": 13, "insert": "resolved"}]}
    first = beta.api("bob", "PATCH", path, body, "key")
    need(first[0] == 200, f"the replacement was not saved: {first}")
    beta.stop()
    rig.relay.stop()
    node.launcher = LATTICE
    node.cli("restore", backup, "--keep-tokens")
    beta.start()
    need(within(10, lambda: beta.api("bob", "PATCH", path + "?wait=0", body, "key")[0] == 503
                and "resolved" in str(beta.api("bob", "GET", "/held"))),
         "it was not held")
    rig.relay.start()
    for _ in range(10):
        answer = beta.api("bob", "PATCH", path + "?wait=10", body, "key")
        if answer[0] not in (0, 202, 503):
            break
    if answer != first:
        return f"the first answer was {first}, and the repeat's is {answer}"
    time.sleep(3)
    refused = beta.api("bob", "GET", "/refused")[1]["refused"]
    if refused:
        return f"it is saved, as {beta.texts('bob', pad)}, but /refused has {refused}"
    return None


if __name__ == "__main__":
    main(story)
