"""A cluster's files as checksummed pieces, so that a machine can hold, and trust, just some of them.

No piece crosses the edge of a tensor. So a range of layers is a set of pieces, whatever the file's format.
"""

import hashlib
import os
from bisect import bisect_left
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from msgspec import Struct

from relay.model.disk_cache import remembered

PIECE_BYTES = 4 * 2**20
HASHING_THREADS = 4
ALIGNMENT_BYTES = 32  # GGUF pads to this, so a shorter gap holds no weights.

Range = tuple[int, int]  # A start, and a stop.
Span = tuple[int, int, bool]  # A start, a stop, and whether a tensor lies between.
Progress = Callable[[int, int], None]  # Takes the bytes done, and the bytes in all.


class Piece(Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    start: int
    stop: int
    is_tensor: bool  # If not, every worker and gateway needs it.
    sha256: bytes

    @property
    def size_bytes(self) -> int:
        return self.stop - self.start

    def matches(self, content: bytes) -> bool:
        return hashlib.sha256(content).digest() == self.sha256

    def is_in(self, path: Path) -> bool:
        return self.matches(self.read(path))

    def read(self, path: Path) -> bytes:
        return _read(path, self.start, self.stop)


class File(Struct, frozen=True, omit_defaults=True):
    size_bytes: int
    pieces: tuple[Piece, ...]
    other_weights: tuple[Range, ...] = ()  # No layer reads these: an MTP head, say, or a vision tower.

    def without_other_weights(self) -> "File":
        left_out = {piece for each in self.other_weights for piece in self.within(*each)}
        return File(self.size_bytes, tuple(piece for piece in self.pieces if piece not in left_out))

    @property
    def has_tensors(self) -> bool:
        return any(piece.is_tensor for piece in self.pieces)

    @property
    def has_weights(self) -> bool:
        """Whether or not a layer reads them."""
        return self.has_tensors or bool(self.other_weights)

    def matches(self, content: bytes) -> bool:
        pieces = (piece.matches(content[piece.start : piece.stop]) for piece in self.pieces)
        return len(content) == self.size_bytes and all(pieces)

    def is_at(self, path: Path, *, but_for_weights: bool = False) -> bool:
        pieces = self.pieces
        if but_for_weights:
            pieces = tuple(each for each in self.without_other_weights().pieces if not each.is_tensor)
        is_same_size = path.is_file() and path.stat().st_size == self.size_bytes
        return is_same_size and all(piece.is_in(path) for piece in pieces)

    def is_still_at(self, path: Path) -> bool:
        """Likewise, but a large file is read only if it has been touched since the last time."""
        return path.is_file() and remembered([path], self, bool, lambda: self.is_at(path))

    def within(self, start: int, stop: int) -> tuple[Piece, ...]:
        first, last = (
            bisect_left(self.pieces, edge, key=lambda piece: piece.start) for edge in (start, stop)
        )
        return self.pieces[first:last]


def describe_file(
    path: Path, tensors: Sequence[Range], headers: Sequence[Range], on_hashed: Callable[[int], None]
) -> File:
    """`tensors` are those of the model's layers. Only the model's own files have `headers`."""

    def describe(span: Span) -> Piece:
        start, stop, is_tensor = span
        return Piece(start, stop, is_tensor, hashlib.sha256(_read(path, start, stop)).digest())

    def derive() -> File:
        pieces = []
        with ThreadPoolExecutor(HASHING_THREADS) as threads:
            for piece in threads.map(describe, spans):
                pieces.append(piece)
                on_hashed(piece.size_bytes)
        return File(size_bytes, tuple(pieces), others)

    size_bytes = path.stat().st_size
    others = tuple(_gaps(size_bytes, [*tensors, *headers])) if headers else ()
    spans = list(
        _spans(size_bytes, {(*each, True) for each in tensors} | {(*each, False) for each in others})
    )
    return remembered([path], [*spans, *others], File, derive)


def _gaps(size_bytes: int, known: Iterable[Range]) -> Iterator[Range]:
    covered = 0
    for start, stop in [*sorted(known), (size_bytes, size_bytes)]:
        if start - covered >= ALIGNMENT_BYTES:
            yield covered, start
        covered = max(covered, stop)


def _spans(size_bytes: int, weights: Iterable[Span]) -> Iterator[Span]:
    covered = 0
    for start, stop, is_tensor in sorted(weights):
        yield from _cut(covered, start, is_tensor=False)
        yield from _cut(start, stop, is_tensor=is_tensor)
        covered = stop
    yield from _cut(covered, size_bytes, is_tensor=False)


def _cut(start: int, stop: int, *, is_tensor: bool) -> Iterator[Span]:
    return ((edge, min(edge + PIECE_BYTES, stop), is_tensor) for edge in range(start, stop, PIECE_BYTES))


def _read(path: Path, start: int, stop: int) -> bytes:
    with path.open("rb", buffering=0) as file:
        return os.pread(file.fileno(), stop - start, start)
