"""After the audit log's disk was full for a moment, the first later event is not a line of JSON.

A write that meets a full disk stores what fits. The node leaves that half line, and glues the next
event to it, which is then on no other log. A limit on the size of files stands in for the disk.
With --control the disk is full exactly at the end of a line.

Tags: known issue
"""

import json
import resource

from rig import CONTROL, Rig, main, need


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    node, audit = alpha.nodes[0], alpha.folder / "audit.log"
    node.config.write_text(f'audit_log = "{audit}"\n' + node.config.read_text())
    earlier = 8 << 30  # A hole, so that no other file is near the limit.
    with audit.open("wb") as hole:
        hole.seek(earlier - 1)
        hole.write(b"\n")
    rig.federate()
    alpha.add("ann")
    assert node.child
    pid = node.child.pid

    def allow(size: int) -> None:
        resource.prlimit(pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))

    allow(audit.stat().st_size + (0 if CONTROL else 60))
    node.admin("GET", "/accounts?limit=1")
    need("goes to standard error" in node.log(), "the disk was not full")
    allow(resource.RLIM_INFINITY)
    code = node.admin("GET", "/accounts?limit=777")[0]
    need(code == 200, f"the later call gets {code}")
    with audit.open("rb") as file:
        file.seek(earlier)
        lines = file.read().decode().splitlines()
    audit.unlink()
    for line in lines + node.log().splitlines():
        try:
            if "777" in str(json.loads(line).get("query")):
                return None
        except ValueError:
            continue
    return f"no line of JSON has the later call. The file ends with {lines[-1]}"


main(story)
