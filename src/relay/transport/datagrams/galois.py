"""Matrices over the field GF(256), whose elements are bytes, and in which adding is XOR."""

import numpy as np
from numpy.typing import NDArray

from relay.backend.kernels.jit import brief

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


def multiply(rows: list[bytes], shards: bytes, size: int) -> list[bytes]:
    """For each row of coefficients, that combination of the shards, which lie end to end."""
    if not rows or len(shards) == size:  # Most messages fit one shard, and need no arrays.
        return [shards.translate(_PRODUCTS[row[0]]) for row in rows]
    return _multiply(rows, shards, size)


def _multiply(rows: list[bytes], shards: bytes, size: int) -> list[bytes]:
    matrix = np.frombuffer(shards, np.uint8).reshape(-1, size)
    totals = np.zeros((len(rows), size), np.uint8)
    _combine(np.frombuffer(b"".join(rows), np.uint8).reshape(len(rows), len(matrix)), matrix, totals)
    return [total.tobytes() for total in totals]


# Making this table also loads the kernel, before any link could be kept waiting for that.
_PRODUCTS = _multiply([bytes([factor]) for factor in range(256)], bytes(range(256)), 256)
_INVERSES = [0, *(products.index(1) for products in _PRODUCTS[1:])]
# Every square part of a Cauchy matrix has an inverse, if no row and column of it have the same number.
CAUCHY = [bytes(_INVERSES[row ^ column] for column in range(256)) for row in range(256)]


def invert(rows: list[bytes]) -> list[bytes]:
    """Gauss-Jordan elimination. In a Cauchy matrix no pivot is zero."""
    size = len(rows)
    rows = [row + bytes(index == column for column in range(size)) for index, row in enumerate(rows)]
    for pivot in range(size):
        unit = rows[pivot].translate(_PRODUCTS[_INVERSES[rows[pivot][pivot]]])
        sums = (int.from_bytes(row) ^ int.from_bytes(unit.translate(_PRODUCTS[row[pivot]])) for row in rows)
        rows = [each.to_bytes(2 * size) for each in sums]
        rows[pivot] = unit
    return [row[size:] for row in rows]
