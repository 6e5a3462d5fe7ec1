"""Parses the header of one GGUF file.

The `gguf` library's reader makes a NumPy array of every token and merge, which takes 8 s for Llama 3.
"""

import mmap
import struct
from pathlib import Path
from typing import Any, NamedTuple

from relay.model.config import Size
from relay.model.entries import typed
from relay.model.errors import CheckpointError, unsupported
from relay.model.stored import Extent, StoredTensor, cut_short, stored_at

VERSIONS = (2, 3)
ALIGNMENT, DEFAULT_ALIGNMENT = "general.alignment", 32
STRING, ARRAY = 8, 9
NUMBERS = {0: "B", 1: "b", 2: "H", 3: "h", 4: "I", 5: "i", 6: "f", 7: "?", 10: "Q", 11: "q", 12: "d"}

_LENGTH = struct.Struct("<Q")


class Header(NamedTuple):
    fields: dict[str, Any]
    tensors: dict[str, StoredTensor]
    extent: Extent


class _Cursor:
    def __init__(self, data: mmap.mmap) -> None:
        self._data, self.at = data, 0

    def numbers(self, code: str, count: int) -> tuple[Any, ...]:
        layout = struct.Struct(f"<{count}{code}")
        self.at += layout.size
        return layout.unpack_from(self._data, self.at - layout.size)

    def number(self, code: str) -> Any:
        return self.numbers(code, 1)[0]

    def string(self) -> str:
        start = self.at + _LENGTH.size
        self.at = start + _LENGTH.unpack_from(self._data, self.at)[0]
        if self.at > len(self._data):
            raise struct.error("a string runs past the end")
        return self._data[start : self.at].decode(errors="replace")

    def field(self) -> tuple[str, Any]:
        name, kind = self.string(), self.number("I")
        if kind != ARRAY:
            return name, self._values(name, kind, 1)[0]
        return name, self._values(name, self.number("I"), self.number("Q"))

    def _values(self, name: str, kind: int, count: int) -> list[Any]:
        if kind == STRING:
            return [self.string() for _ in range(count)]
        if kind not in NUMBERS:
            raise CheckpointError(f"the GGUF field {name!r} is of no type that the format has")
        return list(self.numbers(NUMBERS[kind], count))


def read_header(file: Path) -> Header:
    if not file.stat().st_size:
        raise cut_short(file)
    with file.open("rb") as stream, mmap.mmap(stream.fileno(), 0, access=mmap.ACCESS_READ) as data:
        try:
            return _parse(file, _Cursor(data))
        except struct.error:
            raise cut_short(file) from None


def _parse(file: Path, cursor: _Cursor) -> Header:
    from gguf import GGMLQuantizationType  # Slow to import, and most nodes never need it.

    if cursor.numbers("s", 4)[0] != b"GGUF":
        raise CheckpointError(f"{file} is not a GGUF file")
    if (version := cursor.number("I")) not in VERSIONS:
        raise unsupported(f"{file}, in version {version} of GGUF,")
    tensor_count, field_count = cursor.numbers("Q", 2)
    fields = dict(cursor.field() for _ in range(field_count))
    listed = [
        (cursor.string(), cursor.numbers("Q", cursor.number("I")), cursor.number("I"), cursor.number("Q"))
        for _ in range(tensor_count)
    ]
    alignment = typed(ALIGNMENT, fields.get(ALIGNMENT, DEFAULT_ALIGNMENT), Size)
    data_start, kinds = cursor.at + -cursor.at % alignment, {k.value: k.name for k in GGMLQuantizationType}
    tensors = {
        name: stored_at(name, kinds.get(kind, f"numbered {kind}"), shape[::-1], file, data_start + offset)
        for name, shape, kind, offset in listed
    }
    if len(tensors) < tensor_count or len(fields) < field_count:
        raise CheckpointError(f"{file} holds a tensor or a field twice")
    return Header(fields, tensors, Extent(file, 0, cursor.at))
