"""Text overtakes a removal that was held before it, if the follower is upgraded meanwhile.

Beta runs 0.4.0, and the host is away. Bob removes Cat, and then types a secret in his open editor.
Both are held. Beta is upgraded, and the host returns. The removal should be saved first.
Writers' random ids decide, so twelve conversations are tried.

--control: Beta has always run this release.
--unfinished: Beta already runs this release when they are held, without `finish-upgrade`.
"""

import sys
import time

from rig import CONTROL, LATTICE, Rig, each, main, need, release, within
from sockets import Socket, Writer


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    beta = rig.domain("beta.test", 1, LATTICE if CONTROL else release("0.4.0"))
    rig.federate()
    each(alpha.add, ("ann", "cat"))
    beta.add("bob")

    def restart() -> None:
        beta.stop()
        beta.nodes[0].launcher = LATTICE
        beta.start()

    if "--unfinished" in sys.argv:
        restart()
    pads = [alpha.create("ann", f"pad{n}", "bob@beta.test", "cat@alpha.test") for n in range(12)]
    editors = {pad: Writer("bob@beta.test", pad) for pad in pads}
    for editor in editors.values():  # Over the range of real editors' ids.
        editor.head["writer"] <<= 5
    each(lambda pad: beta.save("bob", "GET", f"/conversations/{pad}"), pads)
    socket = Socket(beta.nodes[0], beta.tokens["bob"])
    socket.send(*(editor.post("hello") for editor in editors.values()))
    need(socket.expect("saved", 20, len(pads)), "the first keys were not saved")
    alpha.stop()
    for pad in pads:
        path = f"/conversations/{pad}/participants/cat@alpha.test?wait=0"
        need((said := beta.ask("bob", "DELETE", path, key=pad[11:]))[0] == 202, str(said))
    socket = Socket(beta.nodes[0], beta.tokens["bob"])
    socket.send(*(editor.post("SECRET") for editor in editors.values()))
    need(socket.expect("held", 20, len(pads)), "the secrets were not held")
    socket.link.close()
    time.sleep(45)  # Until idle copies have been stored.
    restart()
    alpha.start()

    def history(pad: str) -> str:
        return str(alpha.ask("ann", "GET", f"/conversations/{pad}/changes?after=2")[1])

    need(within(60, lambda: all("SECRET" in it and "remove" in it for it in map(history, pads)), 1),
         "not all was saved")
    early = [pad for pad in pads if history(pad).index("SECRET") < history(pad).index("remove")]
    return f"the secret was saved while Cat could read it in {len(early)} of 12" if early else None


main(story)
