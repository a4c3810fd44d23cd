"""The client protocol, as far as the cases need it."""

import os
import socket
import time
from hashlib import sha256

from checker.history import first_hash
from checker.wire import Json, encode, read
from rig import HarnessError, Node, need


class Writer:
    """Makes one writer's deltas, each as a `ClientMessage`."""

    def __init__(self, author: str, conversation: str, snapshot: Json | None = None) -> None:
        base = snapshot or {"version": 0, "hash": first_hash(conversation)}
        self.conversation = conversation
        self.head: Json = {"author": author, "writer": 1 + int.from_bytes(os.urandom(6)),
                           "number": 1, "base_version": base["version"], "base_hash": base["hash"]}

    def submit(self, *ops: Json) -> Json:
        delta = encode("Delta", self.head | {"ops": list(ops)})
        self.head |= {"number": self.head["number"] + 1, "previous": sha256(delta).digest()[:16]}
        return {"submit": {"conversation": self.conversation, "delta": delta}}

    def post(self, text: str) -> Json:
        message = 1 + int.from_bytes(os.urandom(6))
        return self.submit({"add_message": {"id": message}},
                           {"edit": {"message": message, "steps": [{"insert": {"text": text}}]}})


class Socket:
    """A WebSocket that has been welcomed."""

    def __init__(self, node: Node, token: str, level: int = 0) -> None:
        self.link = socket.create_connection(("127.0.0.1", node.port), 20)
        self.unread = b""
        self.heard: list[Json] = []
        self.link.sendall(
            f"GET /v1/socket HTTP/1.1\r\nHost: 127.0.0.1:{node.port}\r\nConnection: Upgrade\r\n"
            "Upgrade: websocket\r\nSec-WebSocket-Version: 13\r\n"
            "Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n".encode())
        while b"\r\n\r\n" not in self.unread:
            self.fill()
        self.unread = self.unread.split(b"\r\n\r\n", 1)[1]
        self.send({"hello": {"protocol": 1, "token": token, "level": level}})
        need(self.expect("welcome", 20), "no Welcome")

    def send(self, *messages: Json) -> None:
        self.send_frame(encode("ClientFrame", {"messages": list(messages)}))

    def send_frame(self, data: bytes) -> None:
        size = len(data)
        if size < 126:
            head = bytes([0x80 | size])
        else:
            head = b"\xfe" + size.to_bytes(2) if size < 65536 else b"\xff" + size.to_bytes(8)
        self.link.settimeout(60)
        self.link.sendall(b"\x82" + head + bytes(4) + data)

    def all(self, kind: str) -> list[Json]:
        return [message[kind] for message in self.heard if kind in message]

    def expect(self, kind: str, seconds: float, count: int = 1) -> Json | None:
        """The `count`th message of this kind, or None if it does not come."""
        deadline = time.monotonic() + seconds
        while True:
            while self.parse():
                pass
            if len(found := self.all(kind)) >= count:
                return found[count - 1]
            self.link.settimeout(max(0.01, deadline - time.monotonic()))
            try:
                self.fill()
            except TimeoutError:
                return None

    def fill(self) -> None:
        data = self.link.recv(1 << 16)
        if not data:
            raise HarnessError(f"the node hung up, after {self.heard[-3:]}")
        self.unread += data

    def parse(self) -> bool:
        if len(self.unread) < 2:
            return False
        size = self.unread[1]
        start = {126: 4, 127: 10}.get(size, 2)
        size = size if start == 2 else int.from_bytes(self.unread[2:start])
        if len(self.unread) < start + size:
            return False
        if self.unread[0] == 0x82:
            self.heard += read("ServerFrame", self.unread[start:start + size]).get("messages", [])
        self.unread = self.unread[start + size:]
        return True
