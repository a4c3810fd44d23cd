"""A writer that makes random deltas. It knows only the length of each message."""

from hashlib import sha256
from random import Random

from checker.delta import Writer
from checker.wire import Json, encode, read


class Draft:
    def __init__(self, author: str, snapshot: Json, random: Random) -> None:
        self.writer = Writer(author, random.randrange(1, 2**53))
        self.version: int = snapshot.get("version", 0)
        self.hash: bytes = snapshot["hash"]
        self.number = 0
        self._random = random
        self._previous = b""
        self._lengths: dict[int, int] = {
            message["id"]: sum(
                run.get("deleted", 0) + len(run.get("text", "")) for run in message.get("runs", [])
            )
            for message in read("Content", snapshot.get("content", b"")).get("messages", [])
        }

    def update(self, update: Json) -> None:
        self.version, self.hash = update["version"], update["hash"]
        for change in update["changes"]:
            if (change["author"], change["writer"]) != self.writer:
                for op in change["ops"]:
                    self._count(op)

    def leap(self, leap: Json) -> None:
        self.version, self.hash = leap["version"], leap["hash"]
        for message in read("Content", leap["content"]).get("messages", []):
            self._lengths.setdefault(message["id"], 0)
        for unseen in leap.get("unseen", []):
            self._lengths[unseen["message"]] += sum(unseen.get("counts", [])[1::2])

    def random_delta(self, guests: list[str]) -> bytes:
        """`guests` are those whom it may add, remove or give a role."""
        ops = []
        for _ in range(self._random.choice((1, 1, 1, 2, 4))):
            ops.append(self._random_op(guests))
            self._count(ops[-1])
        return self.delta(ops)

    def first_message(self) -> bytes:
        op = {"add_message": {"id": self._random.randrange(1, 2**53)}}
        self._count(op)
        return self.delta([op])

    def keystroke(self) -> bytes:
        message = next(iter(self._lengths))
        step = {"keep": self._random.randint(0, self._lengths[message]), "insert": {"text": "k"}}
        op = {"edit": {"message": message, "steps": [step]}}
        self._count(op)
        return self.delta([op])

    @property
    def has_message(self) -> bool:
        return bool(self._lengths)

    def delta(self, ops: list[Json]) -> bytes:
        self.number += 1
        fields = {
            "author": self.writer.author,
            "writer": self.writer.id,
            "number": self.number,
            "base_version": self.version,
            "base_hash": self.hash,
            "previous": self._previous,
            "ops": ops,
        }
        data = encode("Delta", fields)
        self._previous = sha256(data).digest()[:16]
        return data

    def _count(self, op: Json) -> None:
        if "add_message" in op:
            self._lengths[op["add_message"]["id"]] = 0
        for step in op.get("edit", {}).get("steps", []):
            self._lengths[op["edit"]["message"]] += len(step.get("insert", {}).get("text", ""))

    def _random_op(self, guests: list[str]) -> Json:
        choice, draw = self._random.choice, self._random.random()
        messages = list(self._lengths)
        if not messages or draw < 0.02:
            parent = choice([0, *messages])
            return {"add_message": {"id": self._random.randrange(1, 2**53), "parent": parent}}
        if draw < 0.03:
            return {"delete_message": choice([*messages, 1])}  # There is no message 1.
        if draw < 0.05:
            return {"set_attribute": {"key": "title", "value": choice(("", "a", "b"))}}
        if draw < 0.08:
            return {"remove_participant": choice(guests)}
        if draw < 0.16:
            role = choice(("READER", "EDITOR", "EDITOR", "EDITOR", "OWNER"))
            return {"set_participant": {"address": choice(guests), "role": role}}
        message = choice(messages[:2] if draw < 0.8 else messages)
        return {"edit": {"message": message, "steps": self._random_steps(self._lengths[message])}}

    def _random_steps(self, left: int) -> list[Json]:
        choice = self._random.choice
        steps: list[Json] = []
        for _ in range(choice((1, 1, 2, 4))):
            keep = min(left, choice((0, 0, 1, 3, self._random.randint(0, left))))
            count = min(left - keep, choice((0, 0, 1, 2, 20)))
            attribute = {"key": choice(("bold", "link")), "value": choice(("1", "2"))}
            action: Json
            if count == 0:
                text = choice(("a", "bc", "\n", "会😀"))
                action = {"insert": {"text": text, "attributes": choice(([], [attribute]))}}
            elif self._random.random() < 0.3:
                action = {"delete": count}
            else:
                change = choice((attribute, {"key": "bold"}))
                action = {"format": {"count": count, "attributes": [change]}}
            steps.append({"keep": keep} | action)
            left -= keep + count
        return steps
