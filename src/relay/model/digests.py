"""The SHA-256 of each of a checkpoint's tensors. A large model's are computed once, and kept on disk."""

import hashlib
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import msgspec

from relay.model.disk_cache import cache_folder, replacing
from relay.model.stored import StoredTensor

KEPT_FROM_BYTES = 32 * 2**20
CHUNK_BYTES = 2**20
THREADS = 8

Digests = dict[str, str]


def tensor_digests(tensors: Mapping[str, StoredTensor]) -> Digests:
    if sum(tensor.size_bytes for tensor in tensors.values()) < KEPT_FROM_BYTES:
        return {name: _digest(tensor) for name, tensor in tensors.items()}
    kept = cache_folder("digests") / _version(tensors)
    with suppress(OSError, msgspec.DecodeError):
        return msgspec.json.decode(kept.read_bytes(), type=Digests)
    with ThreadPoolExecutor(THREADS) as pool:
        digests = dict(zip(tensors, pool.map(_digest, tensors.values()), strict=True))
    with suppress(OSError), replacing(kept) as stream:
        stream.write(msgspec.json.encode(digests))
    return digests


def _version(tensors: Mapping[str, StoredTensor]) -> str:
    """Changes with any write to the files: no program can set a file's `ctime` back."""
    files = sorted({extent.file for tensor in tensors.values() for extent in tensor.extents})
    stamps = [(s.st_ino, s.st_size, s.st_mtime_ns, s.st_ctime_ns) for s in (file.stat() for file in files)]
    return hashlib.sha256(repr((tensors, stamps)).encode()).hexdigest()


def _digest(tensor: StoredTensor) -> str:
    digest, buffer = hashlib.sha256(), memoryview(bytearray(min(CHUNK_BYTES, tensor.size_bytes)))
    for extent in tensor.extents:
        size_bytes = extent.stop - extent.start
        for offset in range(0, size_bytes, CHUNK_BYTES):
            chunk = buffer[: size_bytes - offset]
            extent.read_into(chunk, offset)
            digest.update(chunk)
    return digest.hexdigest()
