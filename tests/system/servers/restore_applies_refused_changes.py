"""A restore applies changes of participants that the host had refused.

After the backup, a reader tries to invite an outsider (403 forbidden), and the only owner tries to
leave (last_owner). The owner then makes the reader an editor and names a second owner. The
domain is restored, and gets every version back from its follower. A refusal is final, so the
participants must be as they were. The control leaves out the two refused calls.
WAIT is the seconds between the last change and the stop.
"""

import os
import time

from access import back_up, give, restore, roles
from rig import CONTROL, Rig, main, need, within


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 3), rig.domain("beta.test", 1)
    rig.federate()
    for name in ["alice", "ann", "cat", "mallory"]:
        alpha.add(name)
    beta.add("bob")
    pad = alpha.create("alice", "pad", "cat@alpha.test", "bob@beta.test")
    give(alpha, "alice", pad, "ann", "reader")
    file = back_up(alpha)

    people = f"/conversations/{pad}/participants/"
    for user, method, whom, body in [] if CONTROL else [
            ("ann", "PUT", "mallory", {"role": "editor"}), ("alice", "DELETE", "alice", None)]:
        code, answer = alpha.api(user, method, f"{people}{whom}@alpha.test", body, "refused")
        print(user, method, whom, code, answer)
        need(400 <= code < 500, "that was not refused")
    give(alpha, "alice", pad, "ann", "editor")
    give(alpha, "alice", pad, "cat", "owner")
    alpha.post("alice", pad, "last")
    need(within(30, lambda: beta.texts("bob", pad) == ["first", "last"]), "the follower lags")
    before = roles(alpha, "cat", pad)
    time.sleep(float(os.environ.get("WAIT", 0)))
    restore(alpha, file)

    alpha.post("cat", pad, "news")
    wrong = []
    if (after := roles(alpha, "cat", pad)) != before:
        wrong.append(f"the roles were {before}, and are {after}")
    if isinstance(texts := alpha.texts("mallory", pad), list):
        wrong.append(f"mallory, whose invitation was refused, reads {texts}")
    return "; ".join(wrong) or None


if __name__ == "__main__":
    main(story)
