"""Cat, an editor, erases a message of her own while Bob adds words to it. The erasure comes first,
and is done. But she is answered 403 `forbidden`, which says that she may not, and that nothing
changed. In the control Bob edits once she has her answer.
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
    end = time.monotonic() + 90
    with ThreadPoolExecutor(1) as beside:
        for tries in range(1, 601):
            own = alpha.post("cat", conversation, "draft", node)
            message = f"{path}/messages/{own['message']}"
            erasure = beside.submit(alpha.api, "cat", "POST", f"{path}/erasure/messages",
                                    {"confirm": conversation, "messages": [own["message"]]},
                                    "", node)
            erasure.result() if rig.CONTROL else time.sleep(random.uniform(0, 0.003))
            alpha.save("bob", "PATCH", message,
                       {"version": own["version"], "edits": [{"position": 0, "insert": "Bob's "}]},
                       node)
            if erasure.result()[0] == 403:
                left = alpha.save("cat", "GET", message)["message"]["text"]
                if "draft" not in left:
                    return f"in try {tries}, Cat got 403, and the message reads {left!r}"
            if time.monotonic() > end:
                break
    return None


rig.main(story)
