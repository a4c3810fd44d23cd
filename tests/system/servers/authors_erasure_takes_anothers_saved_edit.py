"""Cat, an editor, erases a message of her own while Bob adds words to it. erasure.md lets an
author erase only a message that nobody else has edited. So either Bob's edit comes first and she
gets 403, or it comes after the erasure and stays. But his edit is saved first, and her erasure
then takes it out of the history for good. In the control she asks once his edit is saved.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor

import rig


def story(r: rig.Rig) -> str | None:
    alpha = r.domain("alpha.test", 3)
    r.federate()
    rig.each(alpha.add, ["ann", "bob", "cat"])
    conversation = alpha.create("ann", "notes", "bob@alpha.test", "cat@alpha.test")
    path, node = f"/conversations/{conversation}", alpha.leader()
    alpha.save("ann", "PATCH", path, {"attributes": {"rules-wanted": "2"}})
    with ThreadPoolExecutor(1) as beside:
        for tries in range(1, 301):
            own = alpha.post("cat", conversation, "draft", node)
            edit = beside.submit(
                alpha.save, "bob", "PATCH", f"{path}/messages/{own['message']}",
                {"version": own["version"], "edits": [{"position": 0, "insert": "Bob's words "}]},
                node)
            edit.result() if rig.CONTROL else time.sleep(random.uniform(0, 0.006))
            code, erased = alpha.ask("cat", "POST", f"{path}/erasure/messages",
                                     {"confirm": conversation, "messages": [own["message"]]},
                                     node=node)
            rig.need(code in (200, 403), f"{code} {erased}")
            saved = edit.result()["version"]
            if code == 200 and saved < erased["version"]:
                left = alpha.read("bob", conversation)
                return (f"in try {tries}, Bob's edit was saved at {saved}, Cat erased it at "
                        f"{erased['version']}, and it reads {left!r}")
    return None


rig.main(story)
