"""Keeps a stage's twin supplied with the committed pages of its streams. No I/O.

A page is sent as it is sealed. Each stream's keys are also sent in turn, which keeps its pages from being
evicted over there, and lets the twin ask for any that it lacks. So a new twin, a lost message and an
eviction are all mended in one way, and nothing is sent that the twin has. No token depends on any of
this: a page that is missing is computed again.

A resumed stream starts from the last page that the first stage finds, and loses a trip if a later stage
lacks it. So the first stage holds a page back until the batch that sealed it, and a few more, have
been all the way round.
"""

from collections import deque
from collections.abc import Iterable, Sequence
from contextlib import suppress
from itertools import islice, takewhile

from relay.backend.interface import PAGE_SLOTS
from relay.ring.messages import KeyChain, Pages
from relay.ring.stage_cache import StageCache

ROUND_S = 2.0  # Every stream's keys are sent once in this time.
FIRST_ROUND_S = 0.2  # A new twin lacks everything, and is no use until it has asked.
HELD_BATCHES = 6  # A stage that dies may have passed on a few batches whose pages it had yet to send.
MAX_BYTES_PER_S = 128 * 2**20  # Filling a new twin must leave time for the streams.
# Mirroring stops in a ring with less than the first share of its capacity to spare, and has its whole rate
# from the second.
LEAST_SPARE, AMPLE_SPARE = 0.25, 0.75
MAX_BURST_BYTES = 4 * 2**20
MESSAGE_BYTES = 2**20  # Or one page, if that is more.
MAX_UNSENT_PAGES = 2**17
MAX_CHAINS_A_MESSAGE = 64


class Mirror:
    def __init__(self, cache: StageCache, layers: range, now_s: float) -> None:
        self._cache, self._layers = cache, layers
        self._held_back: dict[bytes, int] = {}  # With the serial of the batch that must come back first.
        self._fresh: dict[bytes, None] = {}
        self._wanted: dict[bytes, None] = {}
        self._turns: deque[int] = deque()  # The sequences left in this round.
        self._rounds: dict[int, int] = {}  # How many each sequence has been in.
        self._chains_due = self._allowance_bytes = 0.0
        self._page_bytes = MESSAGE_BYTES  # Until one has been seen.
        self._sent_s = now_s
        self._is_first_round = True
        self.spare = 1.0  # See `RingStatus`.

    @property
    def owes_pages(self) -> bool:
        """Safe to read from another thread."""
        return bool(self._fresh or self._wanted or (self._is_first_round and self._cache.sequences))

    def on_sealed(self, keys: Iterable[bytes]) -> None:
        _queue(self._fresh, keys)

    def on_sealed_first(self, keys: Iterable[bytes], sent: int, answered: int) -> None:
        """On the first stage, given the serials of the latest batches to have left and to have come back."""
        self._held_back.update(dict.fromkeys(keys, sent + HELD_BATCHES))
        due = list(takewhile(lambda key: self._held_back[key] <= answered, self._held_back))
        for key in due:
            del self._held_back[key]
        self.on_sealed(due)

    def outgoing(self, now_s: float) -> list[Pages]:
        elapsed_s, self._sent_s = now_s - self._sent_s, now_s
        if (share := min((self.spare - LEAST_SPARE) / (AMPLE_SPARE - LEAST_SPARE), 1)) <= 0:
            # Later it begins again, as with a new twin, which then asks for the pages that are still in use.
            self._fresh, self._wanted, self._rounds, self._turns = {}, {}, {}, deque()
            self._is_first_round = True
            return []
        self._allowance_bytes = min(
            self._allowance_bytes + elapsed_s * share * MAX_BYTES_PER_S, MAX_BURST_BYTES
        )
        messages, in_use = [], self._next_chains(elapsed_s)
        while in_use or (self._allowance_bytes > 0 and (self._fresh or self._wanted)):
            keys, contents = self._export()
            messages.append(Pages(self._layers.start, self._layers.stop, tuple(keys), contents, in_use))
            in_use = ()
        return messages

    def receive(self, pages: Pages) -> list[Pages]:
        """Pages are named by their tokens, so they are right whichever generation sent them."""
        if range(pages.first_layer, pages.stop_layer) != self._layers:
            return []
        if pages.keys:
            with suppress(ValueError):  # The twin's pages are of another size, so they will be recomputed.
                self._cache.layers.import_pages(pages.keys, pages.contents)
        _queue(self._wanted, pages.wanted)
        missing = [key for chain in pages.in_use[:MAX_CHAINS_A_MESSAGE] for key in self._refresh(chain)]
        return [Pages(self._layers.start, self._layers.stop, wanted=tuple(missing))] if missing else []

    def _export(self) -> tuple[list[bytes], bytes]:
        queue = self._fresh or self._wanted
        count = max(MESSAGE_BYTES // self._page_bytes, 1) if self._allowance_bytes > 0 else 0
        taken = list(islice(queue, count))
        for key in taken:
            del queue[key]
        keys, contents = self._cache.layers.export_pages(taken)
        self._allowance_bytes -= len(contents)
        self._page_bytes = len(contents) // len(keys) if keys else self._page_bytes
        return keys, contents

    def _next_chains(self, elapsed_s: float) -> tuple[KeyChain, ...]:
        sequences, chains = self._cache.sequences, []
        if not self._turns:
            self._is_first_round &= not self._rounds
            self._rounds = {sequence: self._rounds.get(sequence, 0) for sequence in sequences}
            self._turns.extend(sequences)
        share = elapsed_s / (FIRST_ROUND_S if self._is_first_round else ROUND_S)
        self._chains_due = min(self._chains_due + share * len(self._rounds), MAX_CHAINS_A_MESSAGE)
        while self._turns and self._chains_due >= 1:
            self._chains_due -= 1
            if state := sequences.get(sequence := self._turns.popleft()):
                self._rounds[sequence] += 1
                # Only in rounds 1, 2, 4, 8 and so on. Otherwise a twin with no room would be sent the same
                # pages for ever.
                may_ask = self._rounds[sequence].bit_count() == 1
                keys = state.keys[: state.sealed_slots // PAGE_SLOTS]
                chains.append(KeyChain(tuple(takewhile(self._has_left, keys)), may_ask))
        return tuple(chains)

    def _has_left(self, key: bytes) -> bool:
        return key not in self._fresh and key not in self._held_back

    def _refresh(self, chain: KeyChain) -> Sequence[bytes]:
        """Make its pages the last to be evicted. Returns those to ask for."""
        layers = self._cache.layers
        lacking = layers.refresh(chain.keys[: layers.context // PAGE_SLOTS])
        return lacking if chain.may_ask else ()


def _queue(queue: dict[bytes, None], keys: Iterable[bytes]) -> None:
    queue.update(dict.fromkeys(islice(keys, max(MAX_UNSENT_PAGES - len(queue), 0))))
