"""Keeps account of a checkpoint's fields or tensors, so that none is passed over in silence.

What must always hold: a model is served only if each entry was read, or is known to change nothing.
Anything else may stand for arithmetic that we do not have.
"""

import reprlib
from collections import deque
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from fnmatch import fnmatchcase
from typing import Any

import msgspec

from relay.model.errors import CheckpointError, lacks_field, unsupported

SUSPECTS = 3  # A fault comes from one of the last few fields that were read.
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


def typed(name: str, value: object, kind: Any) -> Any:
    """Raises CheckpointError."""
    try:
        return msgspec.convert(value, kind, strict=False, str_keys=True)
    except msgspec.ValidationError as error:
        raise CheckpointError(
            f"the model's field {name!r} cannot be {reprlib.repr(value)}: {error}"
        ) from None


class TrackedEntries(Mapping[str, Any]):
    """Notes which entries are looked up. Asking whether one is there does not count."""

    def __init__(self, entries: Mapping[str, Any], defaults: Mapping[str, Any] | None = None) -> None:
        self._entries, self._unread = {**(defaults or {}), **entries}, set(entries)
        self._last_read: deque[str] = deque(maxlen=SUSPECTS)

    def __getitem__(self, name: str) -> Any:
        value = self._entries[name]
        self._unread.discard(name)
        self._last_read.append(name)
        if isinstance(value, str) and value.lower() in ("true", "false"):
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

    @contextmanager
    def naming_faults(self) -> Iterator[None]:
        """A field that is absent, or of the wrong kind, can raise almost anything where it is used."""
        try:
            yield
        except CheckpointError:
            raise
        except KeyError as error:
            raise lacks_field(str(error.args[0])) from None
        except (TypeError, ValueError, ArithmeticError, AttributeError, IndexError) as error:
            last = (
                f"{name} ({reprlib.repr(self._entries[name])})" for name in dict.fromkeys(self._last_read)
            )
            raise CheckpointError(f"the model has an impossible value in {' or '.join(last)}") from error

    def unaccounted(self, *tables: Known) -> list[str]:
        """A field that is null or empty is as good as absent."""
        rules = [rule for table in tables for rule in table.items()]
        return [
            name
            for name in sorted(self._unread)
            if (value := self._entries[name]) not in (None, [], {})
            and not any(fnmatchcase(name, pattern) and _allows(allows, value) for pattern, allows in rules)
        ]

    def refuse_other_fields(self, *tables: Known) -> None:
        if names := self.unaccounted(*tables):
            raise unsupported(f"the field {names[0]!r}, set to {reprlib.repr(self._entries[names[0]])},")


def _allows(rule: Callable[[Any], bool], value: object) -> bool:
    try:
        return rule(value)
    except (TypeError, AttributeError):  # It is not of the kind that the rule is about.
        return False
