"""A domain that `lattice up` runs, reached through its HTTP APIs."""

import json
import secrets
import time
import tomllib
from collections.abc import Iterator
from pathlib import Path
from random import choice
from typing import Any
from urllib.error import HTTPError
from urllib.request import ProxyHandler, Request, build_opener

from checker.churn.editor import Account
from checker.wire import Json


class Domain:
    def __init__(self, configuration: Path) -> None:
        settings = tomllib.loads(configuration.read_text())
        self.name: str = settings["domain"]
        self.urls: list[str] = [node["url"] for node in settings["nodes"]]
        secret = configuration.parent / settings.get("admin_secret", "admin.secret")
        self._secret = secret.read_text().strip()

    def add_account(self, name: str) -> Account:
        token = f"{name}.{secrets.token_hex(16)}"
        listed = [{"name": name, "token": token}]
        try:
            self._insist("accounts?exempt=1", listed)
        except HTTPError as error:
            if error.code != 400:
                raise
            self._insist("accounts", listed)  # An older release has no limit on inviting.
        return self.account(name, token)

    def account(self, name: str, token: str) -> Account:
        return Account(f"{name}@{self.name}", token, self.urls)

    def sign_in(self, name: str, password: str) -> str:
        token: str = self.call("v1/sign-in", {"name": name, "password": password})["token"]
        return token

    def history(self, conversation: str) -> Iterator[Json]:
        yield {"event": "head", "domain": self.name} | self._insist("inspect", [conversation])[0]
        query = {"conversation": conversation, "after_version": 0, "limit": 2000}
        while (page := self._insist("history", [query])[0])["entries"]:
            yield {"event": "entries", "domain": self.name} | page
            query["after_version"] = page["after_version"] + len(page["entries"])

    def admin(self, path: str, body: object = None, method: str = "POST") -> Any:
        return self.call(f"admin/{path}", body, self._secret, method)

    def _insist(self, path: str, body: object) -> Any:
        """On a busy machine, any node may answer 503 for a while."""
        deadline = time.monotonic() + 60
        while True:
            try:
                return self.admin(path, body)
            except HTTPError as error:
                if error.code != 503 or time.monotonic() > deadline:
                    raise
            time.sleep(0.2)

    def call(self, path: str, body: object = None, token: str = "", method: str = "POST") -> Any:
        """Asks any node. Raises OSError if it is out, or does not answer with success."""
        data = None if body is None else json.dumps(body).encode()
        headers = {"Content-Type": "application/json"}
        if token:
            headers["Authorization"] = f"Bearer {token}"
        request = Request(f"{choice(self.urls)}/{path}", data, headers, method=method)
        with build_opener(ProxyHandler({})).open(request, timeout=60) as response:
            return json.loads(response.read() or "null")
