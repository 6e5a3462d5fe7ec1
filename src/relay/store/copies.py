"""Keeps a stage's *partner*, which is the worker that would take its streams over, supplied with its pages.

A page is sent once it is cached. Each text's keys are also sent, as it opens and then in turn. That keeps its
pages from being evicted over there, and the partner's *receipt* says which it lacks. So a new partner, a lost
message and an eviction are all fixed in one way, and what the partner holds is known rather than guessed.
Texts that ended before the partner came are offered too, or their next turns would be computed from nothing.
"""

import heapq
import math
from collections import deque
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from itertools import takewhile
from typing import Annotated, NamedTuple, Protocol

from msgspec import Meta, Struct
from msgspec.structs import replace

from relay.backend.interface import PAGE_SLOTS, Layers
from relay.fields import Count, Id, Seconds
from relay.store.outlets import Outbox

ROUND_S = 2.0  # Every stream's keys are sent once in this time.
RECHECK_S = 0.25  # Or this soon, if the partner lacked some of its pages.
MAX_LAG_S = 1.0  # A partner is *synced* while it has been owed no page for longer.
MAX_MISSES = 3  # A partner that lacks a text's pages so often cannot keep them, and is not waited for.
HELD_BATCHES = 6  # A stage that dies may have passed on a few batches whose pages it had yet to send.
MAX_CHAINS_A_MESSAGE = 64
MAX_UNANSWERED = 256  # Messages with chains. A receipt that comes later than that is ignored.

Keys = tuple[Annotated[bytes, Meta(max_length=64)], ...]


class KeyChain(Struct, frozen=True, array_like=True):
    """The keys of one stream's committed pages, in order."""

    keys: Keys
    may_ask: bool  # The partner may ask for the pages that it lacks.
    is_first: bool = False  # The text has just been used, so its stored pages begin a new term.


class Receipt(Struct, frozen=True, array_like=True):
    """A partner's answer to one chain."""

    lacking: Count  # How many of its pages are neither in its memory nor on its disk.
    wanted: Keys = ()
    will_store: bool = False


class Pages(Struct, frozen=True, tag=True, omit_defaults=True, forbid_unknown_fields=True):
    """What partners send each other."""

    first_layer: Count
    stop_layer: Count
    scope: Annotated[bytes, Meta(max_length=64)]  # All that decides a page's bytes, apart from its tokens.
    keys: Keys = ()  # Of committed pages...
    contents: bytes = b""  # ...which these are.
    to_store: Keys = ()  # Those of them whose texts are long enough for the disk.
    in_use: tuple[KeyChain, ...] = ()  # Pages that the partner should not evict.
    receipts: tuple[Receipt, ...] = ()  # One for each of the chains...
    serial: Id = 0  # ...in the message of this number.


class Backup(Struct, frozen=True, array_like=True):
    """What would outlast a stage, of its open streams' committed pages."""

    pages: Count = 0
    stored: Count = 0  # So many are on its own disk.
    copied: Count = 0  # Its partner has said that it holds so many.
    partner: Id | None = None  # That worker's incarnation, while it is heard.
    is_synced: bool = False  # The partner has all that it can take, ended texts included.
    mean_slot: Count = 0  # How far into their texts the pages lie, which makes them costlier to compute.
    row_s: Seconds = 0  # What a row cost its machine when that was measured, as it joined.


class Text(Protocol):
    cached_slots: int

    @property
    def cached_keys(self) -> Sequence[bytes]: ...


@dataclass(slots=True, eq=False)
class _Account:
    """What the partner has of one text."""

    owed_from_s: float  # Infinite while it is owed nothing.
    lacking: int = 0
    due_s: float = -math.inf  # When its keys are next sent.
    misses: int = 0
    stale_serial: int = 0  # Chains up to this one left before the last receipt was acted on.

    @property
    def has_receipt(self) -> bool:
        return self.stale_serial > 0


class _Question(NamedTuple):
    serial: int
    unsent: dict[_Account, int]  # In the order of the chains: the pages that each left out.


