"""A domain whose directory has one group, which its operator has published as `sre`."""

from typing import Any

from rig import Domain, call, each, need, steadily


class Team:
    def __init__(self, domain: Domain, staff: list[str], members: list[str]) -> None:
        self.domain, self.address = domain, f"_g.sre@{domain.name}"
        users = {name: {"userName": f"{name}@{domain.name}", "displayName": name.title()}
                 for name in staff}
        self.ids = {name: self.scim("POST", "/Users", user)["id"] for name, user in users.items()}
        each(domain.add, staff)
        self.path = "/Groups/" + self.scim("POST", "/Groups", self.resource(members))["id"]
        domain.serving().cli("groups", "publish", "sre", "--directory-group", "site reliability",
                             "--inviters", f"alpha.test,{domain.name}")

    def become(self, *members: str) -> None:
        self.scim("PUT", self.path, self.resource(list(members)))

    def resource(self, members: list[str]) -> object:
        return {"displayName": "Site Reliability",
                "members": [{"value": self.ids[name]} for name in members]}

    def scim(self, method: str, path: str, body: object) -> Any:
        node = self.domain.serving()
        code, answer = steadily(
            lambda: call(node.port, method, "/scim/v2" + path, node.secret, body))
        need(code in (200, 201, 204), f"{path}: {code} {answer}")
        return answer


def listed(domain: Domain, user: str, query: str = "") -> list[str]:
    page = domain.save(user, "GET", "/conversations" + query)
    return [entry["id"] for entry in page["conversations"]]
