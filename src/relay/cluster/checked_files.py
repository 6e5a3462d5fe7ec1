"""Records in JSON that carry their own checksum.

Gateways merge whatever they read and pass it on for good, so damage that still parses must not be read.
A file with no checksum, as after a repair by hand, is taken as it is.
"""

import hashlib
from pathlib import Path
from typing import Any, TypeVar

import msgspec
from msgspec import Struct

from relay.cluster.merging import canonical

CHECKSUM = "checksum"
CHECKSUM_DIGITS = 16

Record = TypeVar("Record", bound=Struct)


def with_checksum(record: Struct) -> bytes:
    fields = msgspec.json.decode(canonical(record))
    return msgspec.json.encode({CHECKSUM: _checksum_of(fields)} | fields)


def read_checked(path: Path, kind: type[Record]) -> Record | None:
    """None if it is missing or damaged."""
    try:
        fields = msgspec.json.decode(content := path.read_bytes(), type=dict[str, Any])
        if CHECKSUM in fields and fields.pop(CHECKSUM) != _checksum_of(fields):
            return None
        return msgspec.json.decode(content, type=kind)
    except (FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
        return None


def _checksum_of(fields: dict[str, Any]) -> str:
    """Of the fields as they are written, so that a release which knows more or fewer finds the same."""
    return hashlib.sha256(msgspec.json.encode(fields, order="sorted")).hexdigest()[:CHECKSUM_DIGITS]
