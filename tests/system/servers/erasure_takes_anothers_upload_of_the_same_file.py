"""Erasing a message destroys a file that someone else has uploaded and is about to attach.

Ann's message has a password and a report. Bob uploads the same report, and is told that it is
saved. Ann erases her message. Bob's message is then saved with a file that no server has.
In the control Bob uploads it after the erasure."""

import time

from erasing import erase
from rig import CONTROL, Rig, main, need


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    rig.federate()
    alpha.add("ann")
    alpha.add("bob")
    pad = alpha.create("ann", "pad", "bob@alpha.test")
    path = f"/conversations/{pad}"

    def upload(user: str) -> dict[str, str]:
        return dict(alpha.save(user, "POST", f"{path}/files?name=report.txt", b"the report"))

    spans = [{"text": "the password is hunter2 "}, upload("ann")["span"]]
    pasted = alpha.save("ann", "POST", f"{path}/messages", {"spans": spans})
    file = None if CONTROL else upload("bob")
    need(erase(alpha, "ann", pad, pasted["message"])[0] == 200, "the erasure was refused")
    time.sleep(3)
    file = file or upload("bob")

    posted = alpha.ask("bob", "POST", f"{path}/messages", {"spans": [file["span"]]})
    got = alpha.ask("bob", "GET", f"{path}/files/{file['digest']}")
    if posted[0] == 201 and got != (200, b"the report"):
        return f"Bob's upload and message were saved, and his file gets {got}"
    return None


main(story)
