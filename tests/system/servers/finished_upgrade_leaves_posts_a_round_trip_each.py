"""A host that has finished its upgrade does not say so to the domains that are connected.

Alpha is upgraded from 0.4.0, and the upgrade is finished. The link takes 50 ms each way. A program
of Bob's posts 20 times a second for 30 s. Bob's next key should be saved within seconds.

--control: Beta is restarted after the upgrade, so that the connection is new.
"""

import time

import links
from rig import CONTROL, LATTICE, Rig, main, need, release
from sockets import Socket, Writer


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1, release("0.4.0")), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    pad = alpha.create("ann", "pad", "bob@beta.test")
    alpha.stop()
    alpha.nodes[0].launcher = LATTICE
    alpha.start()
    beta.post("bob", pad, "hello")
    print(alpha.nodes[0].cli("finish-upgrade")[1])
    if CONTROL:
        beta.stop()
        beta.start()
    time.sleep(10)
    beta.post("bob", pad, "again")
    links.impair(rig, [50], 0)
    began = time.monotonic()
    for n in range(600):
        answer = beta.ask("bob", "POST", f"/conversations/{pad}/messages?wait=0", {"text": str(n)})
        need(answer[0] in (201, 202), str(answer))
        time.sleep(max(0, began + n / 20 - time.monotonic()))
    editor, began = Socket(beta.nodes[0], beta.tokens["bob"]), time.monotonic()
    editor.send(Writer("bob@beta.test", pad).post("k"))
    while not editor.expect("saved", 2) and time.monotonic() < began + 90:
        editor.send()
    print(f"{(took := time.monotonic() - began):.1f} s")
    return f"the key waited {took:.0f} s" if took > 10 else None


main(story)
