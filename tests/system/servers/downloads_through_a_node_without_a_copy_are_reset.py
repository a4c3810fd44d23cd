"""Most downloads through a node with no copy are reset, though every limit is far away.

A domain of one shard has a fourth node, which only takes clients. 300 people in one conversation
each download its picture of 3 MiB once, at the same time, and read as fast as they can. Twenty
others follow another conversation's events at the same node.

More than half of the downloads are reset after their 200. With --control they all use a node that
has a copy, and every download is whole.
"""

import asyncio
import os
from collections import Counter

import rig as harness
import shards
from rig import CONTROL, Rig, main, need, until

PEOPLE, BYTES = 300, 3 << 20
harness.OPTIONS = "-Xms512m -XX:ActiveProcessorCount=2 -XX:MaxRAM=4g -XX:TieredStopAtLevel=1"


async def get(port: int, path: str, token: str) -> str:
    reader, writer = await asyncio.open_connection("127.0.0.1", port, limit=1 << 20)
    writer.write(f"GET /v1{path} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\n"
                 "Connection: close\r\n\r\n".encode())
    status, size = "no answer", 0
    try:
        status = (await reader.readuntil(b"\r\n\r\n"))[9:12].decode()
        while piece := await reader.read(1 << 20):
            size += len(piece)
        return status if status != "200" else "whole" if size == BYTES else "200, then cut"
    except (OSError, asyncio.IncompleteReadError):
        return status + ", then reset"
    finally:
        writer.close()


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    people = [f"u{i}" for i in range(PEOPLE)]
    harness.each(alpha.add, [*people, "bob"])
    added = shards.add_node(rig, alpha, 3)
    until("the added node serves", added.ready)
    port = alpha.nodes[1].port if CONTROL else added.port
    path = "/conversations/" + alpha.create("u0", "all", *(f"{it}@alpha.test" for it in people[1:]))
    other = "/conversations/" + alpha.create("bob", "other")
    file = alpha.save("u0", "POST", path + "/files?name=graph.png", os.urandom(BYTES))
    alpha.save("u0", "POST", path + "/messages", {"spans": [file["span"]]})

    async def play() -> tuple[Counter[str], int]:
        streams = [asyncio.create_task(get(port, other + "/events", alpha.tokens["bob"]))
                   for _ in range(20)]
        await asyncio.sleep(2)
        need(not any(it.done() for it in streams), "a stream ended early")
        ends = await asyncio.gather(*(get(port, f"{path}/files/{file['digest']}", alpha.tokens[it])
                                      for it in people))
        await asyncio.sleep(6)
        return Counter(ends), sum(it.done() for it in streams)

    for _ in range(3):
        ends, broken = asyncio.run(play())
        print(dict(ends), f"and {broken} of Bob's 20 streams ended", flush=True)
        if (bad := PEOPLE - ends["whole"] - ends["503"]) or broken:
            return f"{bad} of {PEOPLE} downloads, and {broken} of 20 other streams, were broken off"
    return None


if __name__ == "__main__":
    main(story)
