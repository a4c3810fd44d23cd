"""After a restore, an account keeps reading a conversation whose history says that it is barred.

As restore_admits_an_account_to_an_earlier_invitation.py, but beta is down when sam is invited, so
some long posts lie between the invitation and the statement that there is no such account.
His inbox is read through one node while the history comes back. In the control the posts
are short.
"""

import os
import time

from access import back_up, restore
from rig import CONTROL, Rig, main, need, within


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 3)
    rig.federate()
    alpha.add("alice")
    beta.add("bob")
    backup = back_up(beta)
    beta.stop()
    pad = alpha.create("alice", "pad", "bob@beta.test", "sam@beta.test")
    for _ in range(20):
        alpha.post("alice", pad, os.urandom(5 if CONTROL else 15_000).hex())
    beta.start()

    def status() -> object:
        people = alpha.api("alice", "GET", f"/conversations/{pad}")[1]["participants"]
        return next(one.get("status") for one in people if one["address"] == "sam@beta.test")

    def answers() -> list[int]:
        return [beta.api("sam", "GET", f"/conversations/{pad}", node=n)[0] for n in beta.nodes]

    need(within(30, lambda: status() == "unknown"), "sam is not called unknown")
    beta.add("sam")
    need(within(20, lambda: answers() == [404] * 3), "sam reads before the restore")

    alpha.stop()
    restore(beta, backup)
    beta.add("sam")
    alpha.nodes[0].start()
    end = time.monotonic() + 25
    while time.monotonic() < end:
        beta.api("sam", "GET", "/conversations", node=beta.nodes[0])
        time.sleep(0.02)
    alpha.post("alice", pad, "news")
    need(within(60, lambda: "news" in str(beta.texts("bob", pad))), "beta is behind")
    got = answers()
    return None if got == [404] * 3 else f"the nodes answer sam {got}, and his status is {status()}"


if __name__ == "__main__":
    main(story)
