"""A program that posts, reads and follows one conversation over HTTP, through any node."""

import json
import secrets
from contextlib import suppress
from http.client import HTTPException, HTTPResponse
from random import Random
from time import sleep
from urllib.error import HTTPError
from urllib.request import ProxyHandler, Request, build_opener

from checker.churn.editor import Account, Room
from checker.churn.timeline import now_us
from checker.wire import Json

PATIENCE_S = 1  # Short, so that a paused node still holds a write when another gets its repeat.


class Program:
    """It blocks, so it has a thread, and keeps its events until it has ended."""

    def __init__(self, account: Account, room: Room, random: Random) -> None:
        self._account = account
        self._room = room
        self._random = random
        self._path = f"conversations/{room.conversation}"
        self._events: list[Json] = []
        self._followed = 0

    def run(self) -> list[Json]:
        if self._account.address == self._room.creator:
            guests = [{"address": guest, "role": "editor"} for guest in self._room.guests]
            name = self._room.conversation.partition("/")[2]
            self._write("conversations", {"name": name, "participants": guests})
        while self._room.timeline.goes_on():
            with suppress(OSError, HTTPException):
                self._read()  # Fails until the invitation has come.
                self._write(f"{self._path}/messages?wait={self._random.choice((0, 5))}", {})
                self._read()
                self._follow()
            sleep(self._random.uniform(0, 0.5))
        return self._events

    def _write(self, path: str, body: Json) -> None:
        """Repeats it, even once it is saved, but leaves some when they are only held."""
        key = secrets.token_hex(8)
        repeats = self._random.randint(1, 3)
        while repeats:
            answer = self._post(path, key, body | {"text": key})
            self._note("write", answer | {"key": key})
            if answer["status"] in (0, 503):
                sleep(0.1)
            else:
                repeats -= 1
        if answer["status"] == 201 and self._random.random() < 0.3:
            other = self._post(path, key, body | {"text": secrets.token_hex(8)})
            self._note("reuse", other | {"key": key})

    def _post(self, path: str, key: str, body: Json) -> Json:
        headers = {"Idempotency-Key": key, "Content-Type": "application/json"}
        try:
            with self._ask(path, headers, json.dumps(body).encode()) as response:
                answer: Json = json.loads(response.read())
                return answer | {"status": response.status}
        except HTTPError as error:
            return {"status": error.code}
        except (OSError, HTTPException):
            return {"status": 0}

    def _read(self) -> None:
        asked_us = now_us()
        with self._ask(self._path, {"Accept": "application/x-protobuf"}) as response:
            version = int(response.headers["Lattice-Version"])
            read = {"asked_us": asked_us, "version": version, "content": response.read()}
        self._note("read", read | {"state": response.headers["Lattice-Status"]})

    def _follow(self) -> None:
        """Takes up the stream where it left off, until the first change of its own."""
        with self._ask(f"{self._path}/events", {"Last-Event-ID": str(self._followed)}) as stream:
            kind, until_us = b"", now_us() + PATIENCE_S * 1_000_000
            while now_us() < until_us and (line := stream.readline()):
                name, _, value = (part.strip() for part in line.partition(b":"))
                if name == b"event":
                    kind = value
                elif name == b"data" and kind == b"change":
                    change = json.loads(value)
                    self._note("change", change)
                    self._followed = change["version"]
                    if change["author"] == self._account.address:
                        return

    def _ask(self, path: str, headers: dict[str, str], data: bytes | None = None) -> HTTPResponse:
        url = f"{self._random.choice(self._account.node_urls)}/v1/{path}"
        request = Request(url, data, headers | {"Authorization": f"Bearer {self._account.token}"})
        response: HTTPResponse = build_opener(ProxyHandler({})).open(request, timeout=PATIENCE_S)
        return response

    def _note(self, kind: str, body: Json) -> None:
        conversation, address = self._room.conversation, self._account.address
        self._events.append(
            {
                "event": "received",
                "time_us": now_us(),
                "client": f"{conversation}:{address}",
                "address": address,
                f"http_{kind}": body | {"conversation": conversation},
            }
        )
