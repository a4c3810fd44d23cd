"""After a loan that the host disowns, a conversation that Bob takes part in is not in his inbox.

The borrowed history removes him, and the host's does not. In the control nothing is borrowed.
"""

from loans import lend_abandoned
from rig import Domain, Rig, main, within


def remove(alpha: Domain, pad: str) -> None:
    alpha.save("alice", "DELETE", f"/conversations/{pad}/participants/bob@beta.test")


def inbox(beta: Domain) -> list[str]:
    return [one["id"] for one in beta.api("bob", "GET", "/conversations")[1]["conversations"]]


def story(rig: Rig) -> str | None:
    _, beta, pad = lend_abandoned(rig, remove, lambda domain, _: inbox(domain))
    if not within(30, lambda: pad in inbox(beta)):
        return f"bob reads {beta.texts('bob', pad)} in a live copy, but his inbox is {inbox(beta)}"
    return None


if __name__ == "__main__":
    main(story)
