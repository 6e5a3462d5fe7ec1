"""Reed-Solomon parity, by Intel's ISA-L: any `count` different shards rebuild a block of `count` shards.

Shards below `count` are the block itself, and those from MAX_DATA_SHARDS on are parity. Any parity shard
can be made at any time, so a repair need not know which packets were lost, only how many.

ISA-L comes in the wheel of `pyeclib`. That package's own interface fixes the parity in advance, adds 80
bytes to a shard, and takes 2 ms to mend a batch. So we call the library, and keep the GIL
meanwhile: a call takes tens of microseconds, and winning the lock back from the engine takes hundreds.
"""

import ctypes
from array import array
from collections.abc import Mapping, Sequence
from contextlib import suppress
from functools import cache
from importlib import metadata

MAX_DATA_SHARDS = 144
MAX_SHARDS = 256  # The size of the field.
_TABLE_BYTES = 32  # For each coefficient.


def _load() -> ctypes.PyDLL | None:
    with suppress(metadata.PackageNotFoundError):
        for file in metadata.files("pyeclib") or ():
            if file.name.startswith("libisal"):
                return ctypes.PyDLL(str(file.locate()))
    return None


_isal = _load()
IS_AVAILABLE = _isal is not None


def shard_bytes(block_bytes: int, count: int) -> int:
    return -(-block_bytes // count)


def shards_of(block: bytes, count: int, indices: Sequence[int]) -> list[bytes]:
    size = shard_bytes(len(block), count)
    padded = block.ljust(count * size, b"\0")
    rows = [_cauchy()[index][:count] for index in indices if index >= count]
    parity = iter(_multiply(rows, padded, size))
    return [padded[index * size : (index + 1) * size] if index < count else next(parity) for index in indices]


def rebuild(shards: Mapping[int, bytes], count: int, block_bytes: int) -> bytes:
    """The block, from exactly `count` of its shards, by index."""
    assert len(shards) == count
    size = shard_bytes(block_bytes, count)
    blank = bytes(size)
    data = [shards.get(index, blank) for index in range(count)]
    if spare := [index for index in shards if index >= count]:
        lost = [index for index in range(count) if index not in shards]
        # Take out of each parity shard what the data that came put into it. The lost data made the rest.
        rows = [_cauchy()[index][:count] + bytes(index == other for other in spare) for index in spare]
        rests = _multiply(rows, b"".join([*data, *(shards[index] for index in spare)]), size)
        inverse = _invert([bytes(row[index] for index in lost) for row in rows])
        for index, shard in zip(lost, _multiply(inverse, b"".join(rests), size), strict=True):
            data[index] = shard
    return b"".join(data)[:block_bytes]


@cache
def _cauchy() -> list[bytes]:
    """Each shard's coefficients. Every square part of the parity's rows has an inverse."""
    assert _isal
    matrix = ctypes.create_string_buffer(MAX_SHARDS * MAX_DATA_SHARDS)
    _isal.gf_gen_cauchy1_matrix(matrix, MAX_SHARDS, MAX_DATA_SHARDS)
    return _split(matrix.raw, MAX_DATA_SHARDS)


def _invert(rows: list[bytes]) -> list[bytes]:
    assert _isal
    inverse = ctypes.create_string_buffer(len(rows) ** 2)
    is_singular = _isal.gf_invert_matrix(ctypes.create_string_buffer(b"".join(rows)), inverse, len(rows))
    assert not is_singular
    return _split(inverse.raw, len(rows))


def _multiply(rows: list[bytes], shards: bytes, size: int) -> list[bytes]:
    """For each row of coefficients, that combination of the shards, which lie end to end."""
    if not rows:
        return []
    count = len(rows[0])
    assert _isal and len(shards) == count * size > 0
    tables = ctypes.create_string_buffer(_TABLE_BYTES * count * len(rows))
    results = ctypes.create_string_buffer(size * len(rows))
    sources = _pointers(ctypes.cast(ctypes.c_char_p(shards), ctypes.c_void_p).value or 0, count, size)
    _isal.ec_init_tables(count, len(rows), b"".join(rows), tables)
    _isal.ec_encode_data(
        size, count, len(rows), tables, sources, _pointers(ctypes.addressof(results), len(rows), size)
    )
    return _split(results.raw, size)


def _pointers(address: int, count: int, size: int) -> bytes:
    return array("Q", range(address, address + count * size, size)).tobytes()


def _split(data: bytes, size: int) -> list[bytes]:
    return [data[start : start + size] for start in range(0, len(data), size)]
