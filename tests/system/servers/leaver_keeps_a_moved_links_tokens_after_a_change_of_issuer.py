"""After a change of issuer, the directory's deactivation misses the account that a person uses.

The operator has moved Ann's and Bea's links to other accounts, as docs/people.md says. The issuer
changes. Before the accounts are linked again, Ann is deactivated and Bea is deleted. Ann comes
back, and the operator enables her. Bea must not, though a new user gets her id.

--control: the nodes restart with the same issuer. --off: sign-on is taken out. --old: 0.4.0.
"""

import sys
from typing import Any

from rig import CONTROL, LATTICE, Rig, call, main, need, release, steadily


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1, release("0.4.0") if "--old" in sys.argv else LATTICE)
    node = alpha.nodes[0]
    plain = node.config.read_text()
    (alpha.folder / "client.secret").write_text("x" * 32)
    node.config.write_text(plain + f"""[sign_on]
issuer = "http://127.0.0.1:{rig.base + 50}/first"
client_id = "lattice"
client_secret = "client.secret"
""")
    rig.federate()

    def scim(method: str, path: str, user: object = None) -> Any:
        code, answer = steadily(lambda: call(node.port, method, "/scim/v2/Users" + path,
                                             node.secret, user))
        need(code in (200, 201, 204), f"{code} {answer}")
        return answer

    users = {name: {"userName": f"{name}.lee@alpha.test", "externalId": name}
             for name in ("ann", "bea")}
    ids = {name: scim("POST", "", user)["id"] for name, user in users.items()}
    for name in users:
        alpha.add(name)
        node.cli("accounts", "unlink", f"{name}.lee")
        node.cli("accounts", "link", name, name)
    pad = alpha.create("ann", "pad", "bea@alpha.test")
    need(all(alpha.read(name, pad) == ["first"] for name in users), "they cannot read")
    node.stop()
    if not CONTROL:
        changed = node.config.read_text().replace("/first", "/second")
        node.config.write_text(plain if "--off" in sys.argv else changed)
    alpha.start()
    need(not scim("PUT", "/" + ids["ann"], users["ann"] | {"active": False})["active"], "active")
    scim("DELETE", "/" + ids["bea"])
    still = [name for name in users if alpha.read(name, pad) != 401]
    if still:
        return f"{still} have left, and their tokens still read"
    scim("PUT", "/" + ids["ann"], users["ann"] | {"active": True})
    if not CONTROL:
        node.cli("accounts", "enable", "ann")
    other = {"userName": "other@alpha.test", "externalId": "bea", "active": True}
    if not CONTROL:
        scim("PUT", "/" + scim("POST", "", other)["id"], other)
    back = [name for name in users if not node.admin("GET", f"/accounts/{name}")[1]["disabled"]]
    return None if back == ["ann"] else f"{back} are enabled, and only Ann should be"


main(story)
