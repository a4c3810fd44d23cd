"""A successor that its host has no room for gets 413, but is made in part, with everyone in it.

The origin has 40 passages under long links, from 0.4.0, on a node of 1.25 GiB. More memory does
not let the call's key finish the copy.

--control: it has 20 passages.
"""

import rig as harness
from rig import CONTROL, LATTICE, Rig, each, main, release
from upgrades import finish, install


def story(rig: Rig) -> str | None:
    roomy = harness.OPTIONS.replace("-Xmx768m", "-Xmx1600m")
    harness.OPTIONS = "-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 -XX:MaxRAM=1280m"
    alpha = rig.domain("alpha.test", 1, release("0.4.0"))
    rig.federate()
    each(alpha.add, ("ann", "bob"))
    pad = alpha.create("ann", "pad", "bob@alpha.test")
    path = f"/conversations/{pad}"
    for number in range(20 if CONTROL else 40):
        link = {"link": f"http://127.0.0.1:{rig.base + 50}/{number}?" + "q" * 2000}
        alpha.save("ann", "POST", f"{path}/messages",
                   {"spans": [{"text": "word " * 200, "attributes": link}]})
    install(alpha.nodes[0], LATTICE)
    finish(alpha.nodes[0])
    first = alpha.ask("ann", "POST", f"{path}/successor", {"name": "next"}, "key")
    made = alpha.read("bob", "alpha.test/next")
    if made == (alpha.read("bob", pad) if first[0] == 201 else 404):
        return None
    harness.OPTIONS = roomy
    install(alpha.nodes[0], LATTICE)
    again = alpha.ask("ann", "POST", f"{path}/successor", {"name": "next"}, "key")
    anew = alpha.ask("ann", "POST", f"{path}/successor", {"name": "next"}, "other")
    count = len(made) if isinstance(made, list) else made
    return (f"it gets {first}, but Bob is in a successor with {count} of 41 messages. "
            f"With more memory its repeat gets {again[0]}, and a new key {anew}")


main(story)
