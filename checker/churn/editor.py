"""A restless but lawful client of one conversation, which notes all that it sends and receives."""

import asyncio
import json
from base64 import b64encode
from dataclasses import dataclass
from random import Random
from typing import TextIO

from checker.churn.draft import Draft
from checker.churn.timeline import Timeline, now_us
from checker.churn.websocket import WebSocket
from checker.delta import Writer
from checker.history import first_hash
from checker.wire import Json, encode, read

# Whoever is absent during a burst misses enough to get a Leap.
MAX_ABSENCE_S = 4
BURST_DELTAS = 300


def note(log: TextIO, client: str, address: str, event: str, fields: Json) -> None:
    line = {"event": event, "time_us": now_us(), "client": client, "address": address} | fields
    write(log, line)


def write(log: TextIO, line: Json) -> None:
    print(json.dumps(line, default=lambda data: b64encode(data).decode()), file=log)


@dataclass(frozen=True)
class Account:
    address: str
    token: str
    node_urls: list[str]


@dataclass(frozen=True)
class Room:
    conversation: str
    creator: str  # Is never removed, so the others are always invited back.
    guests: list[str]
    timeline: Timeline


class Editor:
    def __init__(self, account: Account, room: Room, random: Random, log: TextIO) -> None:
        self._account = account
        self._room = room
        self._random = random
        self._log = log
        self._draft: Draft | None = None
        self._unanswered: dict[tuple[Writer, int], bytes] = {}
        self._is_shut_out = False
        self._answered: list[bytes] = []

    async def run(self) -> None:
        """Types until the room's time is up, and returns once every delta has its answer."""
        if self._account.address == self._room.creator:
            self._create()
        while self._has_work():
            try:
                await self._visit(
                    await WebSocket.connect(self._random.choice(self._account.node_urls))
                )
            except (OSError, asyncio.IncompleteReadError):
                await asyncio.sleep(0.2)
            self._note("disconnected", {})
            if self._random.random() < 0.4:
                await asyncio.sleep(self._random.uniform(0, MAX_ABSENCE_S))

    def _has_work(self) -> bool:
        return self._room.timeline.goes_on() or bool(self._unanswered)

    def _reloads(self) -> bool:
        return self._random.random() < 0.3

    def _create(self) -> None:
        empty = {"hash": first_hash(self._room.conversation)}
        draft = self._draft = Draft(self._account.address, empty, self._random)
        roles = {self._room.creator: "OWNER"} | dict.fromkeys(self._room.guests, "EDITOR")
        ops = [{"set_participant": {"address": who, "role": role}} for who, role in roles.items()]
        self._unanswered[draft.writer, 1] = draft.delta(ops)

    async def _visit(self, socket: WebSocket) -> None:
        """Stays for a moment, and leaves without waiting for answers."""
        hello = {"hello": {"protocol": 1, "token": self._account.token}}
        socket.send(encode("ClientFrame", {"messages": [hello]}))
        self._open(socket)
        repeats = self._answered[-self._random.randint(1, 3) :]
        for delta in [*repeats, *self._unanswered.values()]:
            self._submit(socket, delta)
        listening = asyncio.create_task(self._listen(socket))
        try:
            for _ in range(self._random.randint(2, 40)):
                await asyncio.wait([listening], timeout=self._random.uniform(0, 0.15))
                if listening.done():
                    return listening.result()
                if self._draft and self._room.timeline.goes_on():
                    self._type(socket, self._draft)
        finally:
            listening.cancel()
            socket.close()

    def _type(self, socket: WebSocket, draft: Draft) -> None:
        is_creator = self._account.address == self._room.creator
        bursts = is_creator and draft.has_message and self._random.random() < 0.02
        for _ in range(BURST_DELTAS if bursts else 1):
            delta = draft.keystroke() if bursts else draft.random_delta(self._room.guests)
            self._unanswered[draft.writer, draft.number] = delta
            self._submit(socket, delta)

    def _open(self, socket: WebSocket) -> None:
        if self._draft and self._draft.version and self._reloads():
            self._draft = None
        self._is_shut_out = False
        request: Json = {"conversation": self._room.conversation}
        if self._draft:
            version = self._draft.version
            request |= {"version": version, "hash": self._draft.hash, "create": version == 0}
            if self._random.random() < 0.7:
                request["writer"] = self._draft.writer.id
        self._send(socket, {"open": request})

    def _submit(self, socket: WebSocket, delta: bytes) -> None:
        self._send(socket, {"submit": {"conversation": self._room.conversation, "delta": delta}})

    def _send(self, socket: WebSocket, message: Json) -> None:
        self._note("sent", message)
        socket.send(encode("ClientFrame", {"messages": [message]}))

    async def _listen(self, socket: WebSocket) -> None:
        while True:
            for message in read("ServerFrame", await socket.receive()).get("messages", []):
                self._note("received", message)
                self._handle(message)

    def _handle(self, message: Json) -> None:
        match message:
            case {"snapshot": snapshot}:
                self._draft = Draft(self._account.address, snapshot, self._random)
            case {"update": update} if self._draft:
                self._draft.update(update)
            case {"leap": leap} if self._draft:
                self._draft.leap(leap)
            case {"closed": _}:
                self._draft, self._is_shut_out = None, True
            case {"saved": {"writer": writer, "number": number}}:
                self._settle(Writer(self._account.address, writer), range(number, number + 1))
            case {"refused": {"writer": writer, "number": number}}:
                self._settle(Writer(self._account.address, writer), range(number, 2**53))
                if self._draft and self._draft.writer.id == writer:
                    self._draft = None

    def _settle(self, writer: Writer, numbers: range) -> None:
        for key in [key for key in self._unanswered if key[0] == writer and key[1] in numbers]:
            self._answered.append(self._unanswered.pop(key))

    def _note(self, event: str, fields: Json) -> None:
        address = self._account.address
        note(self._log, f"{self._room.conversation}:{address}", address, event, fields)
