"""Where a conversation belongs: an order of the rings, on which all gateways agree without talking.

It is rendezvous hashing, so a ring that comes or goes leaves the others in their order.
"""

from array import array
from collections.abc import Collection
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


def _by_hash(job: Job, tokens: int, places: Collection[int]) -> list[int]:
    tenant = job.tenant.encode(errors="surrogatepass")
    name = sha256(tenant + b"\0" + array("I", job.prompt[:tokens]).tobytes()).digest()
    return sorted(places, key=lambda place: sha256(name + place.to_bytes(4)).digest())
