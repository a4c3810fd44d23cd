"""`discover` exits 0, and lists nothing as missing, though a stopped copy lacks the whole period.

Beta's copy is stopped at a fork, and Bob still takes part. The host goes on. Beta's operator saves
Bob's conversations of that time. The control has no fork.

Tags: known issue
"""

import json
import time
import zipfile
from datetime import UTC, datetime

from access import back_up, restore_on_new_disks
from rig import CONTROL, Rig, main, until


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    pad = alpha.create("ann", "pad", "bob@beta.test")
    backup = back_up(alpha)
    beta.post("bob", pad, "before")
    if not CONTROL:
        beta.stop()
        restore_on_new_disks(alpha, backup)
        alpha.serving().cli("end-recovery", "--yes")
        alpha.post("ann", pad, "another history")
        beta.start()
        until("beta stops", lambda: "two different" in beta.serving().cli("status", check=False)[1])
    time.sleep(1)
    since = datetime.now(UTC).isoformat()
    alpha.post("ann", pad, "the evidence")
    time.sleep(3)
    file = rig.folder / "bob.zip"
    code, said = beta.serving().cli("discover", file, "--person", "bob", "--from", since,
                                    check=False)
    with zipfile.ZipFile(file) as saved:
        index = json.loads(saved.read("index.json"))
    return None if pad in str(index) else f"it exits {code}, says {said!r}, and has {index}"


main(story)
