"""A keyed write that is saved gets 4xx, "nothing changed", when it is repeated across the upgrade.

One node of three is upgraded. A hook, a Markdown post and a creation are each saved at a node of
one release, and repeated under the same key at a node of the other, and after `finish-upgrade`.
Each repeat must get its first answer. In the control all run this release.
"""

from rig import CONTROL, LAST_RELEASE, LATTICE, Node, Rig, call, main, need, release, steadily
from upgrades import finish, install

BADGE = "[![build](http://127.0.0.1:22999/badge.svg)](http://127.0.0.1:22999/run/7) passed"


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3, LATTICE if CONTROL else release(LAST_RELEASE))
    rig.federate()
    alpha.add("ann")
    pad = alpha.create("ann", "alerts")
    limits = {"label": "alerts", "access": "hook", "conversation": pad}
    hook = alpha.save("ann", "POST", "/tokens", limits)["hook"]
    writes = {
        "hook": (hook, "", {"text": "See http://127.0.0.1:22999/Raft_(algorithm)"}),
        "markdown": (f"/v1/conversations/{pad}/messages", alpha.tokens["ann"], {"markdown": BADGE}),
        "creation": ("/v1/conversations", alpha.tokens["ann"], {"text": "new"})}
    new, old, third = alpha.nodes
    install(new, LATTICE)
    wrong = []
    answers: dict[str, tuple[int, object]] = {}

    def send(kind: str, key: str, node: Node) -> tuple[int, object]:
        return steadily(lambda: call(node.port, "POST", *writes[kind], kind + key))

    def repeat(kind: str, key: str, node: Node, when: str) -> None:
        if (again := send(kind, key, node)) != answers[kind + key]:
            print(again)
            wrong.append(f"{kind}, first at the {key} node, gets {again[0]} {when}")

    for kind in writes:
        for key, first, second in ("old", old, new), ("new", new, old):
            answers[kind + key] = send(kind, key, first)
            need(answers[kind + key][0] < 300, "the first try failed")
            repeat(kind, key, second, "at the other")
    install(old, LATTICE)
    install(third, LATTICE)
    finish(new)
    for kind in writes:
        for key in "old", "new":
            repeat(kind, key, old, "after the upgrade")
    print(alpha.read("ann", pad))
    return "; ".join(wrong) or None


main(story)
