"""A conversation's document: participants, attributes and messages."""

from typing import NamedTuple

from checker.delta import Delta, Writer, domain_of, is_group, is_server
from checker.text import Attributes, DoesNotFitError, Stamp, Text, attribute_list, merged
from checker.wire import Json, encode

_RAISE: list[Json] = [{"set_attribute": {"key": "rules-wanted"}},
                      {"set_attribute": {"key": "rules", "value": "2"}}]
_RANKS = ["READER", "CONTRIBUTOR", "EDITOR", "OWNER"]
_TICKS = [{"count": 1, "attributes": [attribute]}
          for attribute in ({"key": "checked"}, {"key": "checked", "value": "1"})]


class RefusedError(Exception):
    """A host must refuse this delta. The message is the refusal code."""


class Reading(NamedTuple):
    """What an inbox can tell of one version. The dictionaries are by message."""

    title: str
    participants: list[str]
    texts: dict[int, str]
    typed: dict[int, dict[str, int]]


def _subject(op: Json) -> str:
    """The participant that an operation concerns, or nothing."""
    change = op.get("set_participant") or op.get("set_standing") or {}
    return str(change.get("address", op.get("remove_participant", "")))


def _needs_second_level(op: Json) -> bool:
    return bool(op.get("set_attribute", {}).get("key", "").startswith("!")
                or op.get("set_participant", {}).get("role") == "CONTRIBUTOR"
                or is_group(_subject(op)))


