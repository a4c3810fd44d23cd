"""One read of a node's search index hangs, and every search there gets no answer.

One place in one file hangs for whoever reads it. Ann's search meets it. Bob then searches his own.
With --control no place hangs.

Tags: known issue
"""

import base64
import os

from hung_read import HungRead
from records import metric
from rig import CONTROL, Rig, call, each, main, need, within


def story(rig: Rig) -> str | None:
    bad = HungRead(rig, '!strcmp(thread, "search")')
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    alpha.add("ann")
    alpha.add("bob")
    each(lambda n: alpha.post("ann", alpha.create("ann", f"talk{n}"),
                              base64.b32encode(os.urandom(5000)).decode()), range(60))
    bobs = alpha.create("bob", "own")
    need(within(240, lambda: all(metric(node, "indexed_texts_total") > 60 for node in alpha.nodes),
                2), "they were not indexed")
    victim = alpha.leader()
    healthy = next(node for node in alpha.nodes if node is not victim)
    if not CONTROL:
        bad.lie_in_wait(victim)
    for query in "?q=first", "?q=kqzmw":
        print("Ann:", alpha.api("ann", "GET", "/conversations" + query, node=victim)[0])
    need(CONTROL or bad.is_met(), "no read was caught")
    alpha.post("bob", bobs, "needle", healthy)

    def answers() -> list[tuple[int, object]]:
        return [alpha.api("bob", "GET", "/conversations" + query, node=victim)
                for query in ("", "?q=needle")]

    if within(60, lambda: not victim.ready() or [code for code, _ in answers()] == [200, 200]):
        return None
    print(healthy.cli("status", check=False), call(victim.port, "GET", "/health"))
    codes = [code for code, _ in answers()]
    return f"after 60 s the node is ready, and Bob's inbox and search there get {codes}"


main(story)
