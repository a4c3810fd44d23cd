#!/usr/bin/env python3
"""At a follower that has stopped a fork, a departure that is answered 202 is never delivered.

Alpha is restored while beta is away, and its operator ends the recovery. Beta then stops the
conversation as forked. Bob, at beta, posts once more, and the host saves that. Then he leaves. A
write that is answered 202 will be delivered (H3, C7), but the host lists him for ever. With
--control he does not post first.
"""

import rig

ANN, BOB = "ann@alpha.test", "bob@beta.test"
ALPHA, BETA = "alpha.test", "beta.test"
PATIENCE = 45


def scenario(fed: rig.Federation, control: bool) -> str | None:
    path, backup = rig.C + fed.create(ANN, "c", BOB), str(fed.folder / "backup")
    fed.command(ALPHA, 0, "backup", backup)
    fed.must(BOB, "POST", path + "/messages", {"text": "one"})
    fed.link_down(BETA)
    fed.restore(ALPHA, backup)
    fed.command(ALPHA, 0, "end-recovery", "--yes")
    for text in "two", "three":
        fed.must(ANN, "POST", path + "/messages", {"text": text})
    fed.link_up(BETA)
    rig.until("beta stops", lambda: "two different" in str(fed.must(BOB, "GET", path)["copy"]))

    node = fed.nodes[BETA][0]
    if not control:
        fed.call(BOB, node, "POST", path + "/messages?wait=0", {"text": "goodbye"}, "post")
        rig.until("the host has the post", lambda: "goodbye" in str(fed.must(ANN, "GET", path)))
    status, answer = fed.call(BOB, node, "DELETE", f"{path}/participants/{BOB}", key="leave")
    if status != 202:
        raise rig.SetupError(f"the departure was answered {status} {answer}")

    def listed() -> list[str]:
        return [one["address"] for one in fed.must(ANN, "GET", path)["participants"]]

    if rig.within(PATIENCE, lambda: BOB not in listed()):
        return None
    return f"{PATIENCE} s after Bob's departure was held, with the link up, the host has {listed()}"


rig.run(scenario, domains=2)
