"""Reads a file that a person may have edited: as UTF-8, with or without a byte order mark."""

import json
from pathlib import Path
from typing import Any

from relay.errors import UserError

ENCODING = "utf-8-sig"


def read_text(file: Path) -> str:
    """Raises UserError, which names the file."""
    try:
        return file.read_text(encoding=ENCODING)
    except UnicodeDecodeError as error:
        raise _not_text(error, file) from None
    except OSError as error:
        raise UserError(f"cannot read {file}: {error.strerror}") from None


def decoded(content: bytes, origin: object) -> str:
    try:
        return content.decode(ENCODING)
    except UnicodeDecodeError as error:
        raise _not_text(error, origin) from None


def _not_text(error: UnicodeDecodeError, origin: object) -> UserError:
    line = 1 + error.object.count(b"\n", 0, error.start)
    return UserError(f"line {line} of {origin} is not UTF-8 text; save it as UTF-8")


def parse_json(text: str, origin: object) -> Any:
    """An edit may add a field that is already there, and JSON's parsers would then keep only the last."""

    def without_rivals(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
        fields = dict(pairs)
        if rivals := [name for name, value in pairs if value is not fields[name] and value != fields[name]]:
            raise UserError(f"{origin} gives {rivals[0]!r} twice, with different values; delete one")
        return fields

    try:
        return json.loads(text, object_pairs_hook=without_rivals)
    except json.JSONDecodeError as error:
        raise UserError(f"{origin} is not valid JSON: {error}") from None


def read_json(file: Path) -> dict[str, Any]:
    """A file that is not there has no fields."""
    if not isinstance(fields := parse_json(read_text(file), file) if file.is_file() else {}, dict):
        raise UserError(f"{file} must hold a JSON object")
    return fields
