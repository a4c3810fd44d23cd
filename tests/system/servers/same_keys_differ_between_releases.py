"""During the upgrade, nodes with the very same keys folder are said to hold different keys.

Beta once got a new root, which alpha accepted. One of alpha's nodes is upgraded. `status` must
exit 0, and no node may have a problem. In the control beta keeps its first root.
"""

import re
import shutil
import threading
import time
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from rig import CONTROL, LAST_RELEASE, LATTICE, Rig, lattice, main, release, until, within
from upgrades import install


class Quiet(SimpleHTTPRequestHandler):
    def log_message(self, *_: object) -> None:
        pass


def fingerprint(*words: object) -> str:
    return str(re.findall("[0-9a-f]{64}", lattice(*words)[1])[-1])


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3, release(LAST_RELEASE))
    keeper = rig.folder / "federation"
    (keeper / "members").mkdir(parents=True)
    web = ThreadingHTTPServer(("127.0.0.1", rig.base + 50),
                              partial(Quiet, directory=str(keeper / "public")))
    threading.Thread(target=web.serve_forever, daemon=True).start()

    def enlist(name: str, keys: Path) -> str:
        shutil.copy(keys / "root.pem", keeper / f"members/{name}.pem")
        return fingerprint("directory", "build", keeper)

    enlist("alpha.test", alpha.keys)
    for keys in ["first"] if CONTROL else ["first", "second"]:
        root = fingerprint("keys", "init", "beta.test", "--keys", rig.folder / keys)
        pin = enlist("beta.test", rig.folder / keys)
    alpha.tool("directory", "join", f"http://127.0.0.1:{rig.base + 50}/directory.pem",
               "--fingerprint", pin)
    if not CONTROL:
        alpha.tool("directory", "accept", "beta.test", "--fingerprint", root)
    rig.federate()
    alpha.add("ann")
    node = alpha.nodes[0]
    until("all is well", lambda: node.cli("status", check=False)[0] == 0)
    install(node, LATTICE)
    time.sleep(15)
    if within(30, lambda: node.cli("status", check=False)[0] == 0):
        return None
    code, said = node.cli("status", check=False)
    return f"status exits {code}: {[line for line in said.splitlines() if 'keys' in line]}"


main(story)
