"""The syncs of the root's leader never return.

`may-stop` at another node says yes, a split stays pending, and no token can be revoked.
--control: the disk works.
"""

import time

import shards
from preloaded import compiled, preloading
from rig import CONTROL, Rig, main, need, until, within

HANGING = r"""
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) {
  while (!access(getenv("HANG_WHILE"), F_OK)) usleep(20000);
  return syscall(SYS_fsync, file);
}
int fdatasync(int file) { return fsync(file); }
"""


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    alpha.add("ann")
    pad = alpha.create("ann", "pad")
    shards.split(alpha, 0)
    token = alpha.save("ann", "POST", "/tokens", {"label": "bot"})
    hung, well, switch = alpha.nodes[0], alpha.nodes[1], rig.folder / "hang"
    hung.stop()
    with preloading(compiled(rig, HANGING), HANG_WHILE=str(switch)):
        hung.start()
    until("it serves", hung.ready)
    alpha.lead_by(hung)
    if not CONTROL:
        switch.touch()
    try:
        alpha.post("ann", pad, "saved beside a hung disk", well)
        time.sleep(10)
        if not CONTROL and well.cli("may-stop", check=False)[0] == 0:
            return "may-stop says yes beside a hung disk"
        code, said = well.admin("POST", "/shards/1/halve?shards=2")
        # Once the others know that the hung node does not serve, they refuse to begin.
        refused = not CONTROL and code == 409 and "node 0 is not serving" in said["message"]
        need(refused or code in (204, 503), f"the split was refused: {said}")
        if not within(40, lambda: shards.count(well) == (2 if refused else 3)):
            return "the split stays pending"
        code, _ = alpha.api("ann", "DELETE", f"/tokens/{token['id']}", node=well)
        return None if code == 204 else f"a revocation gets {code}"
    finally:
        switch.unlink(missing_ok=True)


main(story)
