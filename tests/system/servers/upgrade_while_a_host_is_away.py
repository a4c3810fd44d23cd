"""Edits that wait for an absent host outlast an upgrade, a new signing key, and going back.

Alice and Carol post under each release while the link is cut, and Carol has been made a reader.
Back on the last release, Alice's posts must be saved once each, and Carol's kept as refused
text. The same must hold across the end of the upgrade. Either release must verify the history.

Tags: quick
"""

import links
from access import give
from rig import LAST_RELEASE, LATTICE, Rig, each, lattice, main, need, release, within
from upgrades import finish, install, old_federation

OLD = release(LAST_RELEASE)


def story(rig: Rig) -> str | None:
    alpha, beta = old_federation(rig, OLD)
    each(alpha.add, ("alice", "carol"))
    beta.add("bob")
    pad = beta.create("bob", "pad", "alice@alpha.test", "carol@alpha.test")
    path, held = f"/conversations/{pad}/messages", []

    def hold(when: str) -> None:
        for node in alpha.nodes:
            held.append(f"{when}, at port {node.port}")
            for user in ("alice", "carol"):
                answer = alpha.ask(user, "POST", path + "?wait=0", {"text": held[-1]},
                                   held[-1].replace(" ", "-"), node)
                need(answer[0] == 202, f"{user}'s post is not held {when}: {answer}")

    def part() -> None:
        give(beta, "bob", pad, "carol@alpha.test", "editor")
        alpha.save("carol", "PUT", f"/conversations/{pad}/read",
                   {"version": beta.save("bob", "GET", f"/conversations/{pad}")["version"]})
        links.cut(rig, beta)
        give(beta, "bob", pad, "carol@alpha.test", "reader")

    def fault_once_joined() -> str | None:
        links.mend(rig, beta)
        for node in alpha.nodes:
            def saved() -> object:
                texts = alpha.texts("alice", pad, node)
                return texts if isinstance(texts, int) else sorted(texts[1:])

            def refused() -> list[str]:
                page = alpha.save("carol", "GET", "/refused", node=node)
                return sorted(one["text"].strip() for one in page["refused"])

            if not within(60, lambda: saved() == refused() == sorted(held)):
                return f"of {held}, Alice reads {saved()}, and Carol keeps {refused()}"
        return None

    part()
    hold("before the upgrade")
    for node in alpha.nodes:
        install(node, LATTICE)
    hold("after the upgrade")
    alpha.tool("keys", "rotate", "--in-minutes", "0")
    for node in alpha.nodes:
        install(node, OLD)
    hold("after going back")
    if fault := fault_once_joined():
        return fault

    part()
    for count, node in enumerate(alpha.nodes, 1):
        install(node, LATTICE)
        hold(f"with {count} upgraded")
    finish(alpha.nodes[0])
    hold("after the finish")
    if fault := fault_once_joined():
        return fault

    alpha.nodes[0].cli("export", pad, rig.folder / "export")
    for launcher in (OLD, LATTICE):
        lattice("verify", rig.folder / "export", "--keys", beta.keys, launcher=launcher)
    return None


main(story)
