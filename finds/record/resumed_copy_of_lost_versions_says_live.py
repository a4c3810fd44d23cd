#!/usr/bin/env python3
"""After `lattice resume`, a copy with versions that its host has lost says `live` for up to 30 s.

Alpha is restored while beta is away, and its operator ends the recovery. Beta comes back and stops
the conversation, since alpha lacks version 2. Beta's operator tries `lattice resume`, twice. The
host is in reach and still lacks the version, so the copy must stop again within a few round trips
(F8, C6). With --control nobody resumes it.
"""

import time

import rig

ANN, BOB, ALPHA, BETA = "ann@alpha.test", "bob@beta.test", "alpha.test", "beta.test"
PATIENCE = 5


def scenario(fed: rig.Federation, control: bool) -> str | None:
    conversation = fed.create(ANN, "c", BOB)
    path, backup = rig.C + conversation, str(fed.folder / "backup")
    fed.command(ALPHA, 0, "backup", backup)
    fed.must(BOB, "POST", path + "/messages", {"text": "one"})
    fed.link_down(BETA)
    fed.restore(ALPHA, backup)
    fed.command(ALPHA, 0, "end-recovery", "--yes")
    fed.link_up(BETA)

    def state() -> str:
        return str(fed.must(BOB, "GET", path)["copy"]["state"])

    rig.until("beta stops it", lambda: state() == "stopped")
    time.sleep(12)  # Beta asks the host ever less often.
    for _ in range(2):
        if not control:
            fed.command(BETA, 0, "resume", conversation)
        if not rig.within(PATIENCE, lambda: state() != "live"):
            return f"{PATIENCE} s after the resume, beta calls version 2 live, and its host has 1"
    return None


rig.run(scenario, domains=2)
