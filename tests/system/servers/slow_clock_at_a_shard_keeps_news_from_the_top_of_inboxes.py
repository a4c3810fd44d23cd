"""A conversation that has just changed stays at the bottom of a peer's inbox.

The host is split, and one of its nodes' clocks is two minutes slow. That node leads the hosted
shard, and another leads the shard that has the link. The control has no wrong clock. It needs
libfaketime.
"""

import time

from preloaded import clock_in
from rig import CONTROL, Rig, main, need, until, within


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 3), rig.domain("beta.test", 1)
    alpha.trust(beta)
    beta.trust(alpha)
    rig.relay.start()
    clocks = [node.config.with_suffix(".clock") for node in alpha.nodes]
    for node, clock in zip(alpha.nodes, clocks):
        clock.write_text("+0\n")
        with clock_in(clock):
            node.start()
    alpha.found()
    beta.start()
    until("all serve", alpha.serves)
    alpha.add("ann")
    beta.add("bob")
    incident = alpha.create("ann", "incident", "bob@beta.test")
    alpha.serving().cli("split", "--hosted", 1, "--followed", 1, "--yes")

    def leaders() -> list[int]:
        shards = alpha.serving().admin("GET", "/nodes")[1]["shards"]
        return [shard.get("leader", -1) for shard in shards]

    until("the two leaders are apart", lambda: len(set(leaders()) - {-1}) == 2)
    slow = leaders()[1]
    clocks[slow].write_text("+0\n" if CONTROL else "-120\n")
    beta.create("bob", "older")
    time.sleep(10)
    alpha.post("ann", incident, "news")
    until("beta has it", lambda: beta.texts("bob", incident) == ["first", "news"])
    need([leader == slow for leader in leaders()] == [False, True], "the leaders have changed")

    def inbox() -> list[str]:
        return [one["id"] for one in beta.save("bob", "GET", "/conversations")["conversations"]]

    if within(20, lambda: inbox()[0] == incident):
        return None
    return f"the incident changed 10 s after the other, yet the inbox is {inbox()}"


if __name__ == "__main__":
    main(story)
