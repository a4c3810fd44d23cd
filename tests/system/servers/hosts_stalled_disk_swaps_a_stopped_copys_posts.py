"""While the host's disk stalls, a stopped copy's short post passes the long one before it.

Three conversations are stopped at Beta, which has removed Gamma's root. The host's syncs hang for
half a minute. Meanwhile Bob posts 6 KB and then a line in one, and 6 KB and leaves in the next.
In the third he pastes and removes Cat in an editor, and then posts a secret.
The host should save each in that order.

--control: the disk does not stall.
--live: the copies are not stopped.
"""

import sys
import time

from links import start
from preloaded import compiled, preloading
from rig import CONTROL, Rig, each, main, need, until, within
from sockets import Socket, Writer

STALL = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static void stall(void) { while (access(getenv("STALL"), F_OK) == 0) usleep(20000); }
int fsync(int file) { stall(); return syscall(SYS_fsync, file); }
int fdatasync(int file) { stall(); return syscall(SYS_fdatasync, file); }
"""


def story(rig: Rig) -> str | None:
    alpha, beta, gamma = (rig.domain(f"{name}.test", 1) for name in ("alpha", "beta", "gamma"))
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    gamma.add("gus")
    pads = [alpha.create("ann", f"pad{n}", "bob@beta.test", "gus@gamma.test") for n in range(3)]
    alpha.add("cat")
    alpha.save("ann", "PUT", f"/conversations/{pads[2]}/participants/cat@alpha.test",
               {"role": "reader"})
    busy = alpha.create("ann", "busy")
    each(lambda pad: beta.save("bob", "GET", f"/conversations/{pad}"), pads)
    if "--live" not in sys.argv:
        beta.tool("trust", "remove", gamma.name)
        time.sleep(8)
        for pad in pads:
            gamma.post("gus", pad, "hello")
            until("it is stopped", lambda: beta.save(
                "bob", "GET", f"/conversations/{pad}")["copy"]["state"] == "stopped")
    gamma.stop()
    stall = rig.folder / "stall"
    alpha.stop()
    with preloading(compiled(rig, STALL), STALL=str(stall)):
        alpha.start()
    linked = alpha.create("ann", "linked", "bob@beta.test")
    until("the link is up", lambda: beta.ask("bob", "GET", f"/conversations/{linked}")[0] == 200)

    def write(pad: str, method: str, end: str, body: object, key: str) -> None:
        said = beta.ask("bob", method, f"/conversations/{pad}{end}?wait=0", body, key)
        need(said[0] == 202, str(said))

    if not CONTROL:
        stall.touch()
    for n in range(6):  # Others write too.
        start(alpha.post, "ann", busy, str(n))
        time.sleep(0.2)
    for pad in pads[:2]:
        write(pad, "POST", "/messages", {"text": "LONG" + "x" * 6000}, "long" + pad[-1])
    write(pads[0], "POST", "/messages", {"text": "SHORT"}, "short")
    write(pads[1], "DELETE", "/participants/bob@beta.test", None, "leave")
    editor, socket = Writer("bob@beta.test", pads[2]), Socket(beta.nodes[0], beta.tokens["bob"])
    socket.send(editor.post("x" * 6000), editor.submit({"remove_participant": "cat@alpha.test"}))
    until("it is held", lambda: socket.expect("nothing", 0.1) or any(
        it["number"] == 2 for it in socket.all("held") + socket.all("saved")))
    write(pads[2], "POST", "/messages", {"text": "SECRET"}, "secret")
    time.sleep(30)
    stall.unlink(missing_ok=True)

    def history(pad: str) -> str:
        return str(alpha.ask("ann", "GET", f"/conversations/{pad}/changes?after=1")[1])

    need(within(60, lambda: "LONG" in (it := history(pads[0])) and "SHORT" in it, 1), "not saved")
    need(within(60, lambda: "remove" in history(pads[1]), 1), "Bob has not left")
    time.sleep(3)
    wrong = []
    if history(pads[0]).index("SHORT") < history(pads[0]).index("LONG"):
        wrong.append("the posts are swapped")
    if "LONG" not in history(pads[1]):
        wrong.append("the departure passed the post, which was refused")
    need(within(60, lambda: "SECRET" in (it := history(pads[2])) and "remove" in it, 1),
         "not saved")
    if history(pads[2]).index("SECRET") < history(pads[2]).index("remove"):
        wrong.append("the secret was saved while Cat could read it")
    return "; ".join(wrong)


main(story)
