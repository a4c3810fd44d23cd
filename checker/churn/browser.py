"""A program that walks, searches and marks one account's inbox."""

import json
from contextlib import suppress
from http.client import HTTPException
from random import Random
from time import sleep
from urllib.parse import urlencode
from urllib.request import ProxyHandler, Request, build_opener

from checker.churn.editor import Account, Room
from checker.churn.timeline import now_us
from checker.wire import Json

PATIENCE_S = 15
WORDS = ("bc", "BÇ", "会", "aa", "kkk", "churn-2", "nowhere")


class Browser:
    """It blocks, so it has a thread, and keeps its events until it has ended."""

    def __init__(self, account: Account, rooms: list[Room], random: Random) -> None:
        self._account = account
        self._rooms = rooms
        self._random = random
        self._events: list[Json] = []
        self._words = list(WORDS)

    def run(self) -> list[Json]:
        while self._rooms[0].timeline.goes_on():
            with suppress(OSError, HTTPException):
                entries = self._walk("")
                self._words += [word for it in entries for word in it["snippet"].split()[:1]]
                words = self._random.choices(self._words, k=self._random.randint(1, 2))
                self._walk(" ".join(word[:16] for word in words))
                if entries and self._random.random() < 0.3:
                    self._mark(self._random.choice(entries))
            sleep(self._random.uniform(0, 1))
        return self._events

    def _walk(self, words: str) -> list[Json]:
        """Notes what the whole walk said of each conversation, even if that was nothing."""
        urls = self._account.node_urls
        urls = self._random.choice((urls, [self._random.choice(urls)]))
        query: Json = {"limit": self._random.choice((1, 2, 50))} | ({"q": words} if words else {})
        walk = {"asked_us": now_us(), "q": words, "one_node": len(urls) == 1}
        entries: list[Json] = []
        while True:
            page = self._ask(self._random.choice(urls), f"conversations?{urlencode(query)}")
            entries += page["conversations"]
            if not page.get("next"):
                break
            query["after"] = page["next"]
        for room in self._rooms:
            own = [entry for entry in entries if entry["id"] == room.conversation]
            self._note("listing", room.conversation, walk | {"entries": own})
        return entries

    def _mark(self, entry: Json) -> None:
        mark = {"version": self._random.randint(0, entry["version"])}
        self._note("mark", entry["id"], mark | {"confirmed": False})
        url = self._random.choice(self._account.node_urls)
        self._ask(url, f"conversations/{entry['id']}/read", mark)
        self._note("mark", entry["id"], mark | {"confirmed": True})

    def _ask(self, url: str, path: str, put: Json | None = None) -> Json:
        headers = {"Authorization": f"Bearer {self._account.token}"}
        request = Request(f"{url}/v1/{path}", headers=headers)
        if put:
            request.method, request.data = "PUT", json.dumps(put).encode()
            request.add_header("Content-Type", "application/json")
        with build_opener(ProxyHandler({})).open(request, timeout=PATIENCE_S) as response:
            answer: Json = json.loads(response.read() or "{}")
            return answer

    def _note(self, kind: str, conversation: str, body: Json) -> None:
        address = self._account.address
        self._events.append(
            {
                "event": "received",
                "time_us": now_us(),
                "client": f"inbox:{address}",
                "address": address,
                f"http_{kind}": {"conversation": conversation} | body,
            }
        )
