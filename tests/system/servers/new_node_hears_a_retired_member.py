"""A node with an old export of keys talks to a retired member while the directory is down.

The keeper retires beta, and goes down. One of alpha's nodes is then set up again from the old
export, and leads.

Right: it gets the directory from a sibling. Wrong: Bob of beta reads new text.

--control: the directory stays up.
"""

import re
import shutil
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer

from links import start
from rig import CONTROL, Rig, each, lattice, main, until, within


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 3), rig.domain("beta.test", 1)
    keeper, port = rig.folder / "federation", rig.base + 50
    (keeper / "members").mkdir(parents=True)
    files = partial(SimpleHTTPRequestHandler, directory=str(keeper / "public"))
    start(ThreadingHTTPServer(("127.0.0.1", port), files).serve_forever)
    for domain in alpha, beta:
        shutil.copy(domain.keys / "root.pem", keeper / f"members/{domain.name}.pem")
    pin = re.findall("[0-9a-f]{64}", lattice("directory", "build", keeper)[1])[-1]
    for domain in alpha, beta:
        domain.tool("directory", "join", f"http://127.0.0.1:{port}/directory.pem",
                    "--fingerprint", pin, "--every", 1)
    folders = [alpha.folder / f"keys{number}" for number in range(3)]
    for number, node in enumerate(alpha.nodes):
        alpha.tool("keys", "issue", f"node{number}")
        alpha.tool("keys", "export", f"node{number}", folders[number])
        node.config.write_text(f'keys = "keys{number}"\n' + node.config.read_text())
    rig.relay.start()
    each(lambda domain: domain.start(), rig.domains)
    alpha.add("ann")
    beta.add("bob")
    pad = alpha.create("ann", "pad", "bob@beta.test")
    until("Bob reads it", lambda: beta.texts("bob", pad) == ["first"])

    def all_know() -> bool:
        return all("retired" in lattice("trust", "list", "--keys", keys)[1] for keys in folders)

    (keeper / "members/beta.test.pem").unlink()
    lattice("directory", "build", keeper)
    until("alpha has retired beta", all_know)
    if not CONTROL:
        (keeper / "public/directory.pem").unlink()
    alpha.nodes[2].stop()
    shutil.rmtree(folders[2])
    alpha.tool("keys", "export", "node2", folders[2])
    alpha.nodes[2].start()
    within(30, all_know)
    alpha.lead_by(alpha.nodes[2])
    alpha.post("ann", pad, "secret")
    if within(15, lambda: "secret" in str(beta.texts("bob", pad))):
        return "Bob reads what was written after beta was retired"
    return None


main(story)
