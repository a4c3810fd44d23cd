"""Upgrades one domain after another, across a change of the federation protocol."""

from contextlib import suppress
from itertools import cycle, product
from pathlib import Path
from signal import SIGKILL, SIGTERM

from checker.churn.domain import Domain
from checker.rehearsal.servers import Server, Servers, wait_until
from checker.wire import Json

CAUSE = "speaks another federation protocol"


class Upgrade:
    """At each stage, someone on each domain posts to a conversation on each host."""

    def __init__(self, servers: Servers, program: Path) -> None:
        self._servers = servers
        self._program = program
        self._accounts = {domain: domain.add_account("upgrade") for domain in servers.nodes}
        self._posted: dict[Domain, list[str]] = {host: [] for host in servers.nodes}
        everyone = [{"address": it.address, "role": "owner"} for it in self._accounts.values()]
        for host in servers.nodes:
            self._call(host, "v1/conversations", {"name": "upgrade", "participants": everyone})
        self._await_every_post()

    def play(self) -> None:
        self._post_everywhere()
        # A killed node leaves entries in its log that only the new release will apply.
        for (domain, nodes), how in zip(self._servers.nodes.items(), cycle((SIGKILL, SIGTERM))):
            self._try_alone(nodes[0])
            for node in nodes:
                node.stop(how)
                node.program = self._program
            for node in nodes:
                node.start()
            nodes[0].await_domain()
            print("upgraded", domain.name)
            self._await_causes()
            self._post_everywhere()
        self._servers.relay.stop(SIGTERM)
        self._servers.relay.program = self._program
        self._servers.relay.start()
        self._await_every_post()
        for domain, nodes in self._servers.nodes.items():
            wait_until(f"{domain.name} has no problem", lambda: not nodes[0].status().returncode)

    def _try_alone(self, node: Server) -> None:
        """The two releases apply one log differently, so they must not share it."""
        node.stop(SIGTERM)
        node.program = self._program
        node.start()
        if node.status("--wait", "8").returncode == 0:
            raise AssertionError(f"{node.configuration} joined siblings of the older release")

    def _is_upgraded(self, domain: Domain) -> bool:
        return self._servers.nodes[domain][0].program == self._program

    def _await_causes(self) -> None:
        for domain, nodes in self._servers.nodes.items():
            unlike = {it.name for it in self._servers.nodes if not self._is_upgraded(it)}

            def names_them() -> bool:
                text = nodes[0].status().stdout
                return {name for name in self._names() if f"{name} {CAUSE}" in text} == unlike

            if self._is_upgraded(domain):
                wait_until(f"{domain.name} blames the protocol of {unlike}", names_them)
            else:
                wait_until(
                    f"{domain.name} blames a protocol",
                    lambda: "protocol" in nodes[0].status().stdout,
                )

    def _names(self) -> list[str]:
        return [domain.name for domain in self._servers.nodes]

    def _post_everywhere(self) -> None:
        for home, host in product(self._servers.nodes, repeat=2):
            alike = self._is_upgraded(home) == self._is_upgraded(host)
            text = f"{len(self._posted[host])} from {home.name}"
            path = f"v1/conversations/{host.name}/upgrade/messages?wait={30 if alike else 1}"
            state = self._call(home, path, {"text": text})["state"]
            self._posted[host].append(text)
            if state != ("saved" if alike else "held"):
                raise AssertionError(f"a post from {home.name} to {host.name} is {state}")

    def _await_every_post(self) -> None:
        for home, host in product(self._servers.nodes, repeat=2):
            wait_until(f"{home.name} has each post to {host.name}", lambda: self._has(home, host))

    def _has(self, home: Domain, host: Domain) -> bool:
        with suppress(OSError):
            read = self._call(home, f"v1/conversations/{host.name}/upgrade", method="GET")
            texts = [message["text"] for message in read["messages"]]
            return sorted(texts) == sorted(self._posted[host])
        return False

    def _call(self, home: Domain, path: str, body: object = None, method: str = "POST") -> Json:
        answer: Json = home.call(path, body, self._accounts[home].token, method)
        return answer
