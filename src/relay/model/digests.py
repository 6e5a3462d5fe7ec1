"""The SHA-256 of each of a checkpoint's tensors. A large model's are computed once, and kept on disk."""

import hashlib
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor

from relay.model.disk_cache import remembered
from relay.model.stored import StoredTensor

CHUNK_BYTES = 2**20
THREADS = 8

Digests = dict[str, str]


def tensor_digests(tensors: Mapping[str, StoredTensor]) -> Digests:
    def derive() -> Digests:
        with ThreadPoolExecutor(THREADS) as pool:
            return dict(zip(tensors, pool.map(_digest, tensors.values()), strict=True))

    files = (extent.file for tensor in tensors.values() for extent in tensor.extents)
    return remembered(files, tensors, Digests, derive)


def _digest(tensor: StoredTensor) -> str:
    digest = hashlib.sha256()
    for piece in tensor.read(CHUNK_BYTES):
        digest.update(piece)
    return digest.hexdigest()
