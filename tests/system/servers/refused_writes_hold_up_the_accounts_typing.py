"""Refused writes to another domain cost a round trip each, and hold up their author's typing.

The link takes 50 ms each way. A program of Bob's invites 20 addresses a second for 30 s, with
`wait=0`. The host has no such accounts. Bob's next key should be saved within seconds.

--control: the addresses are of another domain, so the host takes them. --old: beta runs 0.4.0.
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
    rate, began = 20, time.monotonic()
    for n in range(30 * rate):
        who = f"guest{n}@{'gamma' if CONTROL else 'alpha'}.test"
        answer = beta.ask("bob", "PUT", f"/conversations/{pad}/participants/{who}?wait=0",
                          {"role": "reader"})
        need(answer[0] in (200, 202), str(answer))
        time.sleep(max(0, began + n / rate - time.monotonic()))
    editor, began = Socket(beta.nodes[0], beta.tokens["bob"]), time.monotonic()
    editor.send(Writer("bob@beta.test", pad).post("k"))
    while not editor.expect("saved", 2) and time.monotonic() < began + 90:
        editor.send()
    print(f"{(took := time.monotonic() - began):.1f} s")
    return f"the key waited {took:.0f} s" if took > 10 else None


main(story)
