"""Keeps account of a checkpoint's fields or tensors, so that none is passed over in silence.

What must always hold: a model is served only if each entry was read, or is known to change nothing.
Anything else may stand for arithmetic that we do not have.
"""

import reprlib
from collections.abc import Callable, Iterator, Mapping
from fnmatch import fnmatchcase
from typing import Any

from relay.model.errors import CheckpointError, unsupported

# By a name, in which `*` is any text: whether an entry with this value changes nothing.
Known = Mapping[str, Callable[[Any], bool]]


def harmless(*names: str) -> Known:
    """Whatever their values."""
    return dict.fromkeys(names, lambda _: True)


def assumed(value: object, *names: str) -> Known:
    """Our arithmetic is that of this one value."""
    return dict.fromkeys(names, lambda given: bool(given == value))


def assumed_of_each_layer(value: object, name: str) -> Known:
    return {name: lambda given: isinstance(given, list) and all(each == value for each in given)}


class TrackedEntries(Mapping[str, Any]):
    """Notes which entries are looked up. Asking whether one is there does not count."""

    def __init__(self, entries: Mapping[str, Any], defaults: Mapping[str, Any] | None = None) -> None:
        self._entries, self._unread = {**(defaults or {}), **entries}, set(entries)

    def __getitem__(self, name: str) -> Any:
        self._unread.discard(name)
        if isinstance(value := self._entries[name], str) and value.lower() in ("true", "false"):
            raise CheckpointError(
                f"the model's field {name!r} is the text {value!r}; write {value.lower()} bare"
            )
        return value

    def __contains__(self, name: object) -> bool:
        return name in self._entries

    def __iter__(self) -> Iterator[str]:
        return iter(self._entries)

    def __len__(self) -> int:
        return len(self._entries)

    def unaccounted(self, *tables: Known) -> list[str]:
        """A field that is null or empty is as good as absent."""
        rules = [rule for table in tables for rule in table.items()]
        return [
            name
            for name in sorted(self._unread)
            if (value := self._entries[name]) not in (None, [], {})
            and not any(fnmatchcase(name, pattern) and allows(value) for pattern, allows in rules)
        ]

    def refuse_other_fields(self, *tables: Known) -> None:
        if names := self.unaccounted(*tables):
            raise unsupported(f"the field {names[0]!r}, set to {reprlib.repr(self._entries[names[0]])},")
