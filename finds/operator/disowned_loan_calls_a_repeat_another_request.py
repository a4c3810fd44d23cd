"""After a loan that the host disowns, the repeat of a held edit answers `key_reused`.

Bob edits against the version that he sees, and is told `held`. The host returns without that
version. The same request under the same key must say what became of it. In the control nothing is
borrowed, and the edit is saved.
"""

from typing import Any

from loans import lend_abandoned
from rig import Domain, Rig, main, need, within


def story(rig: Rig) -> str | None:
    request: list[Any] = []

    def edit(beta: Domain, pad: str) -> None:
        seen = beta.api("bob", "GET", f"/conversations/{pad}")[1]
        body = {"version": seen["version"], "edits": [{"position": 0, "insert": "my "}]}
        request.extend(["PATCH", f"/conversations/{pad}/messages/{seen['messages'][0]['id']}",
                        body, "key"])
        need(beta.api("bob", *request)[0] == 202, "the edit was not held")

    _, beta, _ = lend_abandoned(rig, lambda alpha, pad: alpha.post("alice", pad, "given up"), edit)
    need(within(30, lambda: beta.nodes[0].status()["counters"]["outbox_bytes"] == 0), "still held")
    code, answer = beta.api("bob", *request)
    if answer.get("state") in ("saved", "refused"):
        return None
    return f"the same request under the same key answers {code} {answer}"


if __name__ == "__main__":
    main(story)
