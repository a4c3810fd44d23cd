"""One count of a person's messages in a successor stops all other conversations of its host.

Ann continues a conversation of 100,000 short messages. Bob, an editor, asks how many of his own he
could erase there, as the dialog does. Cat meanwhile posts in another conversation, and must not
wait for that. In the control Bob asks the same of the original.

Tags: by name
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import rig as harness
from editors import Editor
from rig import CONTROL, Rig, each, main, need

MESSAGES = int(os.environ.get("MESSAGES", "100000"))
harness.OPTIONS = "-Xms192m -Xmx3g -XX:ActiveProcessorCount=2 -XX:MaxRAM=8g"


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    each(alpha.add, ("ann", "bob", "cat"))
    pad, other = alpha.create("ann", "pad", "bob@alpha.test"), alpha.create("cat", "other")
    editor = Editor(alpha, "ann", pad)
    for first in range(1, MESSAGES, 1000):
        ops: list[Any] = [op for n in range(first, first + 1000) for op in (
            {"add_message": {"id": n}},
            {"edit": {"message": n, "steps": [{"insert": {"text": f"Build {n} has passed."}}]}})]
        need(editor.submit(*ops) == "saved", "the messages were not saved")
    alpha.post("bob", pad, "Bob's")
    heir = alpha.save("ann", "POST", f"/conversations/{pad}/successor", {"name": "heir"})
    time.sleep(3)

    path = f"/conversations/{pad if CONTROL else heir['conversation']}/erasure/messages"
    leader, waits = alpha.leader(), []
    with ThreadPoolExecutor(1) as beside:
        asked = beside.submit(alpha.api, "bob", "GET", f"{path}?author=bob@alpha.test")
        end = time.monotonic() + 3
        while time.monotonic() < end or not asked.done():
            began = time.monotonic()
            alpha.post("cat", other, "hello")
            waits.append(time.monotonic() - began)
            time.sleep(0.05)
    stayed = alpha.leader() is leader
    said = (f"the count got {asked.result()}, Cat waited up to {max(waits):.1f} s, and the leader "
            f"{'stayed' if stayed else 'changed'}")
    print(said)
    return said if asked.result()[0] != 200 or max(waits) > 1 or not stayed else None


main(story)
