"""A client that keeps using a token on one node while the account's password changes."""

import asyncio
from contextlib import suppress
from typing import TextIO

from checker.churn.editor import Account, note
from checker.churn.websocket import WebSocket
from checker.wire import Json, encode, read

PATIENCE_S = 5


class Holder:
    def __init__(self, account: Account, node_url: str, log: TextIO) -> None:
        self._account = account
        self._node_url = node_url
        self._log = log
        self._socket: WebSocket | None = None

    async def connect(self) -> None:
        """Returns once welcomed or sent away, or if the node is out."""
        with suppress(OSError, asyncio.IncompleteReadError):
            async with asyncio.timeout(PATIENCE_S):
                self._socket = await WebSocket.connect(self._node_url)
                self.note("sent", {"hello": {"protocol": 1}})
                hello = {"hello": {"protocol": 1, "token": self._account.token}}
                self._socket.send(encode("ClientFrame", {"messages": [hello]}))
                while not await self._receive(self._socket):
                    pass

    async def outstay(self) -> None:
        """Notes it if the node still keeps the connection alive after a while. Then leaves."""
        if not (socket := self._socket):
            return
        with suppress(OSError, asyncio.IncompleteReadError):
            with suppress(TimeoutError):
                async with asyncio.timeout(PATIENCE_S):
                    while True:
                        await self._receive(socket)
            # A node that was paused may send one frame before it has caught up.
            async with asyncio.timeout(3 * PATIENCE_S):
                for _ in range(3):
                    await self._receive(socket)
            self.note("still_served", {})
        self.leave()

    def leave(self) -> None:
        if self._socket:
            self._socket.close()
            self._socket = None
            self.note("disconnected", {})

    def note(self, event: str, fields: Json) -> None:
        address = self._account.address
        note(self._log, f"{address} at {self._node_url}", address, event, fields)

    async def _receive(self, socket: WebSocket) -> bool:
        messages = read("ServerFrame", await socket.receive()).get("messages", [])
        for message in messages:
            self.note("received", message)
        return bool(messages)
