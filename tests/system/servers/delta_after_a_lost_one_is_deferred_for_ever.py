"""After a restore, a delta whose predecessor was lost never gets a final answer.

A restore loses a writer's saved delta. Its client connects again, the domain splits, and the client
sends the writer's next delta, again after each `Deferred`. It must be refused, and its text kept.
The control has no split.
"""

import time

from access import back_up, restore
from rig import CONTROL, Rig, main, need
from shards import split
from sockets import Socket, Writer


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    rig.federate()
    alpha.add("ann")
    pad = alpha.create("ann", "pad")
    backup = back_up(alpha)
    socket = Socket(alpha.nodes[0], alpha.tokens["ann"])
    socket.send({"open": {"conversation": pad}})
    writer = Writer("ann@alpha.test", pad, socket.expect("snapshot", 20))
    socket.send(writer.post("lost"))
    second = writer.post("typed just after it")
    need(socket.expect("saved", 20), "the first delta is not saved")
    restore(alpha, backup)
    socket = Socket(alpha.nodes[0], alpha.tokens["ann"])
    socket.send(second)
    if not CONTROL:
        split(alpha, 0)
    tries, end = 1, time.monotonic() + 60
    while not socket.all("refused") and time.monotonic() < end:
        if deferred := socket.expect("deferred", 1, tries):
            time.sleep(deferred["retry_ms"] / 1000)
            socket.send(second)
            tries += 1
    if socket.all("refused"):
        return None
    kept = alpha.save("ann", "GET", "/refused")["refused"]
    return f"{tries} tries in 60 s: {socket.all('deferred')[-1]['reason']}. Kept text: {kept}"


if __name__ == "__main__":
    main(story)