class Copies:
    def __init__(
        self, layers: Layers, blank: Pages, texts: Mapping[int, Text], ended: Iterable[Keys], now_s: float
    ) -> None:
        """`blank` is a message with nothing in it but whose pages these are."""
        self.outbox = Outbox(layers, now_s)
        self.to_store: set[bytes] = set()  # Of the pages that have yet to leave.
        self._blank, self._texts = blank, texts
        self._open = {number: _Account(-math.inf) for number in texts}
        # With an empty text among them, even an idle stage's partner must answer before it counts as synced.
        self._ended = {_Account(-math.inf): keys for keys in ((), *ended)}
        self._held_back: dict[bytes, int] = {}  # With the serial of the batch that must come back first.
        self._questions: deque[_Question] = deque(maxlen=MAX_UNANSWERED)
        self._serial = 0

    @property
    def lacking_pages(self) -> int:
        """Of the open streams, by the partner's own word. One that it has said nothing of counts whole."""
        accounts = ((self._open.get(number), text) for number, text in self._texts.items())
        lacking = (
            account.lacking if account and account.has_receipt else text.cached_slots // PAGE_SLOTS
            for account, text in accounts
        )
        return max(sum(lacking), self.outbox.fresh_pages)

    def is_synced(self, now_s: float) -> bool:
        is_behind = any(now_s - account.owed_from_s > MAX_LAG_S for account in self._open.values())
        return not (is_behind or self._ended)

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
        if len(self.to_store) > 2 * (len(self.outbox) + len(self._held_back)):  # Some were evicted unsent.
            self.to_store = {key for key in self.to_store if key in self.outbox or key in self._held_back}

    def parcels(self, reserved_per_s: float, idle_per_s: float, now_s: float) -> list[Pages]:
        parcels = []
        for keys, contents in self.outbox.take(reserved_per_s, idle_per_s, now_s):
            to_store = tuple(filter(self.to_store.__contains__, keys))
            self.to_store.difference_update(to_store)
            parcels.append(replace(self._blank, keys=tuple(keys), contents=contents, to_store=to_store))
        return parcels

    def chains(self, now_s: float) -> list[Pages]:
        """Call a few times a second, after `parcels`."""
        self._open = {number: self._open.get(number) or _Account(now_s) for number in self._texts}
        due: dict[_Account, Text | None] = {
            account: self._texts[number] for number, account in self._open.items() if account.due_s <= now_s
        }
        due |= {account: None for account in self._ended if account.due_s <= now_s}
        if not due:
            return []
        self._serial += 1
        self._questions.append(question := _Question(self._serial, {}))
        chains = []
        for account in heapq.nsmallest(MAX_CHAINS_A_MESSAGE, due, key=lambda each: each.due_s):
            keys = self._released(text.cached_keys if (text := due[account]) else self._ended[account])
            sent = self.outbox.first_waiting(keys)
            account.due_s, question.unsent[account] = now_s + ROUND_S, len(keys) - sent
            # Ever less often. Otherwise a partner with no room would be sent the same pages for ever.
            may_ask = (account.misses + 1).bit_count() == 1
            chains.append(KeyChain(tuple(keys[:sent]), may_ask, is_first=not account.has_receipt))
        return [replace(self._blank, in_use=tuple(chains), serial=self._serial)]

    def _released(self, keys: Sequence[bytes]) -> Sequence[bytes]:
        stop = len(keys)
        while stop and keys[stop - 1] in self._held_back:
            stop -= 1
        return keys[:stop]

    def on_receipts(self, answer: Pages, now_s: float) -> None:
        while self._questions and self._questions[0].serial <= answer.serial:
            if (question := self._questions.popleft()).serial < answer.serial:
                continue
            for (account, unsent), receipt in zip(question.unsent.items(), answer.receipts, strict=False):
                if answer.serial > account.stale_serial:
                    self._settle(account, receipt, unsent, now_s)

    def _settle(self, account: _Account, receipt: Receipt, unsent: int, now_s: float) -> None:
        self.outbox.add((key for key in receipt.wanted if key not in self._held_back), can_wait=True)
        self.to_store.update(receipt.wanted if receipt.will_store else ())
        account.lacking, account.stale_serial = receipt.lacking + unsent, self._serial
        account.misses += receipt.lacking > 0 and not unsent
        if account.lacking and account.misses < MAX_MISSES:
            account.owed_from_s, account.due_s = min(account.owed_from_s, now_s), now_s + RECHECK_S
        else:
            account.owed_from_s = math.inf
            self._ended.pop(account, None)
