"""After a loan that the host disowns, new posts never count as unread.

Bob reads the borrowed posts. His read mark stays at their version when they are dropped, so
Alice's next posts count as read. In the control nothing is borrowed.
"""

from loans import lend_abandoned
from rig import Domain, Rig, main, need, within


def post(alpha: Domain, pad: str) -> None:
    for number in range(20):
        alpha.post("alice", pad, f"given up {number}")


def read(beta: Domain, pad: str) -> None:
    version = beta.api("bob", "GET", f"/conversations/{pad}")[1]["version"]
    code, _ = beta.api("bob", "PUT", f"/conversations/{pad}/read", {"version": version})
    need(code == 204, "the mark was not set")


def story(rig: Rig) -> str | None:
    alpha, beta, pad = lend_abandoned(rig, post, read)
    alpha.post("alice", pad, "new")
    need(within(30, lambda: beta.texts("bob", pad) == ["first", "new"]), "beta lacks the post")
    entry = beta.api("bob", "GET", "/conversations")[1]["conversations"][0]
    shown = {name: entry[name] for name in ("version", "readVersion", "unread")}
    return None if entry["unread"] == 1 else f"bob has not read the new post, but has {shown}"


if __name__ == "__main__":
    main(story)
