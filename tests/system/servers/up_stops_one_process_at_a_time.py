"""`lattice up` waits for each process to end before it kills the next, so their delays add up.

On a busy machine a killed process takes seconds to go. Here the case traces the first, which keeps
its end from its parent. The others must end meanwhile. The control traces none.
"""

import ctypes
import json
import os
import subprocess
from pathlib import Path

from rig import CONTROL, LATTICE, Rig, main, need, within

PTRACE_SEIZE = 0x4206


def story(rig: Rig) -> str | None:
    folder = rig.folder / "up"
    up = subprocess.Popen([LATTICE, "up", "--domains=1", f"--dir={folder}",
                           f"--base-port={rig.base}"], stdout=subprocess.PIPE, text=True)
    rig.also_stop.callback(up.kill)
    need(any("Ready." in line for line in up.stdout or []), "it does not start")
    running = json.loads((folder / "federation.json").read_text())
    first, *others = running["relay_pids"] + running["domains"][0]["pids"]
    need(CONTROL or ctypes.CDLL(None).ptrace(PTRACE_SEIZE, first, None, None) == 0,
         "a process cannot be traced")
    up.terminate()
    ended = within(30, lambda: not any(Path(f"/proc/{pid}").exists() for pid in others))
    if not CONTROL:
        os.waitpid(first, 0)
    if code := up.wait(120):
        return f"it exits {code}"
    return None if ended else "the others run on while the first has not ended"


main(story)
