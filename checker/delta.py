"""A well-formed delta, as docs/documents.md and document.proto define it."""

import re
from dataclasses import dataclass
from typing import NamedTuple

from checker.wire import Json, MalformedError, decode

MAX_RETENTION_DAYS = 36500
MAX_DELTA_BYTES = 256 * 1024
MAX_ITEMS = 4_000_000
MAX_ATTRIBUTES = 64
MAX_VALUE_BYTES = 8 * 1024

_ADDRESS = re.compile(r"[a-z0-9][a-z0-9._+-]{0,63}@[a-z0-9.-]+")
_SERVER = re.compile(r"_server@[a-z0-9.-]+")
_GROUP = re.compile(r"_(all|open|g\.[a-z0-9][a-z0-9._+-]{0,63})@[a-z0-9.-]+")
_KEY = re.compile(r"[A-Za-z0-9._-]{1,64}")
_DAYS = re.compile(r"[1-9][0-9]{0,4}")
_CONTROL = re.compile(
    rf"!(lock\.[1-9][0-9]{{0,15}}|ban\.{_ADDRESS.pattern}|invite|everyone|title|summary)")


class Writer(NamedTuple):
    author: str
    id: int


@dataclass(frozen=True, slots=True)
class Delta:
    writer: Writer
    number: int
    base_version: int
    base_hash: bytes
    previous: bytes
    ops: list[Json]
    data: bytes


def domain_of(address: str) -> str:
    return address.partition("@")[2]


def is_group(address: str) -> bool:
    return bool(_GROUP.fullmatch(address))


def _is_participant(address: str) -> bool:
    return is_group(address) or bool(_ADDRESS.fullmatch(address))


def is_server(author: str) -> bool:
    return bool(_SERVER.fullmatch(author))


def host_of(conversation: str) -> str:
    return conversation.partition("/")[0]


def parse_delta(data: bytes) -> Delta:
    fields = decode("Delta", data)
    delta = Delta(
        Writer(fields.get("author", ""), fields.get("writer", 0)),
        fields.get("number", 0),
        fields.get("base_version", 0),
        fields.get("base_hash", b""),
        fields.get("previous", b""),
        fields.get("ops", []),
        data,
    )
    _require(len(data) <= MAX_DELTA_BYTES, "size")
    _require(_ADDRESS.fullmatch(delta.writer.author) or is_server(delta.writer.author), "author")
    _require(_is_id(delta.writer.id) and _is_id(delta.number), "writer or number")
    _require(delta.base_version < 2**53 and len(delta.base_hash) == 32, "base")
    _require(len(delta.previous) == (0 if delta.number == 1 else 16), "link")
    _require(delta.ops and all(map(_is_op, delta.ops)), "operation")
    return delta


def _require(valid: object, part: str) -> None:
    if not valid:
        raise MalformedError(f"the delta has a bad {part}")


def _is_id(number: int) -> bool:
    return 0 < number < 2**53


def _is_op(op: Json) -> bool:
    match list(op.items()):
        case [("edit", {"message": message, "steps": steps})]:
            return _is_id(message) and all(map(_is_step, steps))
        case [("add_message", {"id": message})] | [("delete_message", message)]:
            return _is_id(message)
        case [("set_participant", {"address": address, "role": role})]:
            return (role != "ROLE_UNSPECIFIED" and _is_participant(address)
                    and not (role == "OWNER" and is_group(address)))
        case [("remove_participant", address)]:
            return _is_participant(address)
        case [("set_standing", {"address": address, "standing": _})]:
            return _is_participant(address)
        case [("set_attribute", attribute)]:
            if attribute.get("key") == "!retention":
                days = attribute.get("value", "1")
                return bool(_DAYS.fullmatch(days)) and int(days) <= MAX_RETENTION_DAYS
            if _CONTROL.fullmatch(attribute.get("key", "")):
                return bool(attribute.get("value", "1") == "1")
            return _are_attributes([attribute])
    return False


def _is_step(step: Json) -> bool:
    if step.get("keep", 0) > MAX_ITEMS:
        return False
    match [field for field in step.items() if field[0] != "keep"]:
        case [("insert", {"text": _} as insert)]:
            attributes = insert.get("attributes", [])
            return _are_attributes(attributes) and all("value" in each for each in attributes)
        case [("delete", _)]:
            return True
        case [("format", {"count": _, "attributes": attributes})]:
            return _are_attributes(attributes)
    return False


def _are_attributes(attributes: list[Json]) -> bool:
    keys = [attribute.get("key", "") for attribute in attributes]
    return (
        len(keys) <= MAX_ATTRIBUTES
        and keys == sorted(set(keys))
        and all(map(_KEY.fullmatch, keys))
        and all(len(each.get("value", "").encode()) <= MAX_VALUE_BYTES for each in attributes)
    )
