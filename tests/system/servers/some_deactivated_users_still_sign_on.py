"""Users who were deactivated, not deleted, before sign-on was set up sign on to new accounts.

Before `finish-upgrade`, Bea is deactivated by a PUT without her externalId, and Ann is made and
deactivated after a backup. That is later restored, with the old data in place. Dee is then
deactivated, and her record is handed to a newcomer.

--control: Ann and Bea leave after `finish-upgrade`, and Dee's record is left alone.

Tags: known issue
"""

from typing import Any
from urllib.parse import parse_qs, urlencode, urlparse

import access
from providers import provide
from rig import CONTROL, LATTICE, Rig, call, main, need, release, steadily
from upgrades import finish, install


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1, release("0.4.0"))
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

    def set_up() -> None:
        node.stop()
        (alpha.folder / "client.secret").write_text("x" * 32)
        node.config.write_text(node.config.read_text() + f"""[sign_on]
issuer = "{provide(rig)}"
client_id = "lattice"
client_secret = "client.secret"
create_accounts = true
""")
        alpha.start()

    def add(name: str) -> None:
        user = {"userName": f"{name}.lee@alpha.test", "externalId": name}
        ids[name] = scim("POST", "", user)["id"]

    def put(name: str, **fields: object) -> None:
        scim("PUT", "/" + ids[name], {"userName": f"{name}.lee@alpha.test"} | fields)

    ids: dict[str, str] = {}
    add("bea")
    add("dee")
    install(node, LATTICE)
    if CONTROL:
        finish(node)
    put("bea", active=False)
    backup = access.back_up(alpha)
    add("ann")
    put("ann", active=False, externalId="ann")
    if not CONTROL:
        finish(node)
    access.restore(alpha, backup)
    put("dee", active=False, externalId="dee")
    if not CONTROL:
        put("dee", active=True, externalId="newcomer")
    set_up()
    need(sign_on("cat")[0] == 200, "nobody can sign on")
    let_in = [name for name in sorted(ids) if sign_on(name)[0] == 200]
    return f"{let_in} have left, and sign on" if let_in else None


main(story)
