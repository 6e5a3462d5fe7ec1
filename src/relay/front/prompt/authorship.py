"""Text that remembers which of its characters a chat template wrote, and which a client did.

Its value is the plain text, so a template compares, splits and trims exactly what it would elsewhere. What
must always hold: a client's character never passes for the template's. An ordinary `str` is all the client's,
so an operation that is not followed here can only lose the template's claim.
"""

from collections.abc import Callable, Iterable
from types import GeneratorType
from typing import Any, SupportsIndex

BLANK = "\0"


class Authored(str):
    shadow: str  # The same text, with `BLANK` for each character that is not the template's.

    def __str__(self) -> str:
        return self

    def __getitem__(self, key: SupportsIndex | slice) -> str:
        return _authored(super().__getitem__(key), self.shadow[key])


def _authored(text: str, shadow: str) -> Authored:
    assert len(text) == len(shadow), (len(text), len(shadow))
    authored = Authored(plain(text))
    authored.shadow = shadow
    return authored


def plain(text: str) -> str:
    return str.__str__(text)


def own(text: str) -> str:
    """Text of the template's, or of Relay's when it words a conversation in the template's place."""
    return _authored(text, plain(text))


def shadow_of(text: str) -> str:
    """White space at its ends is kept, so that a shadow is trimmed as its text is."""
    if isinstance(text, Authored):
        return text.shadow
    start, stop = len(text) - len(text.lstrip()), len(text.rstrip())
    return "".join((text[:start], BLANK * (stop - start), text[max(start, stop) :]))


def joined(parts: Iterable[str], between: str = "") -> str:
    parts = list(parts)
    return _authored(between.join(parts), shadow_of(between).join(map(shadow_of, parts)))


def traced(operation: Callable[..., Any], /, *operands: Any, **named: Any) -> Any:
    """The result of an operation that has no effects. Its shadow is the operation's result on the shadows."""
    if not any(
        isinstance(each, Authored | list | tuple | GeneratorType) for each in (*operands, *named.values())
    ):
        return operation(*operands, **named)
    operands = tuple(list(each) if isinstance(each, GeneratorType) else each for each in operands)
    result = operation(*operands, **named)
    if (
        isinstance(result, Authored)
        or not _is_text(result)
        or not any(map(_has_own, (*operands, *named.values())))
    ):
        return result
    try:
        shadow = operation(*map(_blanked, operands), **{name: _blanked(each) for name, each in named.items()})
    except (TypeError, ValueError, LookupError, AttributeError):
        return result
    return _with_shadow(result, shadow)


def _is_text(value: object) -> bool:
    return (
        all(isinstance(each, str) for each in value)
        if isinstance(value, list | tuple)
        else isinstance(value, str)
    )


def _has_own(value: object) -> bool:
    return any(isinstance(each, Authored) for each in (value if isinstance(value, list | tuple) else [value]))


def _blanked(value: object) -> object:
    """With nothing left of what a client wrote."""
    if isinstance(value, str):
        return shadow_of(value)
    if isinstance(value, list | tuple):
        return (list if isinstance(value, list) else tuple)(map(_blanked, value))
    return value if isinstance(value, int) else None


def _with_shadow(result: Any, shadow: Any) -> Any:
    """If their shapes differ, the operation went by a client's text, and its whole result is the client's."""
    if isinstance(result, Authored):
        return result
    if isinstance(result, str):
        return _authored(result, shadow) if isinstance(shadow, str) and len(shadow) == len(result) else result
    if type(shadow) is type(result) and len(shadow) == len(result):
        return type(result)(map(_with_shadow, result, shadow))
    return result
