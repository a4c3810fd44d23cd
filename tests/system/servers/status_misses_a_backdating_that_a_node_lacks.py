"""`status` does not say that a node lacks its own domain's backdating and acknowledgement.

A key is revoked, on the node too. The operator then backdates that, acknowledges an edit, and sends
the list only to the directory's keeper. docs/directory.md says that `status` then tells.

--control: the second list revokes one more certificate as well.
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
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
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
    node = alpha.nodes[0]
    node.cli("export", pad, export := rig.folder / "pad.lattice")
    serial = re.findall("certificate ([0-9a-f]+)", alpha.tool("keys", "revoke", "--all-signing")[1])
    for name in "signing.pem", "revoked.pem":
        shutil.copy(alpha.keys / name, alpha.folder / "keys0")
    alpha.tool("keys", "revoke", *serial, "--since", "2020-01-01T00:00:00Z")
    alpha.tool("keys", "acknowledge", export, "--from", 1, "--through", 1)
    if CONTROL:
        alpha.tool("keys", "rotate")
        alpha.tool("keys", "revoke", "--unused")
    shutil.copy(alpha.keys / "revoked.pem", keeper / "members/alpha.test-revoked.pem")
    lattice("directory", "build", keeper)
    if within(20, lambda: "revoked.pem lacks" in str(node.status().get("problems"))):
        return None
    return f"status exits {node.cli('status', check=False)[0]}, with {node.status()['problems']}"


main(story)
