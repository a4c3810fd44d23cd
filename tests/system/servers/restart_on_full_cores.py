"""A node that restarts while other programs fill its cores is slowed by more than their share.

Three nodes with the default JVM options take posts. One is killed and started again on two cores,
each of which has BUSY other busy programs. It is timed until /ready. With a fair share of a core it
needs at most (BUSY + 1) times as long as on idle cores. The control has no other programs.
RELEASE=0.5.0 plays it on that release. It needs four idle cores.

Tags: known issue, by name
"""

import os
import signal
import subprocess
import threading
import time

import rig as harness
from rig import CONTROL, LATTICE, Rig, main, need, release, within

BUSY = int(os.environ.get("BUSY", "4"))
harness.OPTIONS = "-XX:MaxRAM=4g"
CORES = sorted(os.sched_getaffinity(0))


def story(rig: Rig) -> str | None:
    need(len(CORES) >= 4, "it needs four cores")
    os.sched_setaffinity(0, CORES[:-2])
    old = os.environ.get("RELEASE")
    alpha = rig.domain("alpha.test", 3, release(old) if old else LATTICE)
    rig.federate()
    alpha.add("ann")
    talk = alpha.create("ann", "talk")
    leader = alpha.leader()
    node = next(one for one in alpha.nodes if one is not leader)
    over = threading.Event()
    rig.also_stop.callback(over.set)

    def post() -> None:
        while not over.wait(0.05):
            alpha.post("ann", talk, "hello", leader)

    threading.Thread(target=post, daemon=True).start()

    def restart() -> float:
        node.stop(signal.SIGKILL)
        began = time.monotonic()
        os.sched_setaffinity(0, CORES[-2:])
        node.start()
        os.sched_setaffinity(0, CORES[:-2])
        within(120, node.ready)
        return time.monotonic() - began

    idle = restart()
    for core in [] if CONTROL else CORES[-2:] * BUSY:
        busy = subprocess.Popen(["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"])
        rig.also_stop.callback(busy.kill)
    full = restart()
    print(f"It served after {idle:.1f} s on idle cores, and then after {full:.1f} s")
    if full > (BUSY + 1) * idle:
        return f"{full:.0f} s is over {BUSY + 1} times {idle:.1f} s"
    return None


main(story)
