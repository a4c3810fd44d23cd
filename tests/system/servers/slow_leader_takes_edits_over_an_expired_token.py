"""While the leader's clock is slow, an expired token's socket reads and writes at any node.

The socket's own node has the right time, and answers 401 to that token over HTTP. The control has
no wrong clock. It needs libfaketime.
"""

import time
from contextlib import suppress

from preloaded import wrong_clock
from rig import HarnessError, Rig, call, main, until
from sockets import Socket, Writer


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    alpha.add("ann")
    pad, (right, _, slow) = alpha.create("ann", "pad"), alpha.nodes
    slow.stop()
    with wrong_clock("-4m"):
        slow.start()
    until("all serve", alpha.serves)
    alpha.lead_by(slow)
    token = alpha.save("ann", "POST", "/tokens",
                       {"label": "short", "expiresMs": int(time.time() + 10) * 1000})["token"]
    socket = Socket(right, token)
    socket.send({"open": {"conversation": pad}})
    writer = Writer("ann@alpha.test", pad, socket.expect("snapshot", 10))
    until("it expires", lambda: call(right.port, "GET", "/v1/conversations", token)[0] == 401)
    time.sleep(30)
    with suppress(HarnessError, OSError):
        socket.send(writer.post("too late"))
        socket.expect("saved", 10)
    texts = alpha.read("ann", pad)
    return None if texts == ["first"] else f"30 s after its 401 the token wrote: {texts}"


if __name__ == "__main__":
    main(story)
