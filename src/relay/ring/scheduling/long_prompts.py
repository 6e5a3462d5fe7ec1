"""Prompts too long for an ordinary step: whose turn it is, how large its next chunk is, and when that may go.

They are read one at a time, so that the first is done as soon as it can be. Each chunk is a *long* batch of
its own, which ordinary batches overtake (`lanes`). So chunks need no pacing by estimates of cost: a few more
are kept in flight than there are stages, and each that comes back lets another go.

The order is that of weighted fair queueing. A prompt is *due* when it would have finished, had the tenants
shared the ring by weight, and each tenant's prompts its share. The one that is due first is read. So a
short prompt passes a long one, a flood delays mostly its own tenant, and none is starved.

What must always hold: a sequence with a chunk in flight sends no ordinary window, which would overtake it.
"""

import math
from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from relay.backend.interface import PAGE_SLOTS
from relay.ring.messages import PromptProgress
from relay.ring.scheduling.token_budget import TokenBudget
from relay.ring.sequence import Sequence

LONG_S = 0.25  # A prompt is long if it takes a stage more than this.
_LENDING_S = 3.0  # A quicker prompt is better waited for, than be preempted by in mid-answer.
_RESUMING_SHARE = 0.25  # A stalled stream counts as this much of its length. Any client can claim to be one.


@dataclass(slots=True)
class _Prompt:
    due: float
    work: float  # In weighted rows, when it came.
    done_slots: int  # Every stage has run these.
    added_s: float
    opened_epoch: int | None = None  # The latest of which a chunk has come back.


@dataclass(slots=True)
class _Chunk:
    sequence: Sequence
    epoch: int
    stop: int
    serial: float = math.inf  # Until it has left the first stage.


class LongPrompts:
    def __init__(self, budget: TokenBudget) -> None:
        self._budget = budget
        self._prompts: dict[Sequence, _Prompt] = {}  # Each stays until its last chunk is back.
        self._chunks: deque[_Chunk] = deque()  # In flight.
        self._clock = 0.0  # The rows that each tenant would have had.
        self._chunk_s = math.inf  # What the last chunk should take a stage.
        self.ready_s = -math.inf  # When the links should have carried it.

    def __contains__(self, sequence: Sequence) -> bool:
        return sequence in self._prompts

    def __iter__(self) -> Iterator[Sequence]:
        """In the order of their turns."""
        return iter(sorted(self._prompts, key=lambda each: self._prompts[each].due))

    def __len__(self) -> int:
        return len(self._prompts)

    @property
    def rows(self) -> int:
        return sum(sequence.unsent for sequence in self._prompts)

    @property
    def unfinished_rows(self) -> int:
        """Those in flight count too, since a draft would overtake them at every stage."""
        return sum(len(sequence.text) - prompt.done_slots for sequence, prompt in self._prompts.items())

    def progress(self, now_s: float) -> Iterator[PromptProgress]:
        for sequence in self:
            prompt = self._prompts[sequence]
            yield PromptProgress(prompt.done_slots, len(sequence.text), max(now_s - prompt.added_s, 0))

    def accepts(self, sequence: Sequence, now_s: float) -> bool:
        """Take it, if it is long or must follow one that is. False if it is for ordinary steps."""
        if prompt := self._prompts.get(sequence):
            prompt.done_slots = min(prompt.done_slots, sequence.slots)
            return True
        if sequence.unsent <= PAGE_SLOTS and not (self._prompts or self._chunks):
            return False
        work = sequence.unsent * self._budget.weight(sequence.slots + sequence.unsent // 2)
        work += sequence.unsent * self._budget.score_weight * sequence.is_scoring
        shares = (share_a_page(sequence, other, prompt.done_slots) for other, prompt in self._prompts.items())
        if not (
            (sequence.unsent > PAGE_SLOTS and work * self._budget.row_s > LONG_S)
            or any(chunk.sequence is sequence for chunk in self._chunks)
            or (sequence.is_new and any(shares))
        ):
            return False
        own = 1 + sum(each.job.tenant == sequence.job.tenant for each in self._prompts)
        rows = sequence.unsent * own * (_RESUMING_SHARE if sequence.has_begun else 1)
        due = self._clock + rows / sequence.job.weight
        self._prompts[sequence] = _Prompt(due, work, sequence.slots, now_s)
        return True

    def may_lend(self, sequence: Sequence) -> bool:
        """A stage opens a sequence only with room for the whole prompt, so a chunk must be back first."""
        prompt = self._prompts[sequence]
        return prompt.opened_epoch == sequence.epoch and prompt.work * self._budget.row_s > _LENDING_S

    def discard(self, sequence: Sequence) -> None:
        self._prompts.pop(sequence, None)

    def take(self, on_turn: Callable[[Sequence], object], now_s: float) -> tuple[Sequence, int] | None:
        """The next chunk's sequence and rows, if one may go. The last must have left, or been given up."""
        budget = self._budget
        if self._chunks and self._chunks[-1].serial == math.inf:
            self._chunks.pop()
        if now_s < self.ready_s or len(self._chunks) > budget.stages + budget.trip_s / self._chunk_s + 1:
            return None
        if not (waiting := [sequence for sequence in self if sequence.unsent]):
            return None
        # One that shares what another is in the midst of has that one go on, and will find it in the cache.
        begun = (each for each in waiting if waiting[0].is_new and not each.is_new)
        sequence = next((each for each in begun if share_a_page(waiting[0], each, each.slots)), waiting[0])
        on_turn(sequence)
        weight = budget.weight(sequence.slots)
        rows = budget.chunk_rows(sum(prompt.work for prompt in self._prompts.values()), weight)
        if sequence.is_scoring:
            rows, weight = min(rows, budget.most_scored_rows), weight + budget.score_weight
        self._chunk_s = rows * weight * budget.row_s
        rows = math.ceil(sequence.unsent / math.ceil(sequence.unsent / rows))  # So that the last is no runt.
        self._clock += rows / sum({each.job.tenant: each.job.weight for each in waiting}.values())
        self._chunks.append(_Chunk(sequence, sequence.epoch, sequence.slots + rows))
        self.ready_s = now_s + rows * budget.link_row_s  # Nothing overtakes on a link, so none may queue.
        return sequence, rows

    def on_send(self, serial: int) -> None:
        self._chunks[-1].serial = serial

    def on_cleared(self, serial: int) -> None:
        """Every chunk up to this one has come back, or has been lost."""
        while self._chunks and self._chunks[0].serial <= serial:
            sequence = (chunk := self._chunks.popleft()).sequence
            if prompt := self._prompts.get(sequence):
                prompt.done_slots, prompt.opened_epoch = min(chunk.stop, sequence.slots), chunk.epoch
                if not sequence.unsent and all(other.sequence is not sequence for other in self._chunks):
                    del self._prompts[sequence]


def share_a_page(one: Sequence, other: Sequence, slot: int) -> bool:
    """Whether they have the same tenant, and the same text to the end of this slot's page."""
    page = slice(slot // PAGE_SLOTS, slot // PAGE_SLOTS + 1)
    return one.keys()[page] == other.keys()[page] != []
