#!/usr/bin/env python3
"""A stopped copy answers 404 to someone who has been invited since it stopped.

Alpha is restored and loses a version that beta holds, so beta stops its copy. Ann then invites Cat.
Beta may say "no such conversation" only once it holds all that the host has, and must otherwise
answer 503. With --control alpha loses nothing.
"""

import rig

ANN, BOB, CAT = "ann@alpha.test", "bob@beta.test", "cat@beta.test"
ALPHA, BETA = "alpha.test", "beta.test"


def scenario(fed: rig.Federation, control: bool) -> str | None:
    path, backup = rig.C + fed.create(ANN, "c", BOB), str(fed.folder / "backup")
    fed.command(ALPHA, 0, "backup", backup)
    if not control:
        fed.must(BOB, "POST", path + "/messages", {"text": "one"})
    fed.link_down(BETA)
    fed.restore(ALPHA, backup)
    fed.command(ALPHA, 0, "end-recovery", "--yes")
    fed.link_up(BETA)
    state = "live" if control else "stopped"
    rig.until("beta is " + state, lambda: fed.must(BOB, "GET", path)["copy"]["state"] == state)

    fed.must(ANN, "PUT", f"{path}/participants/{CAT}", {"role": "editor"})
    status, answer = fed.call(CAT, fed.nodes[BETA][0], "GET", path)
    if status not in (200, 404, 503):
        raise rig.SetupError(f"{status} {answer}")
    return "Cat takes part at the host, and beta answers 404" if status == 404 else None


rig.run(scenario, domains=2)
