"""After a change of issuer, the directory loses hold of the account that a user's link moved to.

Default: the new provider has other subjects, which the directory sends. It then deactivates Ann.
--stub: her first account is disabled, and the upgrade from 0.4.0 is unfinished. She is
deactivated and activated under the same id.

--control: the issuer and the id stay.

Tags: known issue
"""

import sys

from directories import Directory
from rig import CONTROL, LATTICE, Rig, main, need, release

STUB = "--stub" in sys.argv


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1, release("0.4.0") if STUB else LATTICE)
    node = alpha.nodes[0]
    (alpha.folder / "client.secret").write_text("x" * 32)
    node.config.write_text(node.config.read_text() + f"""[sign_on]
issuer = "http://127.0.0.1:{rig.base + 50}/first"
client_id = "lattice"
client_secret = "client.secret"
""")
    rig.federate()
    users = Directory(alpha)
    users.add("ann")
    alpha.add("ann")
    node.cli("accounts", "unlink", "ann.lee")
    node.cli("accounts", "link", "ann", "ann")
    if STUB:
        node.cli("accounts", "disable", "ann.lee")
    pad = alpha.create("ann", "pad")
    node.stop()
    node.launcher = LATTICE
    if not CONTROL:
        node.config.write_text(node.config.read_text().replace("/first", "/second"))
    alpha.start()
    need(alpha.read("ann", pad) == ["first"], "she cannot read")
    subject = "ann" if CONTROL or STUB else "ann2"
    if not STUB:
        users.put("ann", active=True, externalId=subject)
    users.put("ann", active=False, externalId=subject)
    if not STUB:
        return None if alpha.read("ann", pad) == 401 else "Ann has left, and her token still reads"
    users.put("ann", active=True, externalId=subject)
    if node.admin("GET", "/accounts/ann")[1]["disabled"]:
        return "Ann is back, but disabled"
    return None


main(story)
