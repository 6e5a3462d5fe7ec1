"""Which model a body is for. The event loop parses no body, so it guesses, and a helper checks the guess."""

import re

from msgspec import Struct

from relay.front.body.fields import read_json

SEARCHED_BYTES = 2**20  # That takes under a millisecond.
MAX_FIELD_CHARS = 1000  # No name or fingerprint is so long.

_MODEL = re.compile(rb'"model"\s{0,8}:\s{0,8}"([^"]{0,256})"')


class Addressee(Struct, frozen=True, tag=True):
    model: str | None = None
    system_fingerprint: str | None = None  # Of the stream that it resumes.


def guessed_model(content: bytearray) -> str | None:
    found = _MODEL.search(content, 0, SEARCHED_BYTES)
    return found[1].decode(errors="replace") if found else None


def addressee_of(content: bytes) -> Addressee:
    """For a helper. A field of the wrong type is left for the route to refuse. Raises ApiError."""
    body = read_json(content)[0]
    return Addressee(_text_at(body, "model"), _text_at(body, "resume", "system_fingerprint"))


def _text_at(value: object, *keys: str) -> str | None:
    for key in keys:
        value = value.get(key) if isinstance(value, dict) else None
    return value[:MAX_FIELD_CHARS] if isinstance(value, str) else None
