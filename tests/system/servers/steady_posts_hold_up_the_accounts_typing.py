"""Twenty posts a second to another domain fall ever further behind, and hold up typing.

The link takes 50 ms each way. A program of Bob's posts 20 times a second for 30 s, with `wait=0`.
Bob then types one key in a new editor. The host should have it within seconds.

--control: the program posts 4 times a second. --old: beta runs 0.4.0.
"""

import sys
import time

import links
from rig import CONTROL, LATTICE, Rig, main, need, release
from sockets import Socket, Writer


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    beta = rig.domain("beta.test", 1, release("0.4.0") if "--old" in sys.argv else LATTICE)
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    pad = alpha.create("ann", "pad", "bob@beta.test")
    beta.post("bob", pad, "hello")
    links.impair(rig, [50], 0)
    rate, began = 4 if CONTROL else 20, time.monotonic()
    for n in range(30 * rate):
        answer = beta.ask("bob", "POST", f"/conversations/{pad}/messages?wait=0", {"text": str(n)})
        need(answer[0] in (201, 202), str(answer))
        time.sleep(max(0, began + n / rate - time.monotonic()))
    editor, began = Socket(beta.nodes[0], beta.tokens["bob"]), time.monotonic()
    editor.send(Writer("bob@beta.test", pad).post("k"))
    while not editor.expect("saved", 2) and time.monotonic() < began + 90:
        editor.send()
    print(f"{(took := time.monotonic() - began):.1f} s")
    return f"the key waited {took:.0f} s" if took > 10 else None


main(story)
