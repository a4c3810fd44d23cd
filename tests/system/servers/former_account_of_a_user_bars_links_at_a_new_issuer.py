"""After a change of issuer, an active user cannot be linked again, and the whole list fails.

The operator moves Ann's link to another account, and the directory deletes her user and makes it
again, as docs/people.md says. Then the issuer changes, and every account is linked again.

--control: the directory leaves her user alone. --old: it runs 0.4.0.
"""

import sys

from rig import CONTROL, LATTICE, Rig, call, main, need, release, steadily


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1, release("0.4.0") if "--old" in sys.argv else LATTICE)
    node = alpha.nodes[0]
    (alpha.folder / "client.secret").write_text("x" * 32)
    node.config.write_text(node.config.read_text() + f"""[sign_on]
issuer = "http://127.0.0.1:{rig.base + 50}/first"
client_id = "lattice"
client_secret = "client.secret"
""")
    rig.federate()
    ann = {"userName": "ann.lee@alpha.test", "externalId": "a1"}

    def scim(method: str, path: str, user: object = None) -> dict[str, object]:
        code, answer = steadily(lambda: call(node.port, method, "/scim/v2/Users" + path,
                                             node.secret, user))
        need(code in (200, 201, 204), f"{code} {answer}")
        return answer or {}

    user = scim("POST", "", ann)["id"]
    alpha.add("ann")
    node.cli("accounts", "unlink", "ann.lee")
    node.cli("accounts", "link", "ann", "a1")
    if not CONTROL:
        scim("DELETE", f"/{user}")
        user = scim("POST", "", ann | {"active": True})["id"]
    need(scim("GET", f"/{user}")["active"], "she is not active")
    node.stop()
    node.config.write_text(node.config.read_text().replace("/first", "/second"))
    alpha.start()
    code, said = node.cli("accounts", "link", "ann", "a1", check=False)
    return f"her user is active, but: {said}" if code else None


main(story)
