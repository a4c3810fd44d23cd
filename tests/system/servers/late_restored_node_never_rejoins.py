"""A restored node that starts only after its seat of the root has moved never takes part again.

Bob is disabled after a backup. Nodes 0 and 1 lose their data, and all three are restored, but node
2's machine does not come up. The operator proceeds without it and adds node 3, and the root's seat
moves there. Ten minutes would do that. To be quicker, the script drains node 2 and cancels that
once the move has begun. Then node 2 starts. It should take part, and pass on that bob is disabled.
But its map has no origin, so it takes the domain for another one. With --control it keeps its seat.
"""

import shutil
import time
from typing import Any

import shards
from rig import CONTROL, Node, Rig, each, main, need, steadily, until, within


def story(rig: Rig) -> str | None:
    domain = rig.domain("alpha.test", 3)
    first, second, late = domain.nodes
    rig.federate()
    domain.add("ann")
    domain.add("bob")
    pad = domain.create("ann", "pad", "bob@alpha.test")
    first.cli("backup", backup := rig.folder / "backup")
    first.cli("accounts", "disable", "bob")
    need(domain.read("bob", pad, late) == 401, "bob is not disabled")
    domain.stop()
    each(lambda node: shutil.rmtree(node.data), [first, second])
    each(lambda node: node.cli("restore", backup, "--keep-tokens"), domain.nodes)
    each(Node.start, [first, second])
    until("they wait", lambda: all(node.status().get("state") == "waiting to hear from node 2"
                                   for node in (first, second)))
    first.cli("proceed-without", 2, "--yes")
    domain.post("ann", pad, "second")
    added = shards.add_node(rig, domain, 3)
    need(within(90, added.ready), "node 3 does not serve")

    def root() -> Any:
        return steadily(lambda: first.admin("GET", "/nodes"))[1]["shards"][0]

    if not CONTROL:
        need(within(30, lambda: first.admin("POST", "/nodes/2/drain")[0] == 204),
             "node 2 is not drained")
        end = time.monotonic() + 30
        while not root().get("move"):
            need(time.monotonic() < end, "no move begins")
        need(steadily(lambda: first.admin("DELETE", "/nodes/2/drain"))[0] == 204,
             "node 2 is not kept")
        until("the seat has moved", lambda: root()["nodes"] == [0, 1, 3] and not root().get("move"))

    late.start()
    if within(90, lambda: late.ready() and domain.texts("bob", pad, first) == 401):
        return None
    print(first.cli("status", check=False)[1])
    return (f"90 s after its start, node 2 says '{late.status().get('state')}',"
            f" and the disabled bob reads {domain.texts('bob', pad, first)}")


main(story)
