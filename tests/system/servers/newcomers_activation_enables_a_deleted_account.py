"""A newcomer's activation enables the account of a deleted user.

Bea is linked at the first issuer, and is deleted. Sign-on is taken out. The
directory makes a newcomer who has her externalId, inactive until their first day, and activates.

--control: the newcomer has another id. --issuer: the issuer changes instead, and the newcomer's
link is moved to another account before they are deactivated and activated.
"""

import sys

from directories import Directory
from rig import CONTROL, Rig, main, need


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    node = alpha.nodes[0]
    plain = node.config.read_text()
    (alpha.folder / "client.secret").write_text("x" * 32)
    sign_on = f"""[sign_on]
issuer = "http://127.0.0.1:{rig.base + 50}/first"
client_id = "lattice"
client_secret = "client.secret"
"""
    node.config.write_text(plain + sign_on)
    rig.federate()
    users = Directory(alpha)
    users.add("bea", "1001")
    users.scim("DELETE", "/" + users.ids["bea"])
    node.stop()
    moved = "--issuer" in sys.argv
    node.config.write_text(plain + (sign_on.replace("/first", "/second") if moved else ""))
    alpha.start()
    need(node.admin("GET", "/accounts/bea.lee")[1]["disabled"], "she is not disabled")
    subject = "1002" if CONTROL else "1001"
    user = {"userName": "new@alpha.test", "externalId": subject, "active": moved}
    path = "/" + users.scim("POST", "", user)["id"]
    if moved:
        alpha.add("other")
        node.cli("accounts", "unlink", "new")
        node.cli("accounts", "link", "other", subject)
        users.scim("PUT", path, user | {"active": False})
    users.scim("PUT", path, user | {"active": True})
    if not node.admin("GET", "/accounts/bea.lee")[1]["disabled"]:
        return "Bea was deleted, and her account is enabled since another user was activated"
    return None


main(story)
