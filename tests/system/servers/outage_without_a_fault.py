"""A domain with no fault refuses a call, changes its leader, or calls one of its nodes slow.

Other cases repeat what gets 503, so they would pass. This one makes every call once, at each node
in turn, while the operator works and restarts the followers. It needs a machine with time to spare.
"""

import os
import threading
from concurrent.futures import ThreadPoolExecutor

from rig import Domain, Node, Rig, main, until


def use(alpha: Domain, pads: list[str], node: Node) -> list[str]:
    key = os.urandom(8).hex()
    answers = [node.admin("POST", "/accounts", [{"name": "u" + key}]),
               alpha.api("ann", "GET", "/conversations", node=node)]
    for path in (f"/conversations/{pad}" for pad in pads):
        answers += [alpha.api("ann", "POST", path + "/messages", {"text": key}, key, node),
                    alpha.api("ann", "GET", path, node=node)]
    return [f"{node.config.stem} answers {it}" for it in answers if not 200 <= it[0] < 300]


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 3), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    pads = [alpha.create("ann", "pad", "bob@beta.test"),
            beta.create("bob", "pad", "ann@alpha.test")]
    until("Ann has both", lambda: alpha.texts("ann", pads[1]) == ["first"])
    leader = alpha.leader()
    term = leader.status()["term"]
    wrong: list[str] = []
    in_use, turn, done = list(alpha.nodes), threading.Lock(), threading.Event()

    def keep_using() -> None:
        while not done.wait(0.2):
            with turn:
                wrong.extend(problem for node in in_use for problem in use(alpha, pads, node))

    def command(node: Node, *words: object) -> None:
        code, said = node.cli(*words, check=False)
        if code:
            wrong.append(f"{words[0]} exits {code}: {said}")

    with ThreadPoolExecutor(1) as pool:
        using = pool.submit(keep_using)
        try:
            for node in alpha.nodes:
                command(node, "backup", rig.folder / f"backup{node.port}")
                command(node, "export", pads[0], rig.folder / f"export{node.port}")
                command(node, "status")
            for node in (node for node in alpha.nodes if node is not leader):
                until("it may stop", lambda: node.cli("may-stop", check=False)[0] == 0)
                with turn:
                    in_use.remove(node)
                node.stop()
                node.start()
                until("it is back", node.ready)
                in_use.append(node)
        finally:
            done.set()
        using.result()
    if leader.status().get("term") != term:
        wrong.append("there was an election")
    return "; ".join(wrong[:5]) or None


main(story)
