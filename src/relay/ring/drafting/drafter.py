"""Runs the early head over a step's rows, where and when it pays.

A pass has a fixed cost that every stream waits for, so it runs only if the rows that it would look at
are expected to gain more than that. At a high price it does not even keep its memory, and costs nothing.
"""

from collections.abc import Sequence
from contextlib import suppress

import numpy as np

from relay.backend.interface import Ints
from relay.ring.cache import Cache, Ran, pick
from relay.ring.drafting.forest import Forest
from relay.ring.drafting.proposer import Review
from relay.ring.machine import Work
from relay.ring.messages import Verdicts, Window
from relay.ring.token_budget import TokenBudget
from relay.speculation.interface import EarlyHead

LOOK_PRICE = 0.6  # Above this, hardly any of its drafts could be afforded.
_NOTE_PRICE = 0.9  # Higher, because a prompt is remembered for drafts long after its queue has gone.
# A look that averts a reject gains a whole trip, which is worth several of the tokens that `doubt` counts.
_LOOK_DISCOUNT = 0.3
_BLEND = 0.2


class Drafter:
    def __init__(self, head: EarlyHead, cache: Cache, forest: Forest, pace: TokenBudget) -> None:
        self._head, self._cache, self._forest, self._pace = head, cache, forest, pace
        self._surplus = 0.0  # What recent passes gained, or would have, beyond their cost.

    @property
    def has_been_paying(self) -> bool:
        return self._surplus > 0

    def review(self, windows: Sequence[Window], tokens: Ints, ran: Ran, price: float) -> Review:
        noting = self._note(windows, ran, price)
        worth_a_look = price < LOOK_PRICE and self._forest.sequences
        return Review(noting, self._draft(windows, tokens, ran, price) if worth_a_look else Work())

    def _note(self, windows: Sequence[Window], ran: Ran, price: float) -> Work:
        speculating = [
            price < _NOTE_PRICE and window.sequence in self._forest.sequences for window in windows
        ]
        wanted = np.repeat(speculating, [len(window.tokens) for window in windows])[ran.computed]
        noted, skipped = ran.computed[wanted], ran.computed[~wanted]
        if len(noted):
            self._head.note(pick(ran.rows, noted), ran.outputs[noted])
        if len(skipped):
            self._head.skip(pick(ran.rows, skipped))
        return Work().plus(self._head.note_share, len(noted))

    def _draft(self, windows: Sequence[Window], tokens: Ints, ran: Ran, price: float) -> Work:
        # In tokens: a row of this stage is worth the price, and the head is a share of such a row.
        row_cost = price * self._head.draft_share / self._cache.layers.count
        looks = self._forest.choose_looks(windows, _LOOK_DISCOUNT * row_cost)
        surplus = looks.gain - row_cost * self._pace.step_s / self._pace.row_s
        if looks.offered:
            self._surplus += _BLEND * (surplus - self._surplus)
        if surplus <= 0:
            return Work()
        at, draws = looks.rows, self._forest.draws(looks)
        choices = self._head.draft(pick(ran.rows, at), tokens[at], ran.outputs[at], looks.hints, draws)
        self._forest.take_choices(looks, choices)
        return Work().plus(self._head.draft_share, len(at))

    def absorb(self, verdicts: Verdicts) -> None:
        """Feedback names slots, which mean nothing once their epoch is over. Shared pages have had theirs."""
        handles: list[int] = []
        slots: list[int] = []
        kept: list[int] = []
        count = 0
        for verified in verdicts.verified:
            track = self._cache.tracks.get(verified.sequence)
            if track and track.epoch == verified.epoch:
                for index, slot in enumerate(verified.slots, count):
                    if track.found_slots <= slot < track.length:
                        handles.append(track.handle)
                        slots.append(slot)
                        kept.append(index)
            count += len(verified.slots)
        if not kept:
            return
        with suppress(ValueError):  # The last stage has another drafter, which may cost speed and no more.
            feedback = np.frombuffer(verdicts.feedback, np.uint8).reshape(count, -1)[kept].tobytes()
            self._head.absorb(np.array(handles, np.int32), np.array(slots, np.int32), feedback)
