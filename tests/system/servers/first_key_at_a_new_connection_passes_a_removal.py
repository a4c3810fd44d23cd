"""An editor's first key passes its author's held removal, if it comes as the host's link returns.

While the host is away, Bob types in one editor and changes people in another: last he removes Cat.
All that is held. He then types secrets in new editors, while the host comes back. No secret may be
saved before the removal. The moment is short, so the story is told in many conversations at once.

--control: the secrets are all held before the host comes back.
"""

import json
import time

import links
from rig import CONTROL, Rig, each, main, need, until
from sockets import Socket, Writer

BOB = "bob@beta.test"


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    each(alpha.add, ("ann", "cat", "dan"))
    beta.add("bob")
    for attempt in range(3):
        pads = [alpha.create("ann", f"pad{attempt}-{n}", BOB, "cat@alpha.test") for n in range(40)]
        each(lambda pad: beta.save("bob", "GET", f"/conversations/{pad}"), pads)
        socket = Socket(beta.nodes[0], beta.tokens["bob"])
        editors = [(Writer(BOB, pad), Writer(BOB, pad)) for pad in pads]
        socket.send(*(editor.post("hello") for pair in editors for editor in pair))
        need(socket.expect("saved", 30, 2 * len(pads)), "the first keys were not saved")
        links.cut(rig, alpha)
        alpha.stop()
        of_people: list[dict[str, object]] = [
            {"set_participant": {"address": "dan@alpha.test", "role": "EDITOR"}},
            {"remove_participant": "cat@alpha.test"}]
        for change in of_people:
            for deltas in ([typist.post("key") for typist, _ in editors],
                           [manager.submit(change) for _, manager in editors]):
                socket.heard.clear()
                socket.send(*deltas)
                need(socket.expect("held", 30, len(pads)), "they were not held")
        alpha.start()
        socket = Socket(beta.nodes[0], beta.tokens["bob"])
        if not CONTROL:
            links.mend(rig, alpha)
        for _ in range(55):
            for pad in pads:
                socket.send(Writer(BOB, pad).post("SECRET"))
                time.sleep(0.002)
            if socket.expect("saved", 0):
                break
        time.sleep(2)
        links.mend(rig, alpha)
        until("nothing is held", lambda: not beta.save("bob", "GET", "/held")["held"])
        for pad in pads:
            changes = alpha.save("ann", "GET", f"/conversations/{pad}/changes?after=1&limit=200")
            texts = [json.dumps(change) for change in changes["changes"]]
            removal = next(n for n, text in enumerate(texts) if "cat@alpha.test" in text)
            if early := [text for text in texts[:removal] if "SECRET" in text]:
                return f"{pad} has {early[0]} before {texts[removal]}"
    return None


main(story)
