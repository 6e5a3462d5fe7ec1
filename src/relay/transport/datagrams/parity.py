"""Reed-Solomon parity: any `count` different shards rebuild a block of `count` shards.

Shards below `count` are the block itself, and those from MAX_DATA_SHARDS on are parity. Any parity shard
can be made at any time, so a repair need not know which packets were lost, only how many.

A byte is an element of the field GF(256), in which adding is XOR.
"""

from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from relay.backend.kernels.jit import brief

MAX_DATA_SHARDS = 144
MAX_SHARDS = 256  # The size of the field.
_OVERFLOW = 0x1D  # What 256 is equal to.

Bytes = NDArray[np.uint8]


@brief
def _combine(rows: Bytes, shards: Bytes, totals: Bytes) -> None:
    """Horner's rule over the coefficients' bits. It only doubles and adds, which any vector unit can do."""
    for row in range(len(rows)):
        total = totals[row]
        for bit in range(7, -1, -1):
            for at in range(len(total)):
                total[at] = (total[at] << 1) ^ (_OVERFLOW if total[at] >> 7 else 0)
            for index in range(len(shards)):
                if rows[row, index] >> bit & 1:
                    for at in range(len(total)):
                        total[at] ^= shards[index, at]


def _multiply(rows: list[bytes], shards: bytes, size: int) -> list[bytes]:
    """For each row of coefficients, that combination of the shards, which lie end to end."""
    matrix = np.frombuffer(shards, np.uint8).reshape(-1, size)
    totals = np.zeros((len(rows), size), np.uint8)
    _combine(np.frombuffer(b"".join(rows), np.uint8).reshape(len(rows), len(matrix)), matrix, totals)
    return [total.tobytes() for total in totals]


# Making this table also loads the kernel, before any link could be kept waiting for that.
_PRODUCTS = _multiply([bytes([factor]) for factor in range(256)], bytes(range(256)), 256)
_INVERSES = [0, *(products.index(1) for products in _PRODUCTS[1:])]
# Each shard's coefficients: a Cauchy matrix, so every square part of the parity's rows has an inverse.
_CAUCHY = [bytes(_INVERSES[shard ^ data] for data in range(MAX_DATA_SHARDS)) for shard in range(MAX_SHARDS)]


def shard_bytes(block_bytes: int, count: int) -> int:
    return -(-block_bytes // count)


def shards_of(block: bytes, count: int, indices: Sequence[int]) -> list[bytes]:
    size = shard_bytes(len(block), count)
    padded = block.ljust(count * size, b"\0")
    rows = [_CAUCHY[index][:count] for index in indices if index >= count]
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
        rows = [_CAUCHY[index][:count] + bytes(index == other for other in spare) for index in spare]
        rests = _multiply(rows, b"".join([*data, *(shards[index] for index in spare)]), size)
        inverse = _invert([bytes(row[index] for index in lost) for row in rows])
        for index, shard in zip(lost, _multiply(inverse, b"".join(rests), size), strict=True):
            data[index] = shard
    return b"".join(data)[:block_bytes]


def _invert(rows: list[bytes]) -> list[bytes]:
    """Gauss-Jordan elimination. In a Cauchy matrix no pivot is zero."""
    size = len(rows)
    rows = [row + bytes(index == column for column in range(size)) for index, row in enumerate(rows)]
    for pivot in range(size):
        unit = rows[pivot].translate(_PRODUCTS[_INVERSES[rows[pivot][pivot]]])
        sums = (int.from_bytes(row) ^ int.from_bytes(unit.translate(_PRODUCTS[row[pivot]])) for row in rows)
        rows = [each.to_bytes(2 * size) for each in sums]
        rows[pivot] = unit
    return [row[size:] for row in rows]
