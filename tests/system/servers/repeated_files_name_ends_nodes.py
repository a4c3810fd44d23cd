"""One legal message, whose files' names a search spells out, ends its host's node and a follower's.

Ann writes 40,000 items, every other one bold, and one format names them all as the same file.
Its name is 255 times a ligature that folds to 18 letters.

Right: both nodes go on serving, and searches answer. Wrong: they run out of memory.

--control: the format gives the name under a key that means nothing.
"""

import time

from access import give
from rig import CONTROL, Rig, main, within


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    pad = alpha.create("ann", "pad")
    give(alpha, "ann", pad, "bob@beta.test", "reader")
    made = alpha.post("ann", pad, "\ufffc" * 40_000)
    path = f"/conversations/{pad}/messages/{made['message']}"
    for start in range(0, 40_000, 10_000):
        edits = [{"position": at, "format": 1, "attributes": {"bold": "1"}}
                 for at in range(start, start + 10_000, 2)]
        alpha.save("ann", "PATCH", path, {"version": made["version"], "edits": edits})
    named = {"file": "0" * 64, "other" if CONTROL else "file-name": "\ufdfa" * 255}
    edits = [{"position": 0, "format": 40_000, "attributes": named}]
    alpha.save("ann", "PATCH", path, {"version": made["version"], "edits": edits})
    nodes = alpha.nodes + beta.nodes
    within(20, lambda: not any(node.running() for node in nodes))
    print("Running before any search:", [node.running() for node in nodes])
    for domain, user in (alpha, "ann"), (beta, "bob"):
        began = time.monotonic()
        code = domain.api(user, "GET", "/conversations?q=first", node=domain.nodes[0])[0]
        print(f"{user}'s search got {code} after {time.monotonic() - began:.1f} s")
    time.sleep(5)
    ended = [node for node in nodes if not node.running()]
    for node in ended:
        print(node.log()[-300:])
        node.start()
    again = ended and within(40, lambda: not any(node.running() for node in ended))
    return f"{len(ended)} of 2 nodes ended; again after a restart: {again}" if ended else None


main(story)
