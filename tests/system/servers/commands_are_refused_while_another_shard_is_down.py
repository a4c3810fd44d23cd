"""While one shard is down, no command works, even one that needs only the root, which serves.

A domain has six nodes and three shards. Two nodes of a shard other than the root die. The operator
lists accounts, exports, adds a node, and disables an account, at a node that has the root and no
copy of that shard. The admin API answers there. The control runs 0.4.0, whose commands work.
"""

import itertools
import shutil
import signal
import time

import shards
from rig import CONTROL, LATTICE, Rig, main, need, release, within


def story(rig: Rig) -> str | None:
    launcher = release("0.4.0") if CONTROL else LATTICE
    alpha = rig.domain("alpha.test", 3, launcher)
    rig.federate()
    alpha.add("ann")
    first = alpha.nodes[0]
    first.cli("split", "--hosted", 2, "--yes")
    pads = [alpha.create("ann", f"pad{number}") for number in range(6)]
    for number in 3, 4, 5:
        added = shards.add_node(rig, alpha, number)
        added.stop(signal.SIGKILL)
        shutil.rmtree(added.data, ignore_errors=True)
        added.launcher = launcher
        added.start()
    need(within(180, lambda: alpha.serves() and first.admin("GET", "/nodes")[1]["settled"]),
         "the copies do not spread")
    seats = [set(shard["nodes"]) for shard in first.admin("GET", "/nodes")[1]["shards"]]
    choices = [(dead, asked) for dead in itertools.combinations(range(6), 2) for asked in seats[0]
               if len(down := [one for one in seats if one.issuperset(dead)]) == 1
               and asked not in down[0]]
    need(choices, f"no shard can be stopped alone: {seats}")
    dead, asked = choices[0]
    for number in dead:
        alpha.nodes[number].stop(signal.SIGKILL)
    time.sleep(15)

    node = alpha.nodes[asked]
    need(node.admin("GET", "/accounts")[0] == 200, "the root does not serve")
    live = next(pad for pad in pads if alpha.texts("ann", pad, node) == ["first"])
    commands: list[tuple[object, ...]] = [
        ("accounts", "list"), ("export", live, rig.folder / "export"),
        ("nodes", "add", "--url", f"http://127.0.0.1:{rig.base + 90}",
         "--address", f"127.0.0.1:{rig.base + 91}"),
        ("accounts", "disable", "ann")]
    refused = []
    for words in commands:
        code, said = node.cli(*words, check=False)
        print(words[:2], code, said[:400])
        if "is serving this command" in said:
            refused.append(f"{words[0]} {words[1]}")
    writes = alpha.api("ann", "POST", f"/conversations/{live}/messages", {"text": "x"}, node=node)
    print("Ann's write then gets", writes[0])
    return f"refused: {refused}; Ann's write gets {writes[0]}" if refused else None


main(story)
