"""A node that goes back a release, and comes forward again, must search today's text in both.

Each release leaves its index behind, and the other then changes the text.

Tags: long
"""

import time

from rig import LAST_RELEASE, LATTICE, Rig, main, need, release, within
from upgrades import install

OLD = release(LAST_RELEASE)


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1, OLD)
    rig.federate()
    node = alpha.nodes[0]
    alpha.add("ann")
    alpha.add("ben")
    pad, other = alpha.create("ann", "pad", "ben@alpha.test"), alpha.create("ann", "other")
    wrong: list[str] = []

    def expect(when: str, user: str, query: str, *ids: str) -> None:
        code, page = alpha.api(user, "GET", f"/conversations?q={query}")
        need(code == 200, f"a search answers {code}")
        found = [entry["id"] for entry in page["conversations"]]
        if found != list(ids):
            wrong.append(f"{when}, {user}'s search for '{query}' finds {found}")

    alpha.post("ann", pad, "apple")
    expect("at first", "ann", "banana")

    install(node, LATTICE)
    alpha.post("ann", pad, "banana")
    need(within(200, lambda: list(node.data.glob("index/segments*"))), "no index is kept")
    expect("upgraded", "ben", "apple+banana", pad)

    install(node, OLD)
    expect("back", "ben", "apple+banana", pad)
    alpha.save("ann", "DELETE", f"/conversations/{pad}/participants/ben@alpha.test")
    alpha.post("ann", pad, "cherry")
    alpha.save("ann", "PUT", f"/conversations/{other}/participants/ben@alpha.test",
               {"role": "reader"})

    install(node, LATTICE)
    for _ in range(5):  # The first answers may come before the index is open.
        expect("forward", "ann", "apple+cherry", pad)
        expect("forward", "ben", "apple")
        expect("forward", "ben", "", other)
        time.sleep(0.5)
    return "; ".join(wrong) or None


if __name__ == "__main__":
    main(story)
