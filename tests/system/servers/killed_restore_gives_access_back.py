"""A `restore` that is killed while it searches the old data leaves a node that starts as restored.

After the backup, someone is removed and an account is disabled. Two nodes then lose their disks.
On the third, `restore` is killed once the backup has been moved in. The domain may refuse to serve,
but must not give the access back. In the control, that `restore` runs to its end.
"""

import fcntl
import os
import shutil
import subprocess
import time

from access import back_up, reads_new_text, remove
from rig import CONTROL, LATTICE, Node, Rig, each, main, need, within


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    for name in "alice", "mallory", "leaver":
        alpha.add(name)
    pad = alpha.create("alice", "pad", "mallory@alpha.test")
    file = back_up(alpha)
    remove(alpha, "alice", pad, "mallory")
    alpha.serving().cli("accounts", "disable", "leaver")
    alpha.stop()

    last, *emptied = alpha.nodes
    for node in emptied:
        shutil.rmtree(node.data)
    each(lambda node: node.cli("restore", file, "--keep-tokens"), emptied)
    words = [LATTICE, "restore", str(file), "--keep-tokens", "--config", str(last.config)]
    # Its closing words find the pipe full, so it cannot end before the signal comes.
    _, output = os.pipe()
    if not CONTROL:
        os.write(output, bytes(fcntl.fcntl(output, fcntl.F_GETPIPE_SZ)))
    with subprocess.Popen(words, stdout=output, stderr=subprocess.DEVNULL) as child:
        while child.poll() is None and not CONTROL:
            if list(last.data.glob("set-aside-*")) and not (last.data / "restoring").exists():
                child.terminate()
                break
            time.sleep(0.001)
    need((child.returncode == 0) == CONTROL, f"restore ended with {child.returncode}")
    each(Node.start, alpha.nodes)
    if not within(60, alpha.serves):
        need(not CONTROL, "the domain does not serve")
        return None

    wrong = []
    if reads_new_text(alpha, "alice", pad, "mallory"):
        wrong.append("someone who was removed reads new text")
    if alpha.api("leaver", "GET", "/conversations")[0] == 200:
        wrong.append("a disabled account's token works")
    if wrong:
        wrong.append(f"`lattice status` exits {last.cli('status', check=False)[0]}")
    return "; ".join(wrong) or None


if __name__ == "__main__":
    main(story)
