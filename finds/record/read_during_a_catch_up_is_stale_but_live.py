#!/usr/bin/env python3
"""A read that begins during a long catch-up gives an old document, and says `live`.

The read checks the history up to the head that the copy had when it began. Only then does it ask
for the state, and that is the state of the copy, not of the document that it gives. History comes
faster than it is checked, so by then the copy has caught up. The answer lacks thousands of versions
that were saved before the call, and says `live` (C6, H9). With --control there is no outage.
"""

import time

import rig

ANN, BOB, BETA = "ann@alpha.test", "bob@beta.test", "beta.test"
VERSIONS, BATCH, ROUNDS, QUIET_SECONDS = 40_000, 1000, 3, 20


def write(fed: rig.Federation, name: str) -> None:
    for _ in range(VERSIONS // BATCH):
        editor = rig.Socket(fed.nodes["alpha.test"][0].port, fed.tokens[ANN])
        writer = rig.Writer(ANN, name)
        editor.send(*(writer.post("a few words") for _ in range(BATCH)))
        if editor.expect("saved", 60, BATCH) is None:
            raise rig.SetupError("Ann's posts were not saved")
        editor.link.close()


def scenario(fed: rig.Federation, control: bool) -> str | None:
    for attempt in range(ROUNDS):
        name = fed.create(ANN, f"long{attempt}", BOB)
        first = fed.must(BOB, "GET", rig.C + name)["messages"][0]["id"]
        if not control:
            fed.link_down(BETA)
        write(fed, name)
        saved_at = time.monotonic()
        time.sleep(QUIET_SECONDS)
        fed.link_up(BETA)

        # One message is enough to tell the version. A read of all of them goes the same way.
        path, node = f"{rig.C}{name}/messages/{first}", fed.by_role(BETA)[1]
        while True:
            age = time.monotonic() - saved_at
            status, read = fed.call(BOB, node, "GET", path)
            if status == 200 and read["copy"]["state"] == "live":
                break
            if age > 180:
                raise rig.SetupError("beta did not catch up")
            time.sleep(0.1)
        if read["version"] <= VERSIONS:
            return (
                f"Bob read version {read['version']} as `live`, though version {VERSIONS + 1} had"
                f" been saved {age:.0f} s before he asked"
            )
    return None


rig.run(scenario, domains=2)
