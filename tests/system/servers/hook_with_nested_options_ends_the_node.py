"""One post of 245 KB to an incoming hook ends the node that takes it, and its repeats the others.

A hook takes 256 KiB. The payload's check list has an option that holds a check list, 240 deep, and
the innermost has 78,000 empty objects. Each level keeps a copy of all below it, until the heap is
full. The sender gets no answer, and tries the next node. The post must be saved or refused. The
control nests 2 deep. Nodes have the usual 4 GiB.
"""

import time

import rig as harness
from rig import CONTROL, Rig, call, main

harness.OPTIONS = "-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 -XX:MaxRAM=4g"
DEPTH = 2 if CONTROL else 240
PAYLOAD = ('{"blocks":[' + '{"type":"checkboxes","text":"a","options":[' * DEPTH
           + ",".join(['{"text":"b","x":[' + ",".join(["{}"] * 78_000) + "]}"])
           + "]}" * DEPTH + "]}").encode()


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    alpha.add("ann")
    pad = alpha.create("ann", "pad")
    hook = alpha.save("ann", "POST", "/tokens",
                      {"label": "alerts", "access": "hook", "conversation": pad})["hook"]
    codes = []
    for node in alpha.nodes:
        codes.append(call(node.port, "POST", hook, body=PAYLOAD)[0])
        if codes[-1] not in (0, 503):
            break
        time.sleep(8)
    running = [node.running() for node in alpha.nodes]
    if not all(running) or codes[-1] not in (200, 400, 413):
        last = [node.log().strip().splitlines()[-1][-90:] for node in alpha.nodes]
        return f"{len(PAYLOAD)} bytes got {codes}, and nodes run: {running}. Last lines: {last}"
    return None


main(story)
