"""An erasure in the old conversation destroys the files of a successor that is already saved.

Ann continues a conversation with twelve files of 10 MB, and is answered 201. She then erases their
message in the old one. The successor copies its files in the background, and the erasure does not
wait for that. In the control she first downloads them from the successor."""

import os
import time

from erasing import erase
from rig import CONTROL, Rig, main, need


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    rig.federate()
    alpha.add("ann")
    pad = alpha.create("ann", "pad")
    path = f"/conversations/{pad}"
    files = [alpha.save("ann", "POST", f"{path}/files?name={i}.bin", os.urandom(10_000_000))
             for i in range(12)]
    posted = alpha.save("ann", "POST", f"{path}/messages", {"spans": [f["span"] for f in files]})
    alpha.save("ann", "POST", f"{path}/successor", {"name": "next"})

    def statuses() -> list[int]:
        return [alpha.ask("ann", "GET", f"/conversations/alpha.test/next/files/{f['digest']}")[0]
                for f in files]

    need(not CONTROL or set(statuses()) == {200}, "the files are not copied")
    need(erase(alpha, "ann", pad, posted["message"])[0] == 200, "the erasure was refused")
    time.sleep(10)
    need(alpha.read("ann", "alpha.test/next") == ["first", "\ufffc" * 12], "it lacks the message")
    got = statuses()
    return None if set(got) == {200} else f"the successor was saved, and its files get {got}"


main(story)
