"""Where a conversation belongs: an order of the cells, and of a cell's rings, on which all agree untold.

It is rendezvous hashing, so one that comes or goes leaves the others in their order.
"""

import math
from array import array
from collections.abc import Collection, Mapping
from hashlib import sha256
from itertools import chain

from relay.backend.interface import PAGE_SLOTS
from relay.ring.messages import Job

UNMARKED_OPENING_TOKENS = 256  # Of a prompt that is no chat.


def opening_tokens(job: Job) -> int:
    """How much of the prompt tells its conversation from others."""
    return min(job.opening or UNMARKED_OPENING_TOKENS, len(job.prompt))


def ranked(job: Job, places: Collection[int]) -> list[int]:
    """The same order for every turn of a conversation.

    Two hashes take turns. That of the first page brings together the conversations that share a system prompt
    or a document. That of the whole opening spreads them, however many there are.
    """
    orders = (_by_hash(job, tokens, places) for tokens in (PAGE_SLOTS, opening_tokens(job)))
    return list(dict.fromkeys(chain.from_iterable(zip(*orders, strict=True))))


def conversation_of(job: Job) -> bytes:
    return _digest(job, opening_tokens(job))


def by_weight(conversation: bytes, weights: Mapping[str, int]) -> list[str]:
    """Each comes first for its weight's share of all conversations."""

    def score(place: str) -> float:
        draw = (int.from_bytes(sha256(conversation + place.encode()).digest()[:6]) + 0.5) / 2**48
        return weights[place] / math.log(draw)

    return sorted(weights, key=score)


def _by_hash(job: Job, tokens: int, places: Collection[int]) -> list[int]:
    name = _digest(job, tokens)
    return sorted(places, key=lambda place: sha256(name + place.to_bytes(4)).digest())


def _digest(job: Job, tokens: int) -> bytes:
    tenant = job.tenant.encode(errors="surrogatepass")
    return sha256(tenant + b"\0" + array("I", job.prompt[:tokens]).tobytes()).digest()
