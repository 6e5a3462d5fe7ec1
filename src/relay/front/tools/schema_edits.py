"""Edits a schema's subschemas in place, so that each `$ref` still points to the one that it did."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any
from urllib.parse import quote, unquote

from relay.grammar.schema.keywords import Part
from relay.grammar.schema.references import References, subschemas

_IN_FRAGMENT = "/!$&'()*+,;=:@?"

_Places = dict[int, tuple[object, str]]  # What holds each object or array, and under which key.


def all_in(root: Part, references: References) -> list[Any]:
    """It and its subschemas, the root first. A `$ref` may point to one under any keyword."""
    found: dict[int, Part] = {}
    unread = [root, *references.in_use]
    for each in unread:
        if isinstance(each, dict) and id(each) not in found:
            found[id(each)] = each
            unread += subschemas(each)
    return [*found.values()]


@contextmanager
def editing(root: Part) -> Iterator[list[dict[str, Any]]]:
    """Gives `all_in` it. Afterwards each pointer is a valid URI, as `#/$defs/Page[Item]` is not.

    Raises GrammarError.
    """
    references = References(root)
    parts = all_in(root, references)
    for part in parts:
        if isinstance(part.get("$ref"), str) and "#/" in part["$ref"]:
            part["$ref"] = _Pointer(part, references)  # It may be moved to another part.
    yield parts
    places: _Places = {}
    containers: list[Any] = [root]
    for holder in containers:
        for key, value in holder.items() if isinstance(holder, dict) else enumerate(holder):
            if isinstance(value, dict | list):
                places[id(value)] = holder, str(key)
                containers.append(value)
    for each in containers:
        if isinstance(each, dict) and isinstance(pointer := each.get("$ref"), _Pointer):
            each["$ref"] = pointer.spelled(places)


class _Pointer:
    def __init__(self, part: Part, references: References) -> None:
        self._address, _, self._fragment = part["$ref"].partition("#")
        self._target = references.target(part)
        self._origin = references.origin(part) if isinstance(self._target, dict) else None

    def spelled(self, places: _Places) -> str:
        path, at = "", self._target
        while at is not self._origin and id(at) in places:
            at, key = places[id(at)]
            path = f"/{key.replace('~', '~0').replace('/', '~1')}{path}"
        path = path if at is self._origin else unquote(self._fragment)
        return f"{self._address}#{quote(path, _IN_FRAGMENT)}"
