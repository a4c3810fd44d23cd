#!/usr/bin/env python3
"""After an outage that follows others, copies say `live` while they lack all that it held up.

A link that has failed lately waits longer before it ends its connection, so the connection
outlasts the third outage here. No listing follows, and the first acknowledgement turns every copy
from `host_unreachable` to `live`. Bob's inbox then says `live` of conversations that lack what was
saved during the outage (C6, H9). The link carries 2 Mbit/s, which only makes that last longer. With
--control the first two outages are left out.
"""

import base64
import os
import struct
import time

import rig

ANN, BOB, BETA = "ann@alpha.test", "bob@beta.test", "beta.test"
CONVERSATIONS, OUTAGE_SECONDS, MBIT = 200, 35, 2.0
GRACE_SECONDS = 5  # The inbox may have a change about 2 s late.


def scenario(fed: rig.Federation, control: bool) -> str | None:
    domains = b"".join(rig.field(1, domain) for domain in fed.nodes)
    fed.control(rig.field(1, domains + rig.field(2, b"\x14") + b"\x49" + struct.pack("<d", MBIT)))
    names = [fed.create(ANN, f"c{i}", BOB) for i in range(CONVERSATIONS)]

    def inbox() -> dict[str, tuple[int, str]]:
        page = fed.must(BOB, "GET", f"/v1/conversations?limit={CONVERSATIONS}")["conversations"]
        return {one["id"]: (one["version"], one["copy"]["state"]) for one in page}

    def await_inbox(version: int, state: str) -> None:
        rig.until("all are " + state, lambda: inbox() == dict.fromkeys(names, (version, state)))

    await_inbox(1, "live")
    for seconds in () if control else (17, 27):
        fed.link_down(BETA)
        time.sleep(seconds)
        fed.link_up(BETA)
        await_inbox(1, "live")
        time.sleep(3)

    fed.link_down(BETA)
    end = time.monotonic() + OUTAGE_SECONDS
    for name in names:
        text = base64.b64encode(os.urandom(30_000)).decode()
        fed.must(ANN, "POST", rig.C + name + "/messages", {"text": text})
    await_inbox(1, "host_unreachable")
    time.sleep(max(0, end - time.monotonic()))
    fed.link_up(BETA)

    since: dict[str, float] = {}
    wrong: dict[str, float] = {}

    def caught_up() -> bool:
        listed, now = inbox(), time.monotonic()
        for name, copy in listed.items():
            if copy != (1, "live"):
                since.pop(name, None)
            elif now - since.setdefault(name, now) > GRACE_SECONDS:
                wrong[name] = now - since[name]
        return set(listed.values()) == {(2, "live")}

    rig.until("beta has caught up", caught_up, 180)
    if not wrong:
        return None
    return (
        f"Bob's inbox said `live` of {len(wrong)} conversations that lacked a post saved during the"
        f" outage, for {GRACE_SECONDS} to {max(wrong.values()):.0f} s after it"
    )


rig.run(scenario, domains=2)
