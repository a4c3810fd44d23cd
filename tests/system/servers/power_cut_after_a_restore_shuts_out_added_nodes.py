"""After a power cut, nodes that were added since a restore are told that they outlived it.

A split domain is restored, and nodes 3 to 5 are then added, as docs/operations.md says. The hosted
shard moves to them, and people write. Nodes 0 to 2 lose power, and come back with intact disks that
are slow until they serve: a sync takes SYNC_MS, 500 by default. Each opens a root store that
has not been flushed since the restore, and for one sync goes by the restored map, which has no
origin yet. The added nodes take that for another restore, stop, and ask to be emptied.
With --control the domain is not restored first.
"""

import os

import shards
from preloaded import compiled
from rig import CONTROL, Node, Rig, each, main, need, within

SLOW_DISK = """
#include <dlfcn.h>
#include <unistd.h>
#define SLOW(name) int name(int fd) { if (!access(FLAG, F_OK)) usleep(1000 * MS); \\
  return ((int (*)(int)) dlsym(RTLD_NEXT, #name))(fd); }
SLOW(fsync) SLOW(fdatasync)
"""


def story(rig: Rig) -> str | None:
    flag = rig.folder / "slow"
    library = compiled(rig, SLOW_DISK, "-D_GNU_SOURCE", f'-DFLAG="{flag}"',
                       f"-DMS={os.environ.get('SYNC_MS', 500)}")
    domain = rig.domain("alpha.test", 3)
    first = list(domain.nodes)
    rig.federate()
    domain.add("ann")
    shards.split(domain, 0)
    if not CONTROL:
        first[0].cli("backup", backup := rig.folder / "backup")
        domain.stop()
        each(lambda node: node.cli("restore", backup, "--keep-tokens"), first)
        domain.start()
    added = [shards.add_node(rig, domain, number) for number in (3, 4, 5)]

    def spread() -> bool:
        code, found = added[0].admin("GET", "/nodes")
        return (code == 200 and sorted(found["shards"][-1]["nodes"]) == [3, 4, 5]
                and not found["shards"][-1].get("move") and domain.serves())
    need(within(120, spread), "the copies do not spread")
    pad = domain.create("ann", "pad")
    domain.post("ann", pad, "second")

    os.environ["LD_PRELOAD"] = library
    for cuts in range(1, 5):
        each(Node.lose_power, first)
        flag.touch()
        each(Node.start, first)
        within(60, lambda: all(node.ready() for node in first))
        flag.unlink()
        if not within(60, lambda: domain.serves()
                      and domain.texts("ann", pad) == ["first", "second"]):
            print(first[0].cli("status", check=False)[1])
            got = [domain.texts("ann", pad, node) for node in domain.nodes]
            return (f"a minute after power cut {cuts}, reads at nodes 0 to 5 get {got},"
                    " and the nodes"
                    f" with the only copies say {[node.status().get('state') for node in added]}")
    return None


main(story)
