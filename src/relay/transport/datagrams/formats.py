"""What the two ends of a link say to each other: in records on its TLS stream, and in encrypted packets."""

import secrets
import struct
from typing import Annotated, NamedTuple, Self, TypeVar

import msgspec
from msgspec import Meta, Struct

from relay.transport.datagrams import encryption
from relay.transport.frames import FrameError

MAX_BLOCK_BYTES = 160 << 10
MAX_BLOCKS_IN_FLIGHT = 512
UNSEEN = 255  # In place of a count of missing shards.

Number = Annotated[int, Meta(ge=0, lt=2**62)]
Seconds = Annotated[float, Meta(ge=0, le=1e12)]
_Decoded = TypeVar("_Decoded")


class Offer(NamedTuple):
    """A dialer's first frame, if it wants datagrams. Without it, a connection is frames over TLS."""

    link_id: bytes
    dialer_secret: bytes
    listener_secret: bytes

    @classmethod
    def draw(cls) -> Self:
        return cls(
            *map(secrets.token_bytes, (encryption.ID_BYTES, encryption.SECRET_BYTES, encryption.SECRET_BYTES))
        )

    @classmethod
    def decode(cls, frame: bytes) -> Self | None:
        if len(frame) != _OFFER.size or not frame.startswith(_OFFER_MARK):
            return None
        return cls(*_OFFER.unpack(frame)[1:])

    def encode(self) -> bytes:
        return _OFFER.pack(_OFFER_MARK, *self)


_OFFER_MARK = b"\xc1relay datagrams 1"  # No MessagePack value begins with that byte.
_OFFER = struct.Struct(
    f"{len(_OFFER_MARK)}s{encryption.ID_BYTES}s{encryption.SECRET_BYTES}s{encryption.SECRET_BYTES}s"
)


class Block(Struct, frozen=True, array_like=True, tag=0):
    """A record: a whole block, while datagrams do not get through."""

    number: Number
    data: Annotated[bytes, Meta(max_length=MAX_BLOCK_BYTES)]


class Delivered(Struct, frozen=True, array_like=True, tag=1):
    """A record that answers those: every block below this one has come."""

    next_block: Number


# The first byte of a packet's plaintext. The rest of a probe is padding: it asks only for an ack.
SHARD, ACK, PROBE = range(3)

# Before a shard: its kind, its block's number, length and count of data shards, and its index.
SHARD_HEADER = struct.Struct("!BQIBB")


class Ack(Struct, frozen=True, array_like=True):
    """Any ack makes good those that were lost, but that it tells only of recent gaps."""

    newest: Number  # The highest packet that has come, acks apart.
    arrived_s: Seconds  # When it came, by the receiver's clock.
    held_s: Seconds  # How long ago that was.
    received_bytes: Number  # In all, acks apart.
    gaps: bytes  # An integer. Bit n is set if packet `newest - n` has not come.
    next_block: Number
    missing: bytes  # For that block and those after it, how many more shards it needs.
    probe_bytes: Number  # The largest probe since the last ack.


_records: msgspec.msgpack.Decoder[Block | Delivered] = msgspec.msgpack.Decoder(Block | Delivered)
_acks = msgspec.msgpack.Decoder(Ack)


def encode_record(record: Block | Delivered) -> bytes:
    return msgspec.msgpack.encode(record)


def decode_record(data: bytes) -> Block | Delivered:
    return _decode(_records, data)


def encode_ack(ack: Ack) -> bytes:
    return bytes([ACK]) + msgspec.msgpack.encode(ack)


def decode_ack(plaintext: bytes) -> Ack:
    return _decode(_acks, plaintext[1:])


def _decode(decoder: msgspec.msgpack.Decoder[_Decoded], data: bytes) -> _Decoded:
    try:
        return decoder.decode(data)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise FrameError(f"a link's own message does not decode: {error}") from None
