"""One node cannot write its audit log, and a split domain loses touch with its peers for good.

Alpha has three nodes of two cores, and two homes. Node 0 leads them. The volume with its
`audit_log` hangs: here the file becomes a pipe that nobody reads. Its data's disk is well.
The other two nodes must take over, so that edits still reach the peers, and theirs reach Alpha.

--control: the file does not hang. --whole: it does, but the domain has not split, and carries on.

Tags: known issue
"""

import os
import sys
import time

import links
from rig import CONTROL, Rig, call, each, main, until, within


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    peers = [rig.domain(name, 1) for name in ("beta.test", "a.test")]  # One for each home.
    first, *others = alpha.nodes
    audit = alpha.folder / "audit.jsonl"
    first.config.write_text(f'audit_log = "{audit}"\n' + first.config.read_text())
    rig.federate()
    each(lambda domain: domain.add("ann"), rig.domains)
    if "--whole" not in sys.argv:
        first.cli("split", "--hosted", 1, "--followed", 2, "--yes")
    pads = [peer.create("ann", "pad", "ann@alpha.test") for peer in peers]

    def leads_all() -> bool:
        for node in others:
            node.admin("POST", "/step-down")
        time.sleep(1)
        code, placed = first.admin("GET", "/nodes")
        return code == 200 and all(it.get("leader") == 0 for it in placed["shards"][-2:])

    until("node 0 leads", lambda: leads_all() and alpha.serves())
    for pad in pads:
        alpha.post("ann", pad, "before", others[0])

    if not CONTROL:
        audit.unlink()
        os.mkfifo(audit)
    links.start(call, first.port, "POST", "/v1/sign-in", "", {"name": "ann", "password": "a typo"})
    time.sleep(3)

    answers: dict[str, int] = {}

    def are_saved() -> bool:
        for pad in pads:
            answers[pad] = alpha.api("ann", "POST", f"/conversations/{pad}/messages",
                                     {"text": "after"}, "after", others[0])[0]
        return set(answers.values()) == {201}

    began = time.monotonic()
    if within(60, are_saved):
        print(f"saved after {time.monotonic() - began:.1f} s")
        return None
    return f"after a minute, edits through node 1 still get {answers}"


main(story)
