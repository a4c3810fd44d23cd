"""A node's old machine comes back after it was replaced, and both count as that node.

Node 0 dies, and is replaced as the guide says: an empty machine with the same number. The old one
then boots again, comes to lead, and is switched off, while people write through nodes 1 and 2. It
is a race, so that is repeated. In the control the old machine stays off, and it is the new one that
leads and is switched off.
"""

import os
import signal
import threading
import time
from collections import defaultdict

from rig import CONTROL, Domain, Node, Rig, main, need, within

ROUNDS = 8


def replacement(rig: Rig, old: Node) -> Node:
    """Other ports stand in for another machine. Node 0 dials its siblings, so that is enough."""
    config = old.config.with_name("new0.toml")
    port = rig.base + 50
    config.write_text(
        old.config.read_text().replace("data0", "new0")
        + f'[listen]\nclients = "127.0.0.1:{port}"\nsiblings = "127.0.0.1:{port + 1}"\n')
    return Node(config, port, old.data.with_name("new0"), old.secret)


def write(alpha: Domain, node: Node, pad: str, saved: dict[str, int],
          done: threading.Event) -> None:
    while not done.wait(0.005):
        text = f"{node.config.stem}-{os.urandom(4).hex()}"
        code, answer = alpha.api("alice", "POST", f"/conversations/{pad}/messages?wait=1",
                                 {"text": text}, text, node)
        if code == 201:
            saved[text] = answer["version"]


def clashes(saved: dict[str, int]) -> dict[int, list[str]]:
    at = defaultdict(list)
    for text, version in list(saved.items()):
        at[version].append(text)
    return {version: texts for version, texts in at.items() if len(texts) > 1}


def hand_over_to(node: Node, others: list[Node]) -> bool:
    for other in others:
        if other.status().get("leading"):
            other.admin("POST", "/step-down")
            break
    return within(0.6, lambda: node.status().get("leading"))


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    alpha.add("alice")
    pad = alpha.create("alice", "pad")
    old, *siblings = alpha.nodes
    new = replacement(rig, old)
    alpha.nodes.append(new)
    present = [*siblings, new]
    old.stop(signal.SIGKILL)
    new.start()

    def all_serve() -> bool:
        return all(node.ready() for node in present)

    need(within(60, all_serve), "the new node does not serve")
    saved: dict[str, int] = {}
    done = threading.Event()
    writers = [threading.Thread(target=write, args=(alpha, node, pad, saved, done), daemon=True)
               for node in siblings for _ in range(4)]
    for writer in writers:
        writer.start()
    victim = new if CONTROL else old
    for attempt in range(1, ROUNDS + 1):
        if not CONTROL:
            old.start()
        others = [node for node in present if node is not victim]
        within(15, lambda: victim.ready() or not victim.running())
        led = victim.ready() and within(15, lambda: hand_over_to(victim, others))
        time.sleep(0.5)
        victim.stop(signal.SIGKILL)
        if CONTROL:
            new.start()
        time.sleep(2)
        print(f"round {attempt}: the machine that was switched off led: {led}", flush=True)
        if clashes(saved) or not within(15, all_serve):
            break
    done.set()
    for writer in writers:
        writer.join()
    for node in present:
        if not node.running():
            print(node.config.stem, "has died, and starts again as under systemd")
            node.start()
    within(15, all_serve)
    seen = [alpha.texts("alice", pad, node) for node in present]
    lacking = [texts if isinstance(texts, int) else sorted(set(saved) - set(texts))
               for texts in seen]
    print(f"{len(saved)} saved; saved at one version: {list(clashes(saved).items())[:3]}")
    print("saved posts that nodes 1, 2 and the new 0 lack (or their status):", str(lacking)[:600])
    if clashes(saved) or any(lacking):
        return "saved posts share a version or are gone, or a node does not serve"
    return None


if __name__ == "__main__":
    main(story)
