"""Opening a conversation that is within its limits must end no node.

It has 190,000 empty messages, of the 200,000 that are allowed. Twelve editors at a partner, whose
addresses have 305 characters, each delete them all, which takes five deltas. No limit counts a
message's editors, and a snapshot repeats each address for each message: 700 MB. The deltas or the
open must be refused, or the snapshot sent, and the nodes must run. In the control one editor makes
all those deltas. Nodes have the usual 4 GiB.
"""

import contextlib

import rig as harness
from editors import Editor
from rig import CONTROL, HarnessError, Rig, main, need, within
from sockets import Socket

harness.OPTIONS = "-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 -XX:MaxRAM=4g"
MESSAGES, EDITORS = 190_000, 12


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 3), rig.domain(("d" * 58 + ".") * 4 + "test", 1)
    rig.federate()
    alpha.add("ann")
    names = [f"e{n:02}".ljust(64, "x") for n in range(EDITORS)]
    for name in names:
        beta.add(name)
    pad = alpha.create("ann", "pad", *(f"{name}@{beta.name}" for name in names))
    ann = Editor(alpha, "ann", pad)
    editors = [Editor(beta, name, pad) for name in (names[:1] if CONTROL else names)]
    for editor in [ann, *editors]:
        editor.socket.send({"close": pad})
    for first in range(1, MESSAGES, 19_000):
        answer = ann.submit(*({"add_message": {"id": n}} for n in range(first, first + 19_000)))
        need(answer == "saved", answer)
    for done in range(5 * EDITORS):
        first = 1 + done % 5 * 38_000
        answer = editors[done // 5 % len(editors)].submit(
            *({"delete_message": n} for n in range(first, first + 38_000)))
        if "too_large" in answer:
            break
        need(answer == "saved", answer)
    for node in alpha.nodes[:2]:
        within(30, node.ready)
        with contextlib.suppress(HarnessError, OSError):
            socket = Socket(node, alpha.tokens["ann"], 2)
            socket.send({"open": {"conversation": pad}})
            within(15, lambda: not node.running())
            socket.link.close()
    running = [node.running() for node in alpha.nodes]
    if all(running):
        return None
    last = [node.log().strip().splitlines()[-1][-70:] for node in alpha.nodes]
    return f"after two opens, nodes run: {running}. Last lines: {last}"


main(story)
