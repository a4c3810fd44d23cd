"""During the upgrade of a grown domain, an outsider gets a conversation's file by its digest.

Eve has only a Markdown export, which lists digests. She names the file in a conversation of her
own, with that `origin`. Its shard is led by the upgraded node 3, which has no copy of the origin's
and asks a node of the last release. In the control node 3 runs that too.
"""

import os
from itertools import count

import shards
from rig import CONTROL, LAST_RELEASE, Rig, each, main, need, release, within


def shard_key(conversation: str) -> int:
    """As `ShardKey.ofHosted`: Murmur3 of Java's hash."""
    def turn(number: int, bits: int) -> int:
        return (number << bits | number >> 32 - bits) % 2**32

    key = 0
    for letter in conversation:
        key = (31 * key + ord(letter)) % 2**32
    key = turn(key * 0xcc9e2d51 % 2**32, 15) * 0x1b873593 % 2**32
    key = (turn(key, 13) * 5 + 0xe6546b64) % 2**32 ^ 4
    for shift, factor in (16, 0x85ebca6b), (13, 0xc2b2ae35), (16, 1):
        key = (key ^ key >> shift) * factor % 2**32
    return 2**32 + key


def story(rig: Rig) -> str | None:
    old = release(LAST_RELEASE)
    alpha = rig.domain("alpha.test", 3, old)
    rig.federate()
    each(alpha.add, ("ann", "eve"))
    first = alpha.nodes[0]
    first.cli("split", "--hosted", 4, "--yes")
    added = shards.add_node(rig, alpha, 3)
    if CONTROL:
        added.stop()
        added.launcher = old
        added.start()
    ranges = {it["shard"]: range(it["from"], it["to"])
              for it in first.admin("GET", "/shards")[1]["shards"] if it["to"] > 2**32}
    led: list[int] = []
    lacked: list[int] = []

    def is_placed() -> bool:
        code, placement = first.admin("GET", "/nodes")
        if code != 200 or not placement["settled"]:
            return False
        hosted = [it for it in placement["shards"] if it["shard"] in ranges]
        led[:] = [it["shard"] for it in hosted if it.get("leader") == 3]
        lacked[:] = [it["shard"] for it in hosted if 3 not in it["nodes"]]
        return bool(led and lacked and alpha.serves())

    need(within(240, is_placed, 1), f"node 3 leads {led} and lacks {lacked}")

    def name_in(shard: int) -> str:
        return next(f"pad{n}" for n in count() if shard_key(f"alpha.test/pad{n}") in ranges[shard])

    pad, secret = alpha.create("ann", name_in(lacked[0])), os.urandom(5000)
    file = alpha.save("ann", "POST", f"/conversations/{pad}/files?name=salaries.xls", secret)
    alpha.save("ann", "POST", f"/conversations/{pad}/messages", {"spans": [file["span"]]})
    need(alpha.ask("eve", "GET", f"/conversations/{pad}/files/{file['digest']}")[0] == 404, "404")
    own = alpha.save("eve", "POST", "/conversations", {
        "name": name_in(led[0]), "attributes": {"origin": f"{pad}#1#00"}, "spans": [file["span"]]})
    got = alpha.ask(
        "eve", "GET", f"/conversations/{own['conversation']}/files/{file['digest']}?wait=8")
    print(f"Node 3 leads {led} and lacks {lacked}. Eve gets {got!s:.150}")
    return "Eve, who was never in the conversation, has its file" if got[1] == secret else None


main(story)
