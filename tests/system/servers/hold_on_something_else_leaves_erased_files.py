"""A domain says `erased`, and users still download the erased files.

Ann erases messages that name 300 files, of which ten are uploaded, to save time. Others write
elsewhere, and the operator places holds on other conversations. The files go in steps of 256.
A step that meets a new hold is skipped, and the next and the drop go on without it.
In the control no hold is placed."""

import itertools
import os
import threading
from functools import partial

from erasing import erase, state
from links import start
from rig import CONTROL, Domain, Rig, each, main, need, within

TRIES = 150


def erase_many(alpha: Domain, tries: int) -> tuple[str, list[str]]:
    node, pad = alpha.leader(), alpha.create("ann", f"pad{tries}")
    path = f"/conversations/{pad}"
    files = [alpha.save("ann", "POST", f"{path}/files?name={i}.txt", b"file %d" % i, node)
             for i in range(10)]
    spans = [one["span"] for one in files]
    spans += [{"text": "\ufffc", "attributes": {"file": os.urandom(32).hex()}} for _ in range(290)]
    messages = [alpha.save("ann", "POST", f"{path}/messages", {"spans": some}, node)["message"]
                for some in (spans[:150], spans[150:])]
    need(erase(alpha, "ann", pad, *messages)[0] == 200, "the erasure was refused")
    need(within(60, lambda: state(alpha, pad, True) in ("erasing", "erased")), "it is not dropped")
    return pad, [one["digest"] for one in files]


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    alpha.add("ann")
    alpha.add("bob")
    node, ended = alpha.leader(), threading.Event()

    def write(chat: str) -> None:
        while not ended.is_set():
            alpha.post("bob", chat, "hello", node)

    def place() -> None:
        for i in itertools.count():
            if CONTROL or ended.wait(0.01):
                return
            node.admin("PUT", f"/holds?conversation=b.test/other{i % 100}")

    others = [start(partial(write, alpha.create("bob", f"chat{i}"))) for i in range(3)]
    others.append(start(place))
    pads = dict(erase_many(alpha, tries) for tries in range(TRIES))
    ended.set()
    each(threading.Thread.join, others)
    said = node.cli("scrub")[1].splitlines()[-1]
    need(within(60, lambda: all(state(alpha, pad, True) == "erased" for pad in pads)), "no end")
    left = {pad: count for pad, files in pads.items() if (count := sum(
        alpha.ask("ann", "GET", f"/conversations/{pad}/files/{one}")[0] == 200 for one in files))}
    if left:
        return f"all are erased, the scrub says {said!r}, and Ann downloads so many files: {left}"
    return None


main(story)
