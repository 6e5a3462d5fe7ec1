"""Reed-Solomon parity: any `count` different shards rebuild a block of `count` shards.

Shards below `count` are the block itself, and those from MAX_DATA_SHARDS on are parity. Any parity shard
can be made at any time, so a repair need not know which packets were lost, only how many.
"""

from collections.abc import Mapping, Sequence
from importlib import import_module

MAX_DATA_SHARDS = 144
MAX_SHARDS = 256  # The size of the field.


def load() -> None:
    """Call before a link could be kept waiting for it. It needs Numba, which a front does without."""
    import_module("relay.transport.datagrams.galois")


def shard_bytes(block_bytes: int, count: int) -> int:
    return -(-block_bytes // count)


def shards_of(block: bytes, count: int, indices: Sequence[int]) -> list[bytes]:
    from relay.transport.datagrams.galois import CAUCHY, multiply

    size = shard_bytes(len(block), count)
    padded = block.ljust(count * size, b"\0")
    rows = [CAUCHY[index][:count] for index in indices if index >= count]
    parity = iter(multiply(rows, padded, size))
    return [padded[index * size : (index + 1) * size] if index < count else next(parity) for index in indices]


def rebuild(shards: Mapping[int, bytes], count: int, block_bytes: int) -> bytes:
    """The block, from exactly `count` of its shards, by index."""
    from relay.transport.datagrams.galois import CAUCHY, invert, multiply

    assert len(shards) == count
    size = shard_bytes(block_bytes, count)
    blank = bytes(size)
    data = [shards.get(index, blank) for index in range(count)]
    if spare := [index for index in shards if index >= count]:
        lost = [index for index in range(count) if index not in shards]
        # Take out of each parity shard what the data that came put into it. The lost data made the rest.
        rows = [CAUCHY[index][:count] + bytes(index == other for other in spare) for index in spare]
        rests = multiply(rows, b"".join([*data, *(shards[index] for index in spare)]), size)
        inverse = invert([bytes(row[index] for index in lost) for row in rows])
        for index, shard in zip(lost, multiply(inverse, b"".join(rests), size), strict=True):
            data[index] = shard
    return b"".join(data)[:block_bytes]
