"""Held writes swap after a restart, if all nodes run this release but the upgrade is unfinished.

Beta has gone from 0.4.0 to this release. While the host is down, Bob sets a title to 0, 1 ... 9,
each after the last was answered as `held`. Beta is backed up, its node restarts, and the host
returns. The title should be 9, and ten posts made beside them should be in order.

--control: the upgrade is finished before Bob writes.
"""

import time

from rig import CONTROL, LATTICE, Rig, main, need, release, until


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1, release("0.4.0"))
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    pad = alpha.create("ann", "pad", "bob@beta.test")
    beta.post("bob", pad, "hello")
    beta.stop()
    beta.nodes[0].launcher = LATTICE
    beta.start()
    if CONTROL:
        beta.nodes[0].cli("finish-upgrade")
    alpha.stop()
    sent = [str(n) for n in range(10)]
    writes = [write for n in sent for write in (("PATCH", "", {"title": n}, f"t{n}"),
                                                ("POST", "/messages", {"text": n}, f"m{n}"))]

    def codes() -> set[int]:
        return {beta.ask("bob", method, f"/conversations/{pad}{tail}?wait=0", body, key)[0]
                for method, tail, body, key in writes}

    need(codes() == {202}, "the writes were not held")
    beta.nodes[0].cli("backup", rig.folder / "backup")
    time.sleep(15)
    beta.stop()
    beta.start()
    alpha.start()
    until("all are saved", lambda: codes() <= {200, 201})
    read = alpha.save("ann", "GET", f"/conversations/{pad}")
    texts = [message["text"] for message in read["messages"][2:]]
    return None if texts == sent else f"the posts are {texts}"


main(story)
