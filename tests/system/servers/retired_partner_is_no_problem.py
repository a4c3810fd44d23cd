"""The directory's keeper retires a partner in mid-incident, and status says that all is well.

Alice writes in a conversation that beta hosts. The keeper builds the directory without beta's
file. Alice's edits are now held for as long as that lasts. Alpha's operator chose none of this,
so status and `lattice_problems` must show it. In the control beta is stopped instead.
"""

import re
import shutil
import threading
import time
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer

from rig import CONTROL, Rig, each, lattice, main, need, within


class Quiet(SimpleHTTPRequestHandler):
    def log_message(self, *_: object) -> None:
        pass


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    keeper, node = rig.folder / "federation", alpha.nodes[0]
    (keeper / "members").mkdir(parents=True)
    for domain in rig.domains:
        shutil.copy(domain.keys / "root.pem", keeper / f"members/{domain.name}.pem")
    pin = re.findall("[0-9a-f]{64}", lattice("directory", "build", keeper)[1])[-1]
    web = ThreadingHTTPServer(("127.0.0.1", rig.base + 50),
                              partial(Quiet, directory=str(keeper / "public")))
    threading.Thread(target=web.serve_forever, daemon=True).start()
    url = f"http://127.0.0.1:{rig.base + 50}/directory.pem"
    each(lambda d: d.tool("directory", "join", url, "--fingerprint", pin, "--every", 2),
         rig.domains)
    rig.relay.start()
    each(lambda domain: domain.start(), rig.domains)
    alpha.add("alice")
    beta.add("bob")
    incident = beta.create("bob", "incident", "alice@alpha.test")
    need(within(60, lambda: alpha.texts("alice", incident) == ["first"]), "alice is not in")
    alpha.post("alice", incident, "saved")

    if CONTROL:
        beta.stop()
    else:
        (keeper / "members/beta.test.pem").unlink()
        lattice("directory", "build", keeper)
    time.sleep(15)
    need(alpha.ask("alice", "POST", f"/conversations/{incident}/messages", {"text": "held"},
                   "key")[0] == 202, "the edit is not held")
    time.sleep(60)
    code, said = node.cli("status", check=False)
    print(said)
    if code == 3:
        return None
    return f"an edit has been held for a minute, but status exits {code}: {said.splitlines()[-1]}"


if __name__ == "__main__":
    main(story)
