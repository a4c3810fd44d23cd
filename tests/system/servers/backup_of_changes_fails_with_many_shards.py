"""`backup --since` fails in a once restored domain of 224 shards, though a whole backup works.

--control: 20 shards.

Tags: by name
"""

import rig as harness
from rig import CONTROL, Rig, main, need, within
from shards import count

harness.OPTIONS = "-Xmx4g -XX:ActiveProcessorCount=4 -XX:MaxRAM=12g -XX:TieredStopAtLevel=1"


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    rig.federate()
    alpha.add("ann")
    for number in range(20):
        alpha.create("ann", f"pad{number}")
    node = alpha.nodes[0]
    for goal in [20] if CONTROL else [224]:
        while (have := count(node)) < goal:
            shards = node.admin("GET", "/shards")[1]["shards"]
            widest = max(shards[1:] or shards, key=lambda it: int(it["to"] - it["from"]))["shard"]
            said = node.admin("POST", f"/shards/{widest}/halve?shards={have}")
            need(said[0] in (204, 409, 503), str(said))
            if said[0] == 204:
                need(within(150, lambda: count(node) > have and node.ready(), 0.02), "no split")
        node.cli("backup", first := rig.folder / "first")
        alpha.stop()
        node.cli("restore", first)
        alpha.start()
        print(goal, node.cli("backup", whole := rig.folder / f"whole{goal}"))
        code, words = node.cli("backup", rig.folder / "changes", "--since", whole, check=False)
        if code:
            return f"with {goal} shards: {words:.300}"
    return None


main(story)
