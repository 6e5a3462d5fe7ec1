"""What a front adds to a choice's counts, so that a later request can be shown to be the same answer. No I/O.

A `resume` may name its answer's id, but that proves nothing about its tokens. *Marks* are hashes of a few
prefixes of an output. They show whether two are the same, and tell nothing to anyone who lacks the prompt.
"""

import hashlib
import struct
from collections.abc import Iterator, Sequence
from enum import IntEnum
from itertools import pairwise
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from relay.backend.interface import Sampling
from relay.fields import Count, Tokens

MARK_BYTES = 4

Milliseconds = Annotated[int, Meta(ge=0, lt=2**48)]  # Since 1970.


class Ending(IntEnum):
    """Of two reports of one choice, the one with the greater is the later."""

    OPEN = 0  # Its client may have had more.
    COMPLETE = 1
    BROKEN = 2
    RETRIABLE = 3  # A whole reply that the cluster failed with a 503, which proxies and SDKs send again.


class Detail(Struct, frozen=True, array_like=True, gc=False):
    ending: Ending
    first_choice: Count  # Of those that share its prompt.
    prompt_tokens: Count  # Whichever of them it is. Zero while it counts for nothing.
    cached_tokens: Count
    marks: Annotated[bytes, Meta(max_length=1024)]
    is_resume: bool  # Even with no token.
    body: Annotated[bytes, Meta(max_length=8)]  # A hash of the request, as it was sent.
    clock: Count  # Stands for the machine that gave the next two.
    began_ms: Milliseconds
    ended_ms: Milliseconds = 0  # Only of a whole reply that failed.
    began_under: Count = 0  # The KV cache's size in its reply's fingerprint, if that has one.
    answer: Annotated[str, Meta(max_length=24)] = ""  # The serial in the id that a resume named.
    max_tokens: Count = 0  # `began_under` holds only for requests with the same.
    # Tags of its seed, and of its request's. Greedy choices write the same tokens, and differ only in these.
    seed: Annotated[bytes, Meta(max_length=MARK_BYTES)] = b""
    request_seed: Annotated[bytes, Meta(max_length=MARK_BYTES)] = b""

    def skew_ms(self, other: "Detail", between_machines_ms: int) -> int:
        """By how much their times may disagree."""
        return 0 if self.clock == other.clock else between_machines_ms


def hash_of_prompt(model: str, prompt: Tokens) -> bytes:
    return hashlib.sha256(msgspec.msgpack.encode((model, prompt))).digest()


def choices_digest(prompt_hash: bytes, sampling: Sampling) -> str:
    """As in a `Line`. A greedy `resume` needs no seed."""
    return prompt_hash.hex()[:24] + (f"{sampling.seed:x}" if sampling.temperature else "")


def tag_of_seed(seed: int) -> bytes:
    return hashlib.blake2b(b"%d" % (seed % 2**64), digest_size=MARK_BYTES).digest()


def tenants_digest(digest: str, tenant: str | None) -> str:
    """A choice's digest, as the accounts have it."""
    return hashlib.sha256(f"{digest}\n{tenant}".encode()).hexdigest()[:32]


def marks_of(tokens: Sequence[int], resumed: int, length: int, salt: bytes) -> bytes:
    """For the first `length` of these tokens, of which a request brought the first `resumed`."""
    running = hashlib.blake2b(salt, digest_size=MARK_BYTES)
    marks = dict.fromkeys(_places(resumed, length), b"")
    for start, end in pairwise([0, *sorted(marks)]):
        running.update(struct.pack(f"<{end - start}I", *tokens[start:end]))
        marks[end] = running.digest()
    return b"".join(marks.values())


def by_place(marks: bytes, resumed: int, length: int, size: int = MARK_BYTES) -> dict[int, bytes]:
    return dict(zip(_places(resumed, length), _each_of(marks, size), strict=False))


def shortened(marks: bytes, secret: bytes) -> bytes:
    """One byte for each."""
    return bytes(hashlib.blake2b(secret + mark).digest()[0] for mark in _each_of(marks, MARK_BYTES))


def _each_of(marks: bytes, size: int) -> Iterator[bytes]:
    return (marks[start : start + size] for start in range(0, len(marks), size))


def _places(resumed: int, length: int) -> list[int]:
    """Round numbers, denser towards zero and each end, and then those that follow the resumed tokens.

    So a resume that gets as far as its answer had shares a place with it, beyond all that it brought.
    """
    steps = ((end, 1 << shift) for end in (resumed, length) for shift in range(end.bit_length()))
    places = {each for end, step in steps for each in (step, end - end % step, end - end % step - step)}
    onward = {resumed + -resumed % (1 << shift) for shift in range(resumed.bit_length())}
    return [*sorted(places - {0}), *sorted(each for each in onward - places if each <= length)]
