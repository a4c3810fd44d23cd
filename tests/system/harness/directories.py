"""A directory that provisions a domain of one node, before and after sign-on is set up."""

from typing import Any
from urllib.parse import parse_qs, urlencode, urlparse

from providers import provide
from rig import Domain, Rig, call, need, steadily


class Directory:
    """No `userName` is an email address, so whoever signs on unlinked gets a new account."""

    def __init__(self, domain: Domain) -> None:
        self.domain = domain
        self.node = domain.nodes[0]
        self.ids: dict[str, str] = {}

    def add(self, name: str, subject: str | None = None) -> None:
        user = {"userName": f"{name}.lee@{self.domain.name}", "externalId": subject or name}
        self.ids[name] = self.scim("POST", "", user)["id"]

    def put(self, name: str, **fields: object) -> None:
        user = {"userName": f"{name}.lee@{self.domain.name}"} | fields
        self.scim("PUT", "/" + self.ids[name], user)

    def scim(self, method: str, path: str, user: object = None) -> Any:
        code, answer = steadily(lambda: call(self.node.port, method, "/scim/v2/Users" + path,
                                             self.node.secret, user))
        need(code in (200, 201, 204), f"{code} {answer}")
        return answer

    def set_up_sign_on(self, rig: Rig) -> None:
        self.node.stop()
        (self.domain.folder / "client.secret").write_text("x" * 32)
        self.node.config.write_text(self.node.config.read_text() + f"""[sign_on]
issuer = "{provide(rig)}"
client_id = "lattice"
client_secret = "client.secret"
create_accounts = true
""")
        self.domain.start()
        need(self.signs_on("cat"), "nobody can sign on")

    def signs_on(self, subject: str) -> bool:
        port = self.node.port
        origin = {"origin": f"http://127.0.0.1:{port}"}
        began = call(port, "POST", "/v1/sign-on/start", body=origin)[1]
        asked = parse_qs(urlparse(began["url"]).query)
        query = urlencode({"state": asked["state"][0], "code": f"{subject}:{asked['nonce'][0]}"})
        return call(port, "POST", "/v1/sign-on/finish",
                    body=origin | {"flow": began["flow"], "query": query})[0] == 200
