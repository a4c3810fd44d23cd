"""Someone whom SCIM has deactivated ends up linked to an enabled account, and nothing objects.

Each person has an old account, and a second that the directory made, as in bug 81.7.
- Ann's link has moved to her old account. It is taken off for a while, in which she leaves, and is
  then put back.
- Bea has left, and her old account is suspended. Her link moves to it, and the suspension ends.

Right: the link or `enable` gets 409, as docs/people.md says. Wrong: 204, and it is enabled.

--control: both leave only after their links are in place.
"""

from typing import Any

from rig import CONTROL, Node, Rig, call, main, need, steadily


def gets_in(node: Node, name: str) -> bool:
    user = {"userName": f"{name}.lee@alpha.test", "externalId": name, "active": True}

    def scim(method: str, path: str, body: object = None) -> Any:
        code, answer = steadily(
            lambda: call(node.port, method, "/scim/v2/Users" + path, node.secret, body))
        need(code in (200, 201), f"{code} {answer}")
        return answer

    def admin(path: str, body: object = None) -> None:
        print(path, body, steadily(lambda: node.admin("POST", path, body)))

    path, link = "/" + scim("POST", "", user)["id"], [{"name": name, "subject": name}]
    admin("/links", [{"name": name + ".lee"}])
    if name == "ann":
        admin("/links", link)
        admin("/links", [{"name": name}])
    else:
        admin(f"/accounts/{name}/disable")
    if CONTROL:
        admin("/links", link)
    scim("PUT", path, user | {"active": False})
    admin("/links", link)
    if name == "bea":
        admin(f"/accounts/{name}/enable")
    account = steadily(lambda: node.admin("GET", "/accounts/" + name))[1]
    return not scim("GET", path)["active"] and "subject" in account and not account["disabled"]


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    node = alpha.nodes[0]
    (alpha.folder / "client.secret").write_text("x" * 32)
    node.config.write_text(node.config.read_text() + f"""[sign_on]
issuer = "http://127.0.0.1:{rig.base + 50}"
client_id = "lattice"
client_secret = "client.secret"
""")
    rig.federate()
    alpha.add("ann")
    alpha.add("bea")
    wrong = [name for name in ("ann", "bea") if gets_in(node, name)]
    return f"deactivated, yet linked to enabled accounts: {wrong}" if wrong else None


main(story)
