"""A cache of fixed size that forked processes share. The oldest entries are overwritten.

It has no lock, since a helper may be killed at any moment. What must always hold: a read gives what was put
under that key, or nothing. So each entry carries a hash of its key and contents, and whatever was torn,
overwritten or written by two at once is only a miss.
"""

import mmap
import secrets
from hashlib import sha256
from struct import Struct

BYTES_A_SLOT = 256  # The index has a slot for each so many. Entries are mostly several times as large.
WAYS = 4  # A key may use any of this many slots.
_END = Struct("Q")  # How much has ever been written.
_SLOT = Struct(
    "8sQQ"
)  # The start of a key's hash, where its entry began in all that, and the entry's length.
_CHECK_BYTES = 16


class SharedCache:
    def __init__(self, capacity_bytes: int) -> None:
        """It takes memory only as it fills. The index is a tenth more."""
        self._groups = max(capacity_bytes // (BYTES_A_SLOT * WAYS), 1)
        self._log = mmap.mmap(-1, capacity_bytes)
        self._index = mmap.mmap(-1, _END.size + self._groups * WAYS * _SLOT.size)
        self._secret = secrets.token_bytes(32)  # So that nobody can aim at another's slots.

    def get(self, key: bytes) -> bytes | None:
        name = sha256(self._secret + key).digest()
        for offset in self._slots(name):
            tag, position, length = _SLOT.unpack_from(self._index, offset)
            if name.startswith(tag):
                start = position % len(self._log)
                entry = self._log[start : start + length]
                if entry[:_CHECK_BYTES] == _check(name, contents := entry[_CHECK_BYTES:]):
                    return contents
        return None

    def put(self, key: bytes, contents: bytes) -> None:
        name, capacity = sha256(self._secret + key).digest(), len(self._log)
        entry = _check(name, contents) + contents
        if len(entry) > capacity:
            return
        (position,) = _END.unpack_from(self._index)
        if len(entry) > (left := capacity - position % capacity):
            position += left
        self._index[: _END.size] = _END.pack(position + len(entry))
        self._log[position % capacity : position % capacity + len(entry)] = entry
        oldest = min(self._slots(name), key=lambda offset: _SLOT.unpack_from(self._index, offset)[1])
        _SLOT.pack_into(self._index, oldest, name, position, len(entry))

    def _slots(self, name: bytes) -> range:
        start = _END.size + int.from_bytes(name[-8:]) % self._groups * WAYS * _SLOT.size
        return range(start, start + WAYS * _SLOT.size, _SLOT.size)


def _check(name: bytes, contents: bytes) -> bytes:
    return sha256(name + contents).digest()[:_CHECK_BYTES]
