"""Someone who left the directory before sign-on was set up signs on to an enabled account.

The provider still vouches for them, and their `userName`s are not their email addresses.
Ann's user is deleted. Bea's is deactivated by a PUT that leaves out her externalId. Dee's is
deleted after a backup, which is then restored. Eve's is deleted and made anew, and Fay's is
deactivated and activated again, so those two get in.

--control: they leave once sign-on is set up.
"""

from typing import Any
from urllib.parse import parse_qs, urlencode, urlparse

import access
from providers import provide
from rig import CONTROL, Rig, call, main, need, steadily


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    node = alpha.nodes[0]
    rig.federate()

    def scim(method: str, path: str, user: object = None) -> Any:
        code, answer = steadily(lambda: call(node.port, method, "/scim/v2/Users" + path,
                                             node.secret, user))
        need(code in (200, 201, 204), f"{code} {answer}")
        return answer

    def sign_on(subject: str) -> tuple[int, Any]:
        origin = {"origin": f"http://127.0.0.1:{node.port}"}
        began = call(node.port, "POST", "/v1/sign-on/start", body=origin)[1]
        asked = parse_qs(urlparse(began["url"]).query)
        query = urlencode({"state": asked["state"][0], "code": f"{subject}:{asked['nonce'][0]}"})
        return call(node.port, "POST", "/v1/sign-on/finish",
                    body=origin | {"flow": began["flow"], "query": query})

    ids = {name: scim("POST", "", {"userName": f"{name}.lee@alpha.test", "externalId": name})["id"]
           for name in ("ann", "bea", "dee", "eve", "fay")}

    def leave() -> None:
        for name in ("ann", "eve"):
            scim("DELETE", "/" + ids[name])
        for name, active in (("bea", False), ("fay", False), ("fay", True)):
            scim("PUT", "/" + ids[name], {"userName": f"{name}.lee@alpha.test", "active": active})
        if not CONTROL:
            scim("POST", "", {"userName": "eve.back@alpha.test", "externalId": "eve"})
        backup = access.back_up(alpha)
        scim("DELETE", "/" + ids["dee"])
        access.restore(alpha, backup)

    if not CONTROL:
        leave()
    node.stop()
    (alpha.folder / "client.secret").write_text("x" * 32)
    node.config.write_text(node.config.read_text() + f"""[sign_on]
issuer = "{provide(rig)}"
client_id = "lattice"
client_secret = "client.secret"
create_accounts = true
""")
    alpha.start()
    need(sign_on("cat")[0] == 200, "nobody can sign on")
    if CONTROL:
        leave()
    let_in = [name for name in ids if sign_on(name)[0] == 200]
    due = ["fay"] if CONTROL else ["eve", "fay"]
    return None if let_in == due else f"{let_in} sign on, and {due} should"


main(story)
