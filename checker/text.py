"""One message's items, and the rebase of an edit onto them."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import chain, groupby, pairwise
from typing import NamedTuple

from checker.delta import Writer
from checker.wire import Json

BLOCK_ITEMS = 64

Attributes = tuple[tuple[str, str], ...]


class DoesNotFitError(Exception):
    """An edit runs past the end of what its writer saw."""


class Stamp(NamedTuple):
    version: int
    writer: Writer


class _Item(NamedTuple):
    stamp: Stamp
    character: str  # Empty once deleted.
    attributes: Attributes


@dataclass(slots=True)
class _Block:
    items: list[_Item]
    newest: int  # No item is stamped later, so a search for unseen items can skip most blocks.


def merged(attributes: Attributes, changes: list[Json]) -> Attributes:
    """An empty value removes its key."""
    values = dict(attributes) | {change["key"]: change.get("value", "") for change in changes}
    return tuple(sorted(pair for pair in values.items() if pair[1]))


def attribute_list(attributes: Attributes) -> list[Json]:
    return [{"key": key, "value": value} for key, value in attributes]


class Text:
    def __init__(self) -> None:
        self._blocks = [_Block([], 0)]
        self._length = 0

    def rebase(self, steps: list[Json], writer: Writer, base_version: int) -> list[Json]:
        """Turns steps that count the items which `writer` saw into steps that count them all."""
        gaps = self._gaps_of_unseen(writer, base_version)
        rebased: list[Json] = []
        seen = head = 0  # How many items the steps so far have passed, in each way of counting.

        def add(start: int, count: int, action: Json) -> None:
            nonlocal head
            rebased.append({"keep": start - head} | action if start > head else action)
            head = start + count

        for step in steps:
            first = seen + step.get("keep", 0)
            seen = first + _covered(step)
            if seen > self._length - len(gaps):
                raise DoesNotFitError
            if "insert" in step:
                # Directly after the item on its left, so before the unseen items of this gap.
                add(first + bisect_left(gaps, first), 0, {"insert": step["insert"]})
                continue
            inside = gaps[bisect_right(gaps, first) : bisect_left(gaps, seen)]
            for start, end in pairwise(sorted({first, *inside, seen})):
                add(start + bisect_right(gaps, start), end - start, _resized(step, end - start))
        return rebased

    def apply(self, steps: list[Json], stamp: Stamp) -> None:
        """Applies rebased steps."""
        at = 0
        for step in steps:
            at += step.get("keep", 0)
            if "insert" in step:
                text = step["insert"]["text"]
                attributes = merged((), step["insert"].get("attributes", []))
                self._insert(at, [_Item(stamp, character, attributes) for character in text])
                at += len(text)
                continue
            for items, index in self._places(at, _covered(step)):
                item = items[index]
                if "delete" in step:
                    items[index] = _Item(item.stamp, "", ())
                elif item.character:
                    attributes = merged(item.attributes, step["format"]["attributes"])
                    items[index] = item._replace(attributes=attributes)
            at += _covered(step)

    def runs(self) -> list[Json]:
        runs: list[Json] = []
        deleted = 0
        items = chain.from_iterable(block.items for block in self._blocks)
        for attributes, group in groupby(items, lambda it: it.attributes if it.character else None):
            characters = [item.character for item in group]
            if attributes is None:
                deleted = len(characters)
            else:
                text = "".join(characters)
                runs.append(
                    {"deleted": deleted, "text": text, "attributes": attribute_list(attributes)}
                )
                deleted = 0
        return [*runs, {"deleted": deleted}] if deleted else runs

    def present(self) -> str:
        return "".join(item.character for block in self._blocks for item in block.items)

    def typed(self) -> dict[str, int]:
        """For each author of present text, the last version in which they typed some of it."""
        last: dict[str, int] = {}
        for item in (item for block in self._blocks for item in block.items):
            if item.character not in ("", "\n", "\ufffc"):
                author = item.stamp.writer.author
                last[author] = max(item.stamp.version, last.get(author, 0))
        return last

    def lacked(self, writer: Writer, after: int, version: int) -> list[bool]:
        """For each item that existed at `version`, whether another inserted it after `after`."""
        stamps = (item.stamp for block in self._blocks for item in block.items)
        existing = (stamp for stamp in stamps if stamp.version <= version)
        return [stamp.version > after and stamp.writer != writer for stamp in existing]

    def _gaps_of_unseen(self, writer: Writer, base_version: int) -> list[int]:
        """For each item that the writer had not seen, the number of seen items on its left."""
        gaps: list[int] = []
        start = 0
        for block in self._blocks:
            if block.newest > base_version:
                for position, item in enumerate(block.items, start):
                    if item.stamp.version > base_version and item.stamp.writer != writer:
                        gaps.append(position - len(gaps))
            start += len(block.items)
        return gaps

    def _insert(self, at: int, items: list[_Item]) -> None:
        index = 0
        while at > len(self._blocks[index].items):
            at -= len(self._blocks[index].items)
            index += 1
        block = self._blocks[index]
        block.items[at:at] = items
        block.newest = items[0].stamp.version
        self._length += len(items)
        if len(block.items) > 2 * BLOCK_ITEMS:
            self._blocks[index : index + 1] = [
                _Block(block.items[start : start + BLOCK_ITEMS], block.newest)
                for start in range(0, len(block.items), BLOCK_ITEMS)
            ]

    def _places(self, at: int, count: int) -> Iterator[tuple[list[_Item], int]]:
        for block in self._blocks:
            if at < len(block.items):
                if at + count <= 0:
                    return
                for index in range(max(at, 0), min(at + count, len(block.items))):
                    yield block.items, index
            at -= len(block.items)


def _covered(step: Json) -> int:
    """How many existing items the step's action touches."""
    count: int = step["format"]["count"] if "format" in step else step.get("delete", 0)
    return count


def _resized(step: Json, count: int) -> Json:
    return {"delete": count} if "delete" in step else {"format": step["format"] | {"count": count}}
