"""A hold never gets a file whose uploader runs 0.6.0, if the conversation is erased just then.

That release drops its copy as soon as it hears of the erasure, though the host is still fetching
the file from it. In the control Ann first waits for the file.

Tags: known issue
"""

import os
import zipfile

import links
from erasing import states
from rig import CONTROL, Rig, main, need, release, until, within


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    beta = rig.domain("beta.test", 1, release("0.6.0"))
    rig.federate()
    links.impair(rig, [40], mbit_s=10)
    alpha.add("ann")
    beta.add("bob")
    alpha.serving().cli("holds", "add", "--everything")
    pad = alpha.create("ann", "pad", "bob@beta.test")
    path = f"/conversations/{pad}"
    until("bob is invited", lambda: beta.texts("bob", pad) == ["first"])

    file = beta.save("bob", "POST", f"{path}/files?name=customers.zip", os.urandom(10_000_000))
    beta.save("bob", "POST", f"{path}/messages", {"spans": [file["span"]]})
    if CONTROL:
        need(alpha.ask("ann", "GET", f"{path}/files/{file['digest']}?wait=10")[0] == 200, "no file")
    need(alpha.ask("ann", "POST", f"{path}/erasure", {"confirm": pad})[0] == 200, "not erased")
    need(within(90, lambda: states(alpha, "/erasures")["beta"] == "erased"), "beta does not erase")

    said = alpha.serving().cli("discover", found := rig.folder / "all.zip", check=False)
    with zipfile.ZipFile(found) as saved:
        if not any(file["digest"] in name for name in saved.namelist()):
            return f"the states are {states(alpha, '/erasures')}, and discover says {said}"
    return None


main(story)
