"""Every message that crosses a link, and its wire format: one MessagePack value a frame."""

import re
from typing import Literal, get_args

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from relay.cluster.plan import Member, Peer, Plan
from relay.cluster.protocols import EDITION, SPOKEN, Protocols
from relay.control.row_compression import pack, unpack
from relay.fields import Id, Name, Seconds, Text
from relay.ring.messages import (
    Admission,
    Batch,
    Cached,
    Cancel,
    Commits,
    Lookup,
    ProtocolError,
    Queued,
    RingStatus,
    Submit,
    Verdicts,
)
from relay.store.copies import Pages

MAX_RECORD_BYTES = 16 * 1024


class Hello(Struct, frozen=True, tag=True):
    """The first frame from whoever dials."""

    peer: Peer
    role: Literal["worker", "gateway"]
    fingerprint: Text
    to: Peer  # So that a restarted process at the same address does not answer for this peer.
    protocols: Protocols = SPOKEN


class Heartbeat(Struct, frozen=True, tag=True, omit_defaults=True):
    """Says only that the sender is alive."""

    padding: bytes = b""  # To warm a new connection up.


class Ping(Struct, frozen=True, tag=True):
    """Sent back as it is, to measure a round trip."""

    sent_s: Seconds


class Record(Struct, frozen=True, tag=True):
    """What a worker says of itself to a coordinator: at first on each link, and whenever it changes."""

    member: Member
    pool: Name
    serial: Id  # It rises with each change.
    age_s: Seconds = 0  # Of two lives under one name, the younger wins.
    wants_all: bool = False  # It has had no whole news on this link.
    has_left: bool = False
    edition: Id = EDITION


class News(Struct, frozen=True, tag=True, omit_defaults=True):
    """What etcd says, from a coordinator to a worker. Unless it is whole, it adds to the last on its link."""

    is_whole: bool
    is_in_touch: bool  # With etcd.
    plans: tuple[Plan, ...] = ()
    came: tuple[Peer, ...] = ()  # Workers.
    went: tuple[Peer, ...] = ()
    to_drain: tuple[Peer, ...] = ()  # `relay drain` asks these to.
    namesakes: tuple[Peer, ...] = ()  # These have been found to run under one name.
    removed: tuple[str, ...] = ()  # Nodes that an operator has put out of the cluster.
    fingerprints: tuple[Text, ...] = ()  # The gateways', in answer to a worker that wants all.


ToStage = Batch | Verdicts | Pages | Submit | Cancel | Lookup
ToGateway = Admission | Cached | Commits | Queued | RingStatus
Message = Hello | Heartbeat | Ping | Plan | Record | News | ToStage | ToGateway

_decoder: msgspec.msgpack.Decoder[Message] = msgspec.msgpack.Decoder(Message)
_KINDS: dict[bytes, type] = {msgspec.msgpack.encode(kind.__name__): kind for kind in get_args(Message)}
# A map's first entry.
_HEAD = re.compile(rb"(?:[\x80-\x8f]|\xde..)\xa4type(%s)" % b"|".join(_KINDS), re.DOTALL)


def encode(message: Message) -> bytes:
    if isinstance(message, Batch) and message.pack_by:
        message = replace(message, states=pack(message.states, message.pack_by))
    return msgspec.msgpack.encode(message)


def kind_of(frame: bytes) -> type:
    """What it would decode to, at no cost. Ask whether its sender may send that, before decoding it."""
    if found := _HEAD.match(frame):
        return _KINDS[found[1]]
    raise ProtocolError("frame does not begin as a message does")


def is_plain(frame: bytes) -> bool:
    """Whether any worker may send it. It costs little to decode."""
    return len(frame) <= MAX_RECORD_BYTES and kind_of(frame) in (Ping, Record)


def decode(frame: bytes) -> Message:
    try:
        message = _decoder.decode(frame)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise ProtocolError(f"frame does not decode: {error}") from None
    if isinstance(message, Batch) and message.pack_by:
        return replace(message, states=unpack(message.states, message.pack_by))
    return message
