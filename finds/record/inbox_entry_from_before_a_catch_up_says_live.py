#!/usr/bin/env python3
"""An inbox entry that was made before its copy caught up is sent as `live`.

A page is made first, then waits for its hosts' word, and only then gets each copy's state. It is
made again only for conversations about which it asked. It does not ask about one that is open on
the node, or whose host is unreachable. If such a copy catches up during the wait, the old entry
(version, snippet, unread) says `live`, though it lacks posts that were saved long ago (C6, H9).

By default Bob has the conversation open, and lists his inbox as one outage ends on a link of
2 Mbit/s. With --control he does not have it open. With --two-hosts nothing is open and the link has
no limit, but the page waits for a second host, which has just fallen silent. Its --control leaves
that host alone.
"""

import base64
import os
import struct
import sys
import threading
import time

import rig

ANN, BOB, CAT = "ann@alpha.test", "bob@beta.test", "cat@gamma.test"
TWO_HOSTS = "--two-hosts" in sys.argv
OUTAGE_SECONDS, MBIT, POSTS, ROUNDS = 20, 2.0, 4, 3


def scenario(fed: rig.Federation, control: bool) -> str | None:
    if not TWO_HOSTS:
        domains = b"".join(rig.field(1, domain) for domain in fed.nodes)
        delay = rig.field(2, b"\x14")
        fed.control(rig.field(1, domains + delay + b"\x49" + struct.pack("<d", MBIT)))
    name = fed.create(ANN, "busy", BOB)
    fed.create(CAT if TWO_HOSTS else ANN, "quiet", BOB)
    node = fed.nodes["beta.test"][0]

    def inbox() -> dict[str, tuple[int, str]]:
        status, page = fed.call(BOB, node, "GET", "/v1/conversations")
        listed = page["conversations"] if status == 200 else []
        return {one["id"]: (one["version"], one["copy"]["state"]) for one in listed}

    def all_live() -> bool:
        return [state for _, state in inbox().values()] == ["live", "live"]

    rig.until("Bob has both", all_live)
    if not TWO_HOSTS and not control:
        editor = rig.Socket(node.port, fed.tokens[BOB])
        editor.send(rig.field(2, rig.field(1, name)))
        if editor.expect("snapshot", 20) is None:
            raise rig.SetupError("no snapshot")

    for _ in range(ROUNDS):
        fed.link_down("alpha.test")
        for _ in range(POSTS):
            text = "news" if TWO_HOSTS else base64.b64encode(os.urandom(60_000)).decode()
            saved = fed.must(ANN, "POST", rig.C + name + "/messages", {"text": text})["version"]
        saved_at = time.monotonic()
        time.sleep(OUTAGE_SECONDS)
        rig.until("Bob is told", lambda: inbox().get(name, (0, ""))[1] == "host_unreachable")
        if TWO_HOSTS:
            time.sleep(11)  # Until his last look is no longer recent.
            if not control:
                fed.link_down("gamma.test")
        threading.Timer(0.1, fed.link_up, ["alpha.test"]).start()
        while True:
            age = time.monotonic() - saved_at
            version, state = inbox().get(name, (0, ""))
            if state == "live" and version < saved:
                return (
                    f"Bob's inbox gave version {version} as `live`, though version {saved} had been"
                    f" saved {age:.0f} s before he asked"
                )
            if state == "live":
                break
            if age > 180:
                raise rig.SetupError("beta did not catch up")
            time.sleep(0.05)
        if TWO_HOSTS:
            fed.link_up("gamma.test")
        rig.until("both are live", all_live)
    return None


rig.run(scenario, domains=3 if TWO_HOSTS else 2)
