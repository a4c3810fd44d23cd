"""The repeat of a saved write gets 404 if its author has left, and it waits 6 s at the node.

Bob sets the title under a key, and leaves. Both are repeated while the node is paused for 7 s.

--control: the node is paused for 2 s.
"""

import signal
import threading
import time

from links import start
from rig import CONTROL, Rig, main, need, until


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    rig.federate()
    alpha.add("ann")
    alpha.add("bob")
    node, path = alpha.nodes[0], "/conversations/" + alpha.create("ann", "plan", "bob@alpha.test")
    writes = [("PATCH", path, {"title": "Once"}),
              ("DELETE", path + "/participants/bob@alpha.test", None)]
    need([alpha.ask("bob", *write, write[0])[0] for write in writes] == [200, 200],
         "the writes were not saved")
    answers: list[tuple[str, int]] = []
    over = threading.Event()

    def repeat(method: str, url: str, body: object) -> None:
        while not over.is_set():
            answers.append((method, alpha.api("bob", method, url, body, method, node)[0]))

    for write in writes * 6:
        start(repeat, *write)
    for _ in range(4):
        enough = len(answers) + 60
        until("repeats are answered", lambda: len(answers) > enough)
        if any(400 <= code < 500 for _, code in answers):
            break
        node.send(signal.SIGSTOP)
        time.sleep(2 if CONTROL else 7)
        node.send(signal.SIGCONT)
    time.sleep(2)
    over.set()
    wrong = {it for it in answers if 400 <= it[1] < 500}
    return f"repeats of saved writes got {sorted(wrong)}" if wrong else None


main(story)
