"""A node dies during a split, and returns once its copies have been made elsewhere.

Its half-made folder holds hard links to all of the shard's tables, and is never deleted.
It takes 11 minutes, since the dead node must be replaced by itself.

--control: it dies after the split.

Tags: by name
"""

import os

import shards
from preloaded import compiled, preloading
from rig import CONTROL, Rig, main, need, until, within

DIES_BEFORE_NAMING = r"""
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
int rename(const char *from, const char *to) {
  if (strstr(from, "shards/1.unfinished") && !strstr(to, ".unfinished")) raise(SIGKILL);
  return renameat(AT_FDCWD, from, AT_FDCWD, to);
}
"""


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    first, _, victim = alpha.nodes
    rig.federate()
    alpha.add("ann")
    pad = alpha.create("ann", "pad")
    for _file in range(4):
        alpha.ask("ann", "POST", f"/conversations/{pad}/files?name=f", os.urandom(5 << 20))
    if not CONTROL:
        victim.stop()
        with preloading(compiled(rig, DIES_BEFORE_NAMING)):
            victim.start()
        until("it serves", victim.ready)
    shards.grow(rig, alpha, 4)
    first.admin("POST", "/shards/0/halve")
    until("the split ends", lambda: shards.count(first) == 2)

    def half_made() -> bool:
        return any(victim.data.glob("shards/*.unfinished"))

    def replaced() -> bool:
        return all(2 not in it["nodes"] for it in first.admin("GET", "/nodes")[1]["shards"])

    if CONTROL:
        until("it has split", (victim.data / "shards/1").exists)
    else:
        until("it dies", lambda: half_made() and not victim.ready())
    victim.lose_power()
    need(within(700, replaced, 5), "the dead node is not replaced")
    victim.start()
    until("it serves again", victim.ready)
    need(alpha.read("ann", pad, victim) == ["first"], "it reads otherwise")
    if within(60, lambda: not half_made(), 2):
        return None
    kept = [file.stat() for file in victim.data.glob("shards/*.unfinished/store/*.sst")]
    return f"the folder alone keeps {sum(it.st_size for it in kept if it.st_nlink == 1)} bytes"


main(story)
