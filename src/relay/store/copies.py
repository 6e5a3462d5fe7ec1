"""Keeps a stage's *partner*, which is its twin or the spare that would replace it, supplied with its pages.

A page is sent as it is sealed. Each stream's keys are also sent in turn, which keeps its pages from being
evicted over there, and lets the partner ask for any that it lacks. So a new partner, a lost message and an
eviction are all mended in one way, and nothing is sent that the partner has. Texts that ended before the
partner came are offered to it a few times, since their next turns would otherwise be computed from nothing.
"""

from collections import deque
from collections.abc import Iterable, Mapping, Sequence
from itertools import takewhile
from typing import Annotated, Protocol

from msgspec import Meta, Struct
from msgspec.structs import replace

from relay.backend.interface import Layers
from relay.fields import Count
from relay.store.outlets import Outbox

ROUND_S = 2.0  # Every stream's keys are sent once in this time.
FIRST_ROUND_S = 0.2  # A new partner lacks everything, and is no use until it has asked.
HELD_BATCHES = 6  # A stage that dies may have passed on a few batches whose pages it had yet to send.
MAX_CHAINS_A_MESSAGE = 64
OFFERS_AFTER_S = (1, 8, 64)  # A partner that is still loading its layers may miss the first.

Keys = tuple[Annotated[bytes, Meta(max_length=64)], ...]


class KeyChain(Struct, frozen=True, array_like=True):
    """The keys of one stream's committed pages, in order."""

    keys: Keys
    may_ask: bool  # The partner may ask for the pages that it lacks.


class Pages(Struct, frozen=True, tag=True, omit_defaults=True):
    """What partners send each other."""

    first_layer: Count
    stop_layer: Count
    scope: Annotated[bytes, Meta(max_length=64)]  # All that decides a page's bytes, apart from its tokens.
    keys: Keys = ()  # Of committed pages...
    contents: bytes = b""  # ...which these are.
    in_use: tuple[KeyChain, ...] = ()  # Pages that the partner should not evict.
    wanted: Keys = ()  # Pages that the sender lacks.


class Text(Protocol):
    @property
    def sealed_keys(self) -> Sequence[bytes]: ...


class Copies:
    def __init__(
        self, layers: Layers, blank: Pages, texts: Mapping[int, Text], ended: Iterable[Keys], now_s: float
    ) -> None:
        """`blank` is a message with nothing in it but whose pages these are."""
        self._offers = deque((now_s + after_s, keys) for after_s in OFFERS_AFTER_S for keys in ended)
        self.outbox = Outbox(layers, now_s)
        self._layers, self._blank, self._texts = layers, blank, texts
        self._held_back: dict[bytes, int] = {}  # With the serial of the batch that must come back first.
        self._turns: deque[int] = deque()  # The sequences left in this round.
        self._rounds: dict[int, int] = {}  # How many each sequence has been in.
        self._chains_due, self._sent_s = 0.0, now_s
        self._is_first_round = True

    @property
    def owes_pages(self) -> bool:
        """Safe to read from another thread."""
        return bool(self.outbox or (self._is_first_round and self._texts))

    @property
    def has_work(self) -> bool:
        return bool(self.outbox or self._held_back or self._offers)

    def add(self, keys: Iterable[bytes], serials: tuple[int, int] | None) -> None:
        """A first stage gives the `serials` of the latest batches to have left and to have come back.

        A resumed stream starts from the last page that the first stage finds, and loses a trip if a later
        stage lacks it. So that stage holds a page back until a few more batches have been round.
        """
        if serials:
            sent, answered = serials
            self._held_back.update(dict.fromkeys(keys, sent + HELD_BATCHES))
            keys = list(takewhile(lambda key: self._held_back[key] <= answered, self._held_back))
            for key in keys:
                del self._held_back[key]
        self.outbox.add(keys)

    def outgoing(self, reserved_per_s: float, idle_per_s: float, now_s: float) -> list[Pages]:
        elapsed_s, self._sent_s = now_s - self._sent_s, now_s
        if not (reserved_per_s or idle_per_s):
            # Later it begins again, as with a new partner, which asks for the pages that are still in use.
            self.outbox, self._rounds, self._turns = Outbox(self._layers, now_s), {}, deque()
            self._is_first_round = True
            return []
        in_use = self._next_chains(elapsed_s)
        if self._offers and self._offers[0][0] <= now_s:
            in_use = (KeyChain(tuple(takewhile(self._has_left, self._offers.popleft()[1])), True), *in_use)
        parcels = self.outbox.take(reserved_per_s, idle_per_s, now_s)
        messages = [replace(self._blank, keys=tuple(keys), contents=contents) for keys, contents in parcels]
        return [*messages, replace(self._blank, in_use=in_use)] if in_use else messages

    def _next_chains(self, elapsed_s: float) -> tuple[KeyChain, ...]:
        chains = []
        if not self._turns:
            self._is_first_round &= not self._rounds
            self._rounds = {sequence: self._rounds.get(sequence, 0) for sequence in self._texts}
            self._turns.extend(self._texts)
        share = elapsed_s / (FIRST_ROUND_S if self._is_first_round else ROUND_S)
        self._chains_due = min(self._chains_due + share * len(self._rounds), MAX_CHAINS_A_MESSAGE)
        while self._turns and self._chains_due >= 1:
            self._chains_due -= 1
            if text := self._texts.get(sequence := self._turns.popleft()):
                self._rounds[sequence] += 1
                # Only in rounds 1, 2, 4, 8 and so on. Otherwise a partner with no room would be sent the same
                # pages for ever.
                may_ask = self._rounds[sequence].bit_count() == 1
                chains.append(KeyChain(tuple(takewhile(self._has_left, text.sealed_keys)), may_ask))
        return tuple(chains)

    def _has_left(self, key: bytes) -> bool:
        return key not in self.outbox and key not in self._held_back
