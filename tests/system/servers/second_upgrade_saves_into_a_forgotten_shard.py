"""Edits that are saved during a second upgrade are lost, with no fault at all.

A domain of 0.3.0 is backed up, upgraded and split. The operator goes back as docs/operations.md
says: 0.3.0 restores the older backup. That leaves the folder `shards` in place. Later the domain is
upgraded again, one node at a time, while ann types. With the third node the forgotten shard elects
a leader, the gateways use it, and it answers `Saved`. With --control the domain had not split.
"""

import threading
import time

import shards
from rig import CONTROL, LATTICE, HarnessError, Node, Rig, main, need
from sockets import Socket, Writer
from upgrades import OLD, install, restore, upgraded_after_a_backup


def story(rig: Rig) -> str | None:
    domain, pad, backup = upgraded_after_a_backup(rig)
    time.sleep(3)
    if not CONTROL:
        shards.split(domain, 0)
    restore(domain, backup, [OLD] * 3)
    domain.post("ann", pad, "back on the last release")
    for node in domain.nodes[:2]:
        install(node, LATTICE)

    saved: dict[str, int] = {}
    shown: list[int] = []
    done = threading.Event()

    def visit(node: Node) -> None:
        """Opens the conversation, posts to it, and waits for the answer, over and over."""
        socket = Socket(node, domain.tokens["ann"])
        while not done.is_set():
            socket.heard.clear()
            socket.send({"open": {"conversation": pad}})
            if not (snapshot := socket.expect("snapshot", 0.3)):
                continue
            if node is domain.nodes[0]:
                shown.append(snapshot["version"])
            writer = Writer("ann@alpha.test", pad, snapshot)
            socket.send(writer.post(text := f"post {writer.head['writer']}"))
            answer = socket.expect("saved", 0.3)
            if answer and answer["writer"] == writer.head["writer"]:
                saved[text] = answer["version"]
            time.sleep(0.05)

    def type_at(node: Node) -> None:
        while not done.is_set():
            try:
                visit(node)
            except (HarnessError, OSError):
                time.sleep(0.05)

    typists = [threading.Thread(target=type_at, args=[node], daemon=True)
               for node in domain.nodes[:2]]
    for typist in typists:
        typist.start()
    install(domain.nodes[2], LATTICE)
    time.sleep(8)
    done.set()
    for typist in typists:
        typist.join()
    texts = domain.read("ann", pad)
    need(isinstance(texts, list) and len(saved) > 20,
         f"{len(saved)} posts were saved, and a read gets {texts}")
    assert isinstance(texts, list)
    lost = sorted(version for text, version in saved.items() if text not in texts)
    back = [(one, later) for one, later in zip(shown, shown[1:]) if later < one]
    if lost or back:
        return (f"{len(lost)} of {len(saved)} saved posts are gone (versions {lost}),"
                f" and opens at node 0 went back: {back}")
    return None


main(story)
