"""A node cannot be rebuilt by a sibling that runs the other release.

An emptied node of this release is rebuilt by siblings on the last one. Those are then upgraded, and
rebuild it while it runs the last. Then it is rebuilt with all on this one, and goes back.
"""

import re
import shutil

from rig import LAST_RELEASE, LATTICE, Node, Rig, call, main, need, release, within
from upgrades import install

OLD = release(LAST_RELEASE)


def has_cut_its_log(node: Node) -> bool:
    page = str(call(node.port, "GET", "/metrics", node.secret)[1])
    size = re.search(r"lattice_log_bytes\S* ([0-9][0-9.E]*)", page)
    return size is not None and float(size[1]) < 27e6


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3, OLD)
    rig.federate()
    alpha.add("alice")
    pads = [alpha.create("alice", f"pad{i}") for i in range(70)]
    paste = "x" * 100_000
    for pad in pads * 4:
        alpha.post("alice", pad, paste)
    taker, *donors = alpha.nodes

    for given, taken in (OLD, LATTICE), (LATTICE, OLD), (LATTICE, LATTICE):
        for donor in donors:
            install(donor, given)
        alpha.post("alice", pads[0], "A log is cut only as it grows.")
        need(within(120, lambda: all(map(has_cut_its_log, donors))), "the logs are whole")
        taker.lose_power()
        shutil.rmtree(taker.data)
        before = len(taker.log())
        taker.launcher = taken
        taker.start()
        if not within(90, taker.ready):
            return f"{taken} is not rebuilt by {given}: {taker.status().get('state')}"
        need("The store is rebuilt" in taker.log()[before:], "it caught up from the log")
        install(taker, OLD)
        if any(alpha.texts("alice", pad, taker) != ["first", *[paste] * 4] for pad in pads[1:]):
            return f"{taken} lacks text after a rebuild by {given}"
        if taker.log()[before:].count("The store is rebuilt") > 1:
            return f"what {taken} took from {given} had to be rebuilt again"
    return None


if __name__ == "__main__":
    main(story)
