"""A restore shows an erased message again, although the old data's log has the erasure.

Ann erases a message, and every node is killed a few seconds later. The domain is restored with its
old data in place. With WHOLE=1 she erases the conversation and keeps its text in a successor. An
earlier scrub makes the next one wait. The control stops the nodes in good order."""

import os
import signal
import time

from access import back_up, restore
from erasing import SECRET
from rig import CONTROL, Rig, main, need


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    alpha.add("ann")
    pad = alpha.create("ann", "pad")
    path = f"/conversations/{pad}"
    alpha.save("ann", "PATCH", path, {"attributes": {"rules-wanted": "2"}})
    posted = alpha.post("ann", pad, SECRET)
    alpha.serving().cli("scrub")
    backup = back_up(alpha)
    if os.environ.get("WHOLE"):
        alpha.save("ann", "DELETE",
                   f"{path}/messages/{posted['message']}?version={posted['version']}")
        successor = alpha.save("ann", "POST", f"{path}/successor", {})
        alpha.save("ann", "POST", f"{path}/erasure",
                   {"confirm": pad, "successor": successor["conversation"]})
    else:
        alpha.save("ann", "POST", f"{path}/erasure/messages",
                   {"confirm": pad, "messages": [posted["message"]]})
    need(SECRET not in str(alpha.read("ann", pad)), "it was not erased")
    time.sleep(int(os.environ.get("WAIT", "5")))
    restore(alpha, backup, signal.SIGTERM if CONTROL else signal.SIGKILL)
    time.sleep(5)
    texts = alpha.read("ann", pad)
    if SECRET not in str(texts):
        return None
    return (f"Ann reads {texts}; status exits {alpha.serving().cli('status', check=False)[0]}; "
            f"erasures lists {alpha.serving().cli('erasures')[1]!r}")


main(story)
