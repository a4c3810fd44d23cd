"""Replays a host's final history. The result is the truth that all else is held against."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Container, Iterable
from hashlib import sha256

from checker.delta import Delta, Writer, domain_of, host_of, is_group, parse_delta
from checker.document import Document, Reading, RefusedError
from checker.findings import Findings, Promise
from checker.wire import Json, MalformedError, decode


def first_hash(conversation: str) -> bytes:
    return sha256(b"lattice-conversation-1:" + conversation.encode()).digest()


class History:
    """Lists are indexed by version for `hashes`, and by version - 1 for the others."""

    def __init__(self, conversation: str, findings: Findings) -> None:
        self.conversation = conversation
        self.host = host_of(conversation)
        self.hashes = [first_hash(conversation)]
        self.entries: list[bytes] = []
        self.deltas: list[Delta] = []
        self.changes: list[Json] = []  # As an Update carries them.
        self.content_hashes: dict[int, bytes] = {}
        self.readings: dict[int, Reading] = {}
        self.groups: set[str] = set()  # All that ever took part.
        self._edited: dict[int, int] = {}  # Each message's last version.
        self._findings = findings
        self._document = Document(self.host)
        self._time_ms = 0
        self._key_time_ms = 0
        self._versions: dict[Writer, list[int]] = {}
        # For each address, the versions at which it joined, left, joined again, and so on.
        self._moves: dict[str, list[int]] = defaultdict(list)
        self._bans: dict[str, list[int]] = defaultdict(list)  # The same for being banned.

    @property
    def version(self) -> int:
        return len(self.entries)

    def replay(
        self,
        entries: Iterable[bytes],
        content_versions: Container[int],
        listed: Container[int] = (),
    ) -> bool:
        """Keeps content hashes and readings at these versions. False if an entry is bad."""
        self.content_hashes[0] = sha256(b"").digest()
        for entry in entries:
            if not self._append(entry):
                return False
            if self.version in content_versions:
                self.content_hashes[self.version] = sha256(self._document.content()).digest()
            if self.version in listed:
                self.readings[self.version] = self._document.reading()
        return True

    def texts_unchanged_since(self, version: int) -> list[str]:
        if self.version not in self.readings:
            self.readings[self.version] = self._document.reading()
        texts = self.readings[self.version].texts
        return [texts[message] for message, last in self._edited.items() if last <= version]

    def hash_at(self, version: int) -> bytes | None:
        return self.hashes[version] if version <= self.version else None

    def last_number(self, writer: Writer) -> int:
        return len(self._versions.get(writer, ()))

    def version_of(self, writer: Writer, number: int) -> int | None:
        applied = 0 < number <= self.last_number(writer)
        return self._versions[writer][number - 1] if applied else None

    def number_at(self, writer: Writer, version: int) -> int:
        return bisect_right(self._versions.get(writer, ()), version)

    def lacked(self, writer: Writer, after: int, version: int) -> dict[int, list[bool]]:
        """For each message's items at `version`, whether a writer that is at `after` lacks it."""
        return self._document.lacked(writer, after, version)

    def is_participant(self, address: str, version: int) -> bool:
        return bisect_right(self._moves.get(address, ()), version) % 2 == 1

    def removed_after(self, address: str, version: int) -> bool:
        return any(removal > version for removal in self._moves.get(address, [])[1::2])

    def is_banned(self, address: str, version: int) -> bool:
        return bisect_right(self._bans.get(address, ()), version) % 2 == 1

    def banned_from(self, address: str, version: int) -> bool:
        """Whether it is banned at that version or any later one."""
        later = any(change > version for change in self._bans.get(address, ()))
        return later or self.is_banned(address, version)

    def changes_of(self, addresses: Iterable[str], after: int) -> list[int]:
        """The later versions at which any of them comes, goes, is banned or is let back."""
        every = (self._moves.get(each, []) + self._bans.get(each, []) for each in addresses)
        return sorted({version for versions in every for version in versions if version > after})

    def members(self) -> set[str]:
        return {domain_of(address) for address in self._document.participants}

    def readable_by(self, domain: str) -> int:
        """The last version that the domain may hold."""
        if domain == self.host or domain in self.members():
            return self.version
        left = (moves[-1] for who, moves in self._moves.items() if domain_of(who) == domain)
        return max(left, default=0)

    def _expect(self, promise: Promise, held: bool, problem: str) -> bool:
        where = f"{self.conversation} version {self.version + 1}"
        return self._findings.expect(promise, held, where, problem)

    def _append(self, data: bytes) -> bool:
        try:
            entry = decode("Entry", data)
            delta = parse_delta(entry.get("delta", b""))
        except MalformedError as error:
            return self._expect(Promise.CANONICAL, False, str(error))
        time_ms = entry.get("time_ms", 0)
        key_ms = entry.get("key_time_ms", time_ms)
        if not (
            self._expect(Promise.CANONICAL, entry.get("rebased") != delta.ops, "needless `rebased`")
            and self._expect(Promise.CANONICAL, entry.get("key_time_ms") != time_ms, "equal times")
            and self._expect(Promise.VALID_HISTORY, key_ms >= self._key_time_ms, "time went back")
            and self._follows(delta)
        ):
            return False
        try:
            ops = self._document.apply(delta, time_ms)
        except RefusedError as error:
            return self._expect(Promise.VALID_HISTORY, False, f"should be refused: {error}")
        if not self._expect(Promise.REBASE, ops == entry.get("rebased", delta.ops), "wrong rebase"):
            return False
        self._findings.totals["rebased deltas"] += "rebased" in entry
        self._time_ms = time_ms
        self._key_time_ms = key_ms
        self.entries.append(data)
        self.hashes.append(sha256(self.hashes[-1] + data).digest())
        self._index(delta, ops)
        return True

    def _follows(self, delta: Delta) -> bool:
        number = self.last_number(delta.writer)
        if not self._expect(Promise.AT_MOST_ONCE, delta.number > number, "a repeated delta"):
            return False
        link, least_base = b"", 0
        if number:
            last = self.deltas[self._versions[delta.writer][-1] - 1]
            link, least_base = sha256(last.data).digest()[:16], last.base_version
        in_sequence = delta.number == number + 1 and delta.previous == link
        based = (
            delta.base_version >= least_base and self.hash_at(delta.base_version) == delta.base_hash
        )
        code = "bad_base" if in_sequence else "bad_sequence"
        return self._expect(
            Promise.VALID_HISTORY, in_sequence and based, f"should be refused: {code}"
        )

    def _index(self, delta: Delta, ops: list[Json]) -> None:
        self.deltas.append(delta)
        self._versions.setdefault(delta.writer, []).append(self.version)
        self.changes.append(
            {
                "author": delta.writer.author,
                "writer": delta.writer.id,
                "number": delta.number,
                "time_ms": self._time_ms,
                "ops": ops,
            }
        )
        for op in ops:
            if "edit" in op:
                self._edited[op["edit"]["message"]] = self.version
            address = op.get("remove_participant") or op.get("set_participant", {}).get("address")
            present = address in self._document.participants
            if address and present != self.is_participant(address, self.version):
                self._moves[address].append(self.version)
                if is_group(address):
                    self.groups.add(address)
            key = op.get("set_attribute", {}).get("key", "")
            if key.startswith("!ban."):
                person = key.removeprefix("!ban.")
                if self._document.is_banned(person) != self.is_banned(person, self.version):
                    self._bans[person].append(self.version)
