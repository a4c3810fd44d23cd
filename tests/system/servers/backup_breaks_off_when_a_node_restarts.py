"""A node is restarted while `lattice backup` reads from it. The backup must be saved, and whole.

--control: the node is left alone.
"""

import os
import signal
import subprocess
import time

from rig import CONTROL, LATTICE, Rig, main, need


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    alpha.add("ann")
    pad = alpha.create("ann", "pad")
    for number in range(12):
        alpha.save("ann", "POST", f"/conversations/{pad}/files?name={number}", os.urandom(5 << 20))
    node, file = alpha.nodes[0], rig.folder / "backup"
    command = subprocess.Popen([LATTICE, "backup", file, "--config", node.config], text=True,
                               stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    rig.also_stop.callback(command.kill)
    while not any(part.stat().st_size for part in rig.folder.glob("*.partial")):
        need(command.poll() is None, "the backup ended too soon")
        time.sleep(0.002)
    if not CONTROL:
        node.stop(signal.SIGKILL)
        node.start()
    said = command.communicate(timeout=180)[0]
    if command.returncode:
        return f"it exits {command.returncode}: {said!r}"
    need(CONTROL or "again" in said, "the node had sent all of it")
    node.cli("backup", "--verify", file)
    return None


main(story)