class Document:
    def __init__(self, host: str) -> None:
        self.version = 0
        self.level = 1
        self.participants: dict[str, str] = {}
        self._host = host
        self._absent: set[str] = set()
        self._written: set[str] = set()  # The domains of authors.
        self._attributes: Attributes = ()
        self._messages: dict[int, Json] = {}
        self._texts: dict[int, Text] = {}
        # By message, until it changes.
        self._encoded: dict[int, bytes] = {}
        self._read: dict[int, tuple[str, dict[str, int]]] = {}

    def apply(self, delta: Delta, time_ms: int) -> list[Json]:
        """Returns the rebased operations. A RefusedError leaves the document unusable."""
        if is_server(delta.writer.author):
            return self._state(domain_of(delta.writer.author), delta.ops)
        self._written.add(domain_of(delta.writer.author))
        if self._creates(delta):
            self.participants[delta.writer.author] = "OWNER"
        elif not self.most_role(delta.writer.author):
            raise RefusedError("not_participant")
        self.version += 1
        listed = delta.writer.author in self.participants
        as_member = None if listed else self.most_role(delta.writer.author)
        rebased = []
        for op in delta.ops:
            if not self._allows(delta.writer.author, as_member, op):
                raise RefusedError("forbidden")
            if "edit" in op:
                rebased.append({"edit": self._edit(op["edit"], delta)})
            else:
                self._change(op, delta.writer.author, time_ms)
                rebased.append(op)
        if self.level == 1 and any(map(_needs_second_level, delta.ops)):
            raise RefusedError("outdated")
        return rebased

    def most_role(self, person: str) -> str | None:
        """Their own, or else the highest of their domain's groups, whose members only it knows."""
        if person in self.participants or self.is_banned(person):
            return self.participants.get(person)
        roles = [role for who, role in self.participants.items()
                 if is_group(who) and domain_of(who) == domain_of(person)]
        return max(roles, key=_RANKS.index) if roles else None

    def is_banned(self, person: str) -> bool:
        return f"!ban.{person}" in dict(self._attributes)

    def content(self) -> bytes:
        people = [{"address": who, "role": role} for who, role in sorted(self.participants.items())]
        head = {"participants": people, "attributes": attribute_list(self._attributes)}
        for key in self._messages.keys() - self._encoded.keys():
            message = self._messages[key] | {"runs": self._texts[key].runs()}
            self._encoded[key] = encode("Content", {"messages": [message]})
        messages = b"".join(self._encoded[key] for key in self._messages)
        tail = {"level": self.level} if self.level > 1 else {}
        return encode("Content", head) + messages + encode("Content", tail)

    def reading(self) -> Reading:
        for key in self._texts.keys() - self._read.keys():
            self._read[key] = self._texts[key].present(), self._texts[key].typed()
        return Reading(
            dict(self._attributes).get("title", ""),
            list(self.participants),
            {key: self._read[key][0] for key in self._texts},
            {key: self._read[key][1] for key in self._texts},
        )

    def lacked(self, writer: Writer, after: int, version: int) -> dict[int, list[bool]]:
        return {key: text.lacked(writer, after, version) for key, text in self._texts.items()}

    def _state(self, server: str, ops: list[Json]) -> list[Json]:
        if self.version == 0 or server not in {self._host, *map(domain_of, self.participants)}:
            raise RefusedError("not_participant")
        if server == self._host and self.level == 1 and ops == _RAISE:
            self.level = 2
            self._attributes = merged(self._attributes, [op["set_attribute"] for op in ops])
        else:
            self._set_standings(server, ops)
        self._written.add(server)
        self.version += 1
        return ops

    def _set_standings(self, server: str, ops: list[Json]) -> None:
        for op in ops:
            if "set_standing" not in op:
                raise RefusedError("forbidden")
            address, standing = op["set_standing"]["address"], op["set_standing"]["standing"]
            if standing == "OUTDATED" and self.level == 1:
                allowed = False
            elif standing in ("UNDELIVERED", "OUTDATED"):
                allowed = server == self._host and domain_of(address) not in self._written
            else:
                allowed = server == domain_of(address)
            if not allowed:
                raise RefusedError("forbidden")
            if standing == "PRESENT":
                self._absent.discard(address)
            elif address in self.participants:
                self._absent.add(address)

    def _is_present(self, role: str) -> bool:
        people = self.participants.items()
        return any(held == role and who not in self._absent and not is_group(who)
                   for who, held in people)

    def _creates(self, delta: Delta) -> bool:
        author = delta.writer.author
        creation = {"set_participant": {"address": author, "role": "OWNER"}}
        return self.version == 0 and domain_of(author) == self._host and delta.ops[0] == creation

    def _allows(self, author: str, as_member: str | None, op: Json) -> bool:
        """Goes by the role that the delta's earlier operations left."""
        if "set_standing" in op or (as_member and _subject(op)):
            return False
        role = as_member or self.participants.get(author)
        if role and op == {"set_participant": {"address": author, "role": "OWNER"}}:
            return not any(map(self._is_present, _RANKS[_RANKS.index(role) + 1:]))
        if role == "OWNER" or (role and op.get("remove_participant") == author):
            return True
        return role in ("CONTRIBUTOR", "EDITOR") and self._allows_below_owner(author, role, op)

    def _allows_below_owner(self, author: str, role: str | None, op: Json) -> bool:
        is_editor = role == "EDITOR"
        attributes = dict(self._attributes)
        match op:
            case {"add_message": _}:
                return True
            case {"edit": {"message": message}} | {"delete_message": message}:
                self._require_message(message)
                ticks = "edit" in op and all(
                    step.get("format") in _TICKS for step in op["edit"]["steps"])
                is_own = self._messages[message]["author"] == author
                return f"!lock.{message}" not in attributes and (is_editor or is_own or ticks)
            case {"set_attribute": {"key": key} as attribute}:
                is_mark = "value" not in attribute and key not in attributes
                is_kept = key in ("title", "summary") and f"!{key}" in attributes
                return not key.startswith("!") and (is_mark or (is_editor and not is_kept))
        change = op.get("set_participant", {})
        address = change.get("address", op.get("remove_participant"))
        # Repeating an owner's addition changes no owner.
        old, new = self.participants.get(address), change.get("role")
        keeps_owners = (old == "OWNER") == (new == "OWNER")
        return is_editor and keeps_owners and (address == author or "!invite" not in attributes)

    def _edit(self, edit: Json, delta: Delta) -> Json:
        self._will_change(edit["message"])
        text = self._texts[edit["message"]]
        try:
            steps = text.rebase(edit["steps"], delta.writer, delta.base_version)
        except DoesNotFitError as error:
            raise RefusedError("does_not_fit") from error
        text.apply(steps, Stamp(self.version, delta.writer))
        return edit | {"steps": steps}

    def _change(self, op: Json, author: str, time_ms: int) -> None:
        had_owner = self._is_present("OWNER")
        match op:
            case {"add_message": message}:
                if message["id"] in self._messages:
                    raise RefusedError("duplicate_message")
                if "parent" in message:
                    self._require_message(message["parent"])
                self._messages[message["id"]] = message | {"author": author, "time_ms": time_ms}
                self._texts[message["id"]] = Text()
            case {"delete_message": message_id}:
                self._will_change(message_id)
                self._messages[message_id]["deleted"] = True
            case {"set_attribute": attribute}:
                self._attributes = merged(self._attributes, [attribute])
            case {"set_participant": {"address": address, "role": role}}:
                self.participants[address] = role
            case {"remove_participant": address}:
                self.participants.pop(address, None)
                self._absent.discard(address)
        if self.participants and had_owner and not self._is_present("OWNER"):
            raise RefusedError("last_owner")

    def _will_change(self, message_id: int) -> None:
        self._require_message(message_id)
        self._encoded.pop(message_id, None)
        self._read.pop(message_id, None)

    def _require_message(self, message_id: int) -> None:
        if message_id not in self._messages:
            raise RefusedError("no_message")
