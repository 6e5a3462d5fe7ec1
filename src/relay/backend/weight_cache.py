"""Keeps large tensors on disk as the kernels read them, so that the next start only has to map them.

A file is named for what it was made from, so it is never stale, and ends with a checksum, so a damaged one
is made again. Processes that map the same file share its memory. Without room on disk, a tensor stays
in memory.

A file may be a joiner's only copy. So its time says when it was last in use, not when it was last opened.
"""

import hashlib
import mmap
import os
import re
import shutil
import threading
import time
import zlib
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path
from weakref import WeakKeyDictionary

import numpy as np

from relay.backend.formats import Bytes
from relay.backend.memory import HUGE_PAGE_BYTES, reserve, use_huge_pages
from relay.model.disk_cache import cache_folder
from relay.system.durable import replacing

KEPT_FROM_BYTES = 2**19  # Smaller tensors are packed in a millisecond or two.
SPARE_DISK_BYTES = 2 * 2**30
UNUSED_LIMIT_S = 14 * 24 * 3600
SWEEP_EVERY_S = 3600
PARTIAL_LIMIT_S = 3600  # By then its writer has died.
CHECKSUM_BYTES = 4
CHUNK_BYTES = 2**20
_OUR_NAMES = re.compile(r"[0-9a-f]{64}|\w+\.partial")

_mapped: WeakKeyDictionary[mmap.mmap, Path] = WeakKeyDictionary()
_mapped_lock = threading.Lock()


def cached(key: object, size_bytes: int, make: Callable[[], Iterable[Bytes]], *, resident: bool) -> Bytes:
    """The pieces that `make` yields, joined. `key` must determine them. Unless `resident`, loaded lazily."""
    if size_bytes >= KEPT_FROM_BYTES:
        file = file_of(key)
        with suppress(OSError):
            return _map(file, size_bytes, resident)
        with suppress(OSError):
            _write(file, size_bytes, make())
            return _map(file, size_bytes, resident)
    joined, filled = reserve((size_bytes,), np.uint8), 0
    for piece in make():
        joined[filled : filled + piece.size] = piece.reshape(-1)
        filled += piece.size
    assert filled == size_bytes, (filled, size_bytes)
    return joined


def file_of(key: object) -> Path:
    return cache_folder("weights") / hashlib.sha256(repr(key).encode()).hexdigest()


def sweep() -> None:
    """Note that this process's files are still in use, and delete those that nobody has used for long."""
    with _mapped_lock:
        in_use = set(_mapped.values())
    for file in cache_folder("weights").glob("*"):
        limit_s = PARTIAL_LIMIT_S if file.suffix else UNUSED_LIMIT_S
        with suppress(OSError):
            if file in in_use:
                os.utime(file)
            elif _OUR_NAMES.fullmatch(file.name) and time.time() - file.stat().st_mtime > limit_s:
                file.unlink()


def _has_room(folder: Path, size_bytes: int) -> bool:
    return shutil.disk_usage(folder).free >= size_bytes + SPARE_DISK_BYTES


def _write(file: Path, size_bytes: int, pieces: Iterable[Bytes]) -> None:
    file.parent.mkdir(parents=True, exist_ok=True)
    if not _has_room(file.parent, size_bytes):
        sweep()
    if not _has_room(file.parent, size_bytes):
        raise OSError("the disk is nearly full")
    with replacing(file) as stream:
        checksum, unwritten = 0, bytearray()
        for piece in pieces:
            checksum = zlib.crc32(piece.data, checksum)
            unwritten += piece.data
            # Linux keeps a file in huge pages only if it was written in whole ones.
            whole_bytes = len(unwritten) - len(unwritten) % HUGE_PAGE_BYTES
            stream.write(memoryview(unwritten)[:whole_bytes])
            del unwritten[:whole_bytes]
        stream.write(unwritten + checksum.to_bytes(CHECKSUM_BYTES))


def _map(file: Path, size_bytes: int, resident: bool) -> Bytes:
    """Raises OSError unless the file is there and intact."""
    with file.open("rb") as stream:
        if os.fstat(stream.fileno()).st_size != size_bytes + CHECKSUM_BYTES:
            raise OSError("the file has the wrong size")
        mapped = mmap.mmap(stream.fileno(), 0, access=mmap.ACCESS_READ)
        contents, checksum = np.frombuffer(mapped, np.uint8, size_bytes), 0
        if resident:
            use_huge_pages(mapped)
        for start in range(0, size_bytes, CHUNK_BYTES):
            chunk = contents[start : start + CHUNK_BYTES]
            checksum = zlib.crc32(chunk.data if resident else stream.read(len(chunk)), checksum)
    if checksum.to_bytes(CHECKSUM_BYTES) != mapped[size_bytes:]:
        raise OSError("the file is damaged")
    with suppress(OSError):
        os.utime(file)
    with _mapped_lock:
        _mapped[mapped] = file
    return contents
