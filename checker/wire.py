"""document.proto and client.proto, to and from the JSON shape that recordings use."""

from typing import Any

Json = dict[str, Any]

_ENUMS = {
    "role": ("ROLE_UNSPECIFIED", "READER", "EDITOR", "OWNER", "CONTRIBUTOR"),
    "standing": ("STANDING_UNSPECIFIED", "PRESENT", "UNKNOWN", "DISABLED", "UNDELIVERED",
                 "OUTDATED"),
    "cause": ("CAUSE_UNSPECIFIED", "NOT_FOUND", "REMOVED", "DIVERGED", "TOO_MANY", "OUTDATED"),
    "state": ("LIVE", "CATCHING_UP", "HOST_UNREACHABLE", "STOPPED"),
    "farewell": ("UNAVAILABLE", "UNAUTHORIZED", "BAD_REQUEST", "TOO_SLOW"),
}

# Each message's fields in number order, from 1. A capitalised type is a message; `*` repeats it.
# `ints` is a packed list.
_FIELDS = {
    "Delta": "author:text writer:int number:int base_version:int base_hash:bytes previous:bytes "
    "ops:*Op",
    "Entry": "delta:bytes rebased:*Op time_ms:int key_time_ms:int",
    "Op": "edit:Edit add_message:AddMessage delete_message:int set_participant:Participant "
    "remove_participant:text set_attribute:Attribute set_standing:SetStanding",
    "SetStanding": "address:text standing:standing",
    "AddMessage": "id:int parent:int",
    "Edit": "message:int steps:*Step",
    "Step": "keep:int insert:Insert delete:int format:Format",
    "Insert": "text:text attributes:*Attribute",
    "Format": "count:int attributes:*Attribute",
    "Attribute": "key:text value:text",
    "Participant": "address:text role:role",
    "Content": "participants:*Participant attributes:*Attribute messages:*Message level:int",
    "Message": "id:int parent:int author:text time_ms:int deleted:int runs:*Run",
    "Run": "deleted:int text:text attributes:*Attribute",
    "Unseen": "message:int counts:ints",
    "ClientFrame": "messages:*ClientMessage",
    "ClientMessage": "hello:Hello open:Open close:text submit:Submit cursors:bytes "
    "watch_inbox:int standby:Standby",
    "Cursors": "conversation:text cursors:*Cursor others:int whole:int asks:int",
    "Cursor": "author:text writer:int version:int number:int message:int anchor:int head:int "
    "gone:int read:int lasting:int",
    "Standby": "token:text node:int",
    "Hello": "protocol:int token:text inbox_news:int level:int",
    "Open": "conversation:text version:int hash:bytes create:int writer:int",
    "Submit": "conversation:text delta:bytes",
    "ServerFrame": "messages:*ServerMessage next_ms:int move_to:text standby_at:text nodes:*text",
    "ServerMessage": "welcome:Welcome snapshot:Snapshot resumed:Resumed update:Update held:Held "
    "saved:Saved refused:Refused deferred:Deferred closed:Closed status:Status cursors:bytes "
    "inbox_changed:text goodbye:Goodbye leap:Leap",
    "Welcome": "address:text silence_ms:int nodes:*text answer_ms:int node:int "
    "name_suffix:text:20",
    "Snapshot": "conversation:text version:int hash:bytes content:bytes authorships:bytes",
    "Resumed": "conversation:text version:int",
    "Update": "conversation:text version:int hash:bytes changes:*Change",
    "Leap": "conversation:text after:int version:int hash:bytes content:bytes number:int "
    "unseen:*Unseen authorships:bytes",
    "Change": "author:text writer:int number:int time_ms:int ops:*Op",
    "Held": "conversation:text writer:int number:int gather_ms:int",
    "Saved": "conversation:text writer:int number:int version:int hash:bytes gather_ms:int",
    "Refused": "conversation:text writer:int number:int code:text reason:text",
    "Deferred": "conversation:text writer:int number:int reason:text retry_ms:int",
    "Closed": "conversation:text cause:cause erased:int",
    "Status": "conversation:text state:state version:int target:int reason:text vouched:*text "
    "hosts_word_through:int groups:*text",
    "Goodbye": "cause:farewell reason:text",
}


def _schema(fields: str) -> dict[int, tuple[str, str, bool]]:
    """Maps each field's tag to its name, its type and whether it repeats."""
    schema = {}
    for place, field in enumerate(fields.split(), 1):
        name, kind, *given = field.split(":")
        number = int(given[0]) if given else place
        tag = number << 3 | (0 if kind == "int" or kind in _ENUMS else 2)
        schema[tag] = (name, kind.lstrip("*"), kind.startswith("*"))
    return schema


_SCHEMAS = {message: _schema(fields) for message, fields in _FIELDS.items()}


class MalformedError(Exception):
    """Bytes that are not the one encoding of a valid value."""


def encode(message: str, value: Json) -> bytes:
    out = bytearray()
    for tag, (name, kind, repeated) in _SCHEMAS[message].items():
        field = value.get(name)
        if not field:
            continue
        for element in field if repeated else (field,):
            out.append(tag)
            if kind == "int":
                _write_varint(out, element)
            elif kind in _ENUMS:
                _write_varint(out, _ENUMS[kind].index(element))
            else:
                if kind == "text":
                    body = element.encode()
                else:
                    body = element if kind == "bytes" else encode(kind, element)
                _write_varint(out, len(body))
                out += body
    return bytes(out)


def decode(message: str, data: bytes) -> Json:
    """Accepts only the canonical encoding."""
    try:
        value = read(message, data)
    except (IndexError, KeyError, UnicodeDecodeError) as error:
        raise MalformedError(f"the {message} does not parse") from error
    if encode(message, value) != data:
        raise MalformedError(f"the {message} is not canonical")
    return value


def _write_varint(out: bytearray, number: int) -> None:
    while number > 0x7F:
        out.append(number & 0x7F | 0x80)
        number >>= 7
    out.append(number)


def read(message: str, data: bytes) -> Json:
    """Accepts any encoding of the known fields."""
    schema = _SCHEMAS[message]
    value: Json = {}
    at = 0
    while at < len(data):
        tag, at = (data[at], at + 1) if data[at] < 0x80 else _read_varint(data, at)
        name, kind, repeated = schema[tag]
        number, at = _read_varint(data, at)
        element: object
        if kind == "int":
            element = number
        elif kind in _ENUMS:
            element = _ENUMS[kind][number]
        else:
            body = data[at : at + number]
            at += number
            if kind == "text":
                element = body.decode()
            elif kind == "ints":
                element = _read_packed(body)
            else:
                element = body if kind == "bytes" else read(kind, body)
        if repeated:
            value.setdefault(name, []).append(element)
        else:
            value[name] = element
    return value


def _read_varint(data: bytes, at: int) -> tuple[int, int]:
    """Returns the number and the offset after it."""
    number = shift = 0
    while data[at] > 0x7F:
        number |= (data[at] & 0x7F) << shift
        shift += 7
        at += 1
    return number | data[at] << shift, at + 1


def _read_packed(data: bytes) -> list[int]:
    numbers = []
    at = 0
    while at < len(data):
        number, at = _read_varint(data, at)
        numbers.append(number)
    return numbers
