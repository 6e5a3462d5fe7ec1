"""Puts blocks together, from shards or whole, and hands on their frames: each once, and in order."""

from dataclasses import dataclass, field

from relay.transport.datagrams import parity
from relay.transport.datagrams.formats import MAX_BLOCK_BYTES, MAX_BLOCKS_IN_FLIGHT, SHARD_HEADER, UNSEEN
from relay.transport.datagrams.lanes import Inbox
from relay.transport.frames import FrameError


@dataclass(slots=True)
class _Partial:
    block_bytes: int
    count: int
    shard_bytes: int
    shards: dict[int, bytes] = field(default_factory=dict)


class Receiver:
    def __init__(self) -> None:
        self.next_block = 0
        self._whole: dict[int, bytes] = {}  # They wait for an earlier one.
        self._partial: dict[int, _Partial] = {}
        self._inbox = Inbox()

    @property
    def is_held_up(self) -> bool:
        """A later block is whole before the next one, so parity was not enough for that."""
        return bool(self._whole)

    @property
    def held_bytes(self) -> int:
        partial_bytes = sum(each.block_bytes for each in self._partial.values())
        return partial_bytes + sum(map(len, self._whole.values())) + self._inbox.held_bytes

    def missing(self) -> bytes:
        """How many more shards each block needs, from `next_block` to the last that has been seen."""
        stop = max((*self._whole, *self._partial), default=-1) + 1
        return bytes(map(self._missing, range(self.next_block, stop)))

    def _missing(self, number: int) -> int:
        if partial := self._partial.get(number):
            return partial.count - len(partial.shards)
        return 0 if number in self._whole else UNSEEN

    def put_block(self, number: int, block: bytes) -> None:
        """Raises FrameError."""
        if self._wants(number):
            self._whole[number] = block
            self._partial.pop(number, None)

    def put_shard(self, plaintext: bytes) -> None:
        """Raises FrameError."""
        if len(plaintext) <= SHARD_HEADER.size:
            raise FrameError("a shard is empty")
        _, number, block_bytes, count, index = SHARD_HEADER.unpack_from(plaintext)
        partial = self._partial.get(number)
        # A block is cut anew when the size of packets changes.
        if partial is None or partial.count != count or partial.block_bytes != block_bytes:
            if not self._wants(number):
                return
            if not (0 < count <= parity.MAX_DATA_SHARDS and block_bytes <= MAX_BLOCK_BYTES):
                raise FrameError(f"a block cannot be {block_bytes} bytes in {count} shards")
            partial = _Partial(block_bytes, count, parity.shard_bytes(block_bytes, count))
            self._partial[number] = partial
        shard = plaintext[SHARD_HEADER.size :]
        if len(shard) != partial.shard_bytes or count <= index < parity.MAX_DATA_SHARDS:
            raise FrameError("a shard does not fit its block")
        partial.shards[index] = shard
        if len(partial.shards) == count:
            self.put_block(number, parity.rebuild(partial.shards, count, block_bytes))

    def _wants(self, number: int) -> bool:
        if number >= self.next_block + MAX_BLOCKS_IN_FLIGHT:
            raise FrameError(f"block {number} is too far ahead of {self.next_block}")
        return number >= self.next_block and number not in self._whole

    def take_frames(self, max_chunks: float) -> list[bytes]:
        """Raises FrameError."""
        frames, first_chunk = [], self._inbox.chunks
        while self.next_block in self._whole:
            frames += self._inbox.feed(self._whole.pop(self.next_block))
            self.next_block += 1
            if self._inbox.chunks - first_chunk > max_chunks:
                raise FrameError("it sends too many frames at once for its role")
        return frames
