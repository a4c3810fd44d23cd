"""A domain with shards and an added node loses something while it is upgraded, or goes back.

It splits once more while the releases are mixed. The upgrade cannot be finished while the added
node is old, and afterwards that node cannot go back.

Tags: long
"""

from rig import LAST_RELEASE, LATTICE, NEWEST_FORMAT, Rig, main, need, release, until
from shards import add_node, allow_splits, split
from upgrades import finish, install, refusal

OLD = release(LAST_RELEASE)


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 3, OLD), rig.domain("beta.test", 1, OLD)
    allow_splits(alpha)
    rig.federate()
    alpha.add("alice")
    beta.add("bob")
    pads = [alpha.create("alice", f"pad{number}", "bob@beta.test") for number in range(8)]
    saved = ["first"]
    split(alpha, 0)
    split(alpha, 1)
    added = add_node(rig, alpha, 3)

    def write(text: str) -> None:
        saved.append(text)
        for pad in pads:
            beta.post("bob", pad, text)

    for launcher in LATTICE, OLD:
        for node in alpha.nodes:
            install(node, launcher)
            write(f"step {len(saved)}")
    for node in alpha.nodes[:3]:
        install(node, LATTICE)
    split(alpha, 2)
    write("split")
    code, said = finish(alpha.nodes[0], check=False)
    if not code or "node 3" not in said:
        return f"with an old added node, finish-upgrade says: {said}"

    install(added, LATTICE)
    until("it is finished", lambda: finish(alpha.nodes[0], check=False)[0] == 0)
    until("no node is upgrading", lambda: not any(it.status()["upgrading"] for it in alpha.nodes))
    write("finished")
    for node in alpha.nodes:
        for pad in pads:
            if (found := alpha.read("alice", pad, node)) != saved:
                return f"{pad} reads {found}"
    added.stop()
    need(NEWEST_FORMAT in refusal(added, OLD), "the last release does not name the format")
    return None


main(story)
