"""A stream goes on past its reader's removal, and shows what a blocked person then adds her to.

While the link is down, Ann removes Bea. Mal, whom Bea has blocked, adds her and writes.
Right: the stream ends at the removal. Wrong: it shows Mal's text, while reads answer 404.

--control: Bea's server hears of the removal before Mal acts.
"""

import contextlib
import http.client
import time

import links
from access import give, remove
from rig import CONTROL, Rig, main, within


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("ann")
    alpha.add("mal")
    beta.add("bea")
    pad = alpha.create("ann", "pad", "bea@beta.test", "mal@alpha.test")
    beta.save("bea", "PUT", "/blocks/mal@alpha.test")
    beta.post("bea", pad, "Please take me out.")
    link = http.client.HTTPConnection("127.0.0.1", beta.nodes[0].port)
    link.request("GET", f"/v1/conversations/{pad}/events",
                 headers={"Authorization": "Bearer " + beta.tokens["bea"]})
    events, lines = link.getresponse(), list[bytes]()

    def follow() -> None:
        with contextlib.suppress(OSError, http.client.HTTPException):
            lines.extend(events)

    reader = links.start(follow)
    time.sleep(1)
    if not CONTROL:
        links.cut(rig, alpha)
    remove(alpha, "ann", pad, "bea@beta.test")
    time.sleep(1)
    give(alpha, "mal", pad, "bea@beta.test", "editor")
    alpha.post("mal", pad, "You cannot hide.")
    links.mend(rig, alpha)
    within(30, lambda: not reader.is_alive())
    print(lines[-3:], beta.read("bea", pad))
    return "her stream showed Mal's text" if b"cannot hide" in b"".join(lines) else None


main(story)
