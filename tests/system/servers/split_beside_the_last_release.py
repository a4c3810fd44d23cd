"""A domain that splits fails a peer of the last release, or answers otherwise than before.

Alpha splits three times while both sides write and an inbox is paged. The peer then misses a split
and a change of every conversation, and must fetch them all unasked. Meanwhile alpha must show that
the peer is unreachable. In the control, alpha stays whole.

Tags: quick
"""

import signal
from urllib.parse import quote

from rig import CONTROL, Domain, Rig, main, within
from shards import allow_splits, split
from upgrades import OLD


def heads(domain: Domain) -> object:
    return domain.serving().admin("GET", "/heads")


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 3), rig.domain("beta.test", 1, OLD)
    allow_splits(alpha)
    rig.federate()
    alpha.add("alice")
    beta.add("bob")
    pads = [alpha.create("alice", f"pad{number}", "bob@beta.test") for number in range(16)]
    saved = {pad: ["first"] for pad in pads}
    listed: list[str] = []

    def post(domain: Domain, user: str, some: list[str]) -> None:
        for pad in some:
            saved[pad].append(f"{user} {len(saved[pad])}")
            domain.post(user, pad, saved[pad][-1])

    def page(after: str) -> str:
        path = "/conversations?limit=3" + (f"&after={quote(after)}" if after else "")
        found = alpha.save("alice", "GET", path, node=alpha.nodes[0])
        listed.extend(entry["id"] for entry in found["conversations"])
        return str(found.get("next", ""))

    def halve(shard: int) -> None:
        if not CONTROL:
            split(alpha, shard)

    after = page("")
    for shard in range(3):
        post(alpha, "alice", pads[shard::6])
        halve(shard)
        post(beta, "bob", pads[shard::4])
        after = page(after)
    while after:
        after = page(after)
    if sorted(listed) != sorted(pads):
        return f"the inbox listed {listed}"

    beta.stop(signal.SIGKILL)
    post(alpha, "alice", pads[::2])
    halve(1)
    post(alpha, "alice", pads[1::2])
    people = f"/conversations/{pads[3]}/participants"  # Bob has not written there.
    if not within(60, lambda: "unreachable" in str(alpha.api("alice", "GET", people))):
        return f"with the peer dead: {alpha.api('alice', 'GET', people)}"
    beta.start()
    if not within(60, lambda: heads(beta) == heads(alpha)):
        return f"the peer has {heads(beta)}, and the host {heads(alpha)}"
    shown = {pad: beta.read("bob", pad) for pad in pads}
    return None if shown == saved else f"saved {saved}, but the peer shows {shown}"


if __name__ == "__main__":
    main(story)
