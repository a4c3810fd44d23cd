"""An author's second upload of a file has no hour to be attached, if it came before the first post.

Ann uploads a report twice, for two messages. She posts the first and erases it. Her second message
is then saved with a file that no server has. In the control she uploads again after the post.

Tags: known issue
"""

import time

from erasing import erase
from rig import CONTROL, Rig, main, need


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    rig.federate()
    alpha.add("ann")
    pad = alpha.create("ann", "pad")
    path = f"/conversations/{pad}"

    def upload() -> dict[str, str]:
        return dict(alpha.save("ann", "POST", f"{path}/files?name=report.txt", b"the report"))

    first, second = upload(), None if CONTROL else upload()
    pasted = alpha.save("ann", "POST", f"{path}/messages", {"spans": [first["span"]]})
    second = second or upload()
    need(erase(alpha, "ann", pad, pasted["message"])[0] == 200, "the erasure was refused")
    time.sleep(3)
    posted = alpha.ask("ann", "POST", f"{path}/messages", {"spans": [second["span"]]})
    got = alpha.ask("ann", "GET", f"{path}/files/{second['digest']}")
    if posted[0] == 201 and got != (200, b"the report"):
        return f"her second upload and message were saved, and the file gets {got}"
    return None


main(story)
