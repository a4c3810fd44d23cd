"""A restore never ends if its leader gets the directory only from its siblings.

Node 2 cannot reach the directory. It has the keeper's latest file from a sibling, and leads.
Every member reports, so the restore must end.

--control: node 2 reaches the directory.
"""

import re
import shutil
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer

from links import start
from rig import CONTROL, Rig, each, lattice, main, until, within


class Quiet(SimpleHTTPRequestHandler):
    def log_message(self, *_: object) -> None:
        pass


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 3), rig.domain("beta.test", 1)
    keeper, port = rig.folder / "federation", rig.base + 50
    (keeper / "members").mkdir(parents=True)
    files = partial(Quiet, directory=str(keeper / "public"))
    start(ThreadingHTTPServer(("127.0.0.1", port), files).serve_forever)
    for domain in alpha, beta:
        shutil.copy(domain.keys / "root.pem", keeper / f"members/{domain.name}.pem")
    pin = re.findall("[0-9a-f]{64}", lattice("directory", "build", keeper)[1])[-1]

    def join(keys: object, name: str = "directory.pem") -> None:
        lattice("directory", "join", f"http://127.0.0.1:{port}/{name}", "--fingerprint", pin,
                "--every", 1, "--keys", keys)

    each(join, [alpha.keys, beta.keys])
    for number, node in enumerate(alpha.nodes):
        shutil.copytree(alpha.keys, alpha.folder / f"keys{number}")
        node.config.write_text(f'keys = "keys{number}"\n' + node.config.read_text())
    rig.relay.start()
    each(lambda domain: domain.start(), rig.domains)
    alpha.add("ann")
    beta.add("bob")
    pad = alpha.create("ann", "pad", "bob@beta.test")
    until("Bob reads it", lambda: beta.texts("bob", pad) == ["first"])
    apart, door = alpha.nodes[2], keeper / "public/for-node-2.pem"
    apart.cli("backup", backup := rig.folder / "backup")
    apart.stop()
    door.symlink_to("directory.pem")
    join(alpha.folder / "keys2", door.name)
    if not CONTROL:
        door.unlink()
    apart.start()

    def publish() -> None:
        before = apart.log().count("directory is at number")
        lattice("directory", "build", keeper)
        until("node 2 has the new file",
              lambda: apart.log().count("directory is at number") > before)

    each(lambda domain: domain.stop(), rig.domains)
    each(lambda node: node.cli("restore", backup, "--keep-tokens"), alpha.nodes)
    alpha.start()
    alpha.lead_by(apart)
    beta.start()
    publish()
    if not within(40, lambda: not alpha.leader().status()["unreported"], 1):
        said = alpha.api("ann", "POST", f"/conversations/{pad}/messages", {"text": "x"})
        return f"the restore waits for {alpha.leader().status()['unreported']}; a post gets {said}"
    return None


main(story)
