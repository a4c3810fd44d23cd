"""An account that both the operator and SCIM have disabled can never be enabled again.

The domain has SCIM and no sign-on. Ann leaves: the operator disables her, and the directory deletes
her. Later she is hired again.

Right: `enable` lets her in again, at the latest after the directory has made her anew.
Wrong: `enable` answers 409 until the directory sends `active: true`. But her old id gets 404, and
a new user gets 409 because the account is disabled.

--control: the operator does not disable her too.
"""

from typing import Any

from rig import CONTROL, Rig, call, main, need, steadily


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    node = alpha.nodes[0]
    (alpha.folder / "scim.secret").write_text("s" * 32)
    node.config.write_text(node.config.read_text()
                           + '[scim]\nsecret = "scim.secret"\nadopt_accounts = true\n')
    rig.federate()

    def scim(method: str, path: str, body: object = None) -> tuple[int, Any]:
        return steadily(lambda: call(node.port, method, "/scim/v2/Users" + path, node.secret, body))

    def admin(verb: str) -> tuple[int, Any]:
        return steadily(lambda: node.admin("POST", "/accounts/ann/" + verb))

    user = {"userName": "ann@alpha.test", "externalId": "subject-1", "active": True}
    code, made = scim("POST", "", user)
    need(code == 201, f"she was not provisioned: {made}")
    need(CONTROL or admin("disable")[0] == 204, "she was not disabled")
    need(scim("DELETE", "/" + made["id"])[0] == 204, "she was not deleted")
    for _ in range(2):
        print("enable:", admin("enable"))
        print("her old id:", scim("PUT", "/" + made["id"], user))
        print("a new user:", scim("POST", "", user))
        print("a link:", node.admin("POST", "/links", [{"name": "ann", "subject": "subject-1"}]))
    if steadily(lambda: node.admin("GET", "/accounts/ann"))[1]["disabled"]:
        return "neither the operator nor the directory can enable Ann's account"
    return None


main(story)
