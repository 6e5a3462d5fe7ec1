"""The waiting queue: committed rows that have yet to leave the first stage, and the order in which they go.

Decode rows (each stream's newest token) go first, then streams that need only a few rows to resume, then
prompts, as chunked prefill. Tenants take turns in a `FairQueue`. A tenant's own prompts go in the order in
which they would end if they shared its turns. So a short one passes a long one, and none is starved.
"""

import math
from collections.abc import Callable, Iterable
from itertools import islice
from typing import NamedTuple

from relay.ring.scheduling.fair_queue import FairQueue
from relay.ring.scheduling.long_prompts import LongPrompts
from relay.ring.sequence import Sequence
from relay.speculation.row_weight import row_weight

# The share of a step that decode rows may take while stalled streams wait to be prefilled again. Otherwise,
# on a busy ring, the streams that have recovered would leave no room for the rest.
_TOKEN_SHARE_IN_RECOVERY = 0.05
_PROMPT_SHARE = 0.2  # Of a step. Otherwise one tenant's streams could keep every other's prompts out.
_OWN_PROMPT_WAIT_S = 1.0  # Then its own get that share too.
_NEARLY_RESUMED_ROWS = 128
# The share of the prefill room that resuming streams may take. It is capped because any client can resume.
_NEARLY_RESUMED_SHARE = 0.75


class Taken(NamedTuple):
    rows: dict[Sequence, int]
    room: float  # What is left.


class WaitingQueue:
    def __init__(self, row_bytes: int, long: LongPrompts | None = None) -> None:
        """Prompts that are `long` are handed to that."""
        self._long = long
        self._row_bytes = row_bytes  # To count a sequence's header as rows.
        self._tokens: dict[Sequence, float] = {}  # Since when each has waited.
        self._prompts: dict[Sequence, float] = {}  # Likewise.
        self._turns = FairQueue[Sequence]()  # The same prompts.
        self._rows_at_arrival: dict[
            Sequence, int
        ] = {}  # Each is charged as it ends, so that it keeps its turn.
        self._prefilled_rows = 0

    @property
    def prompts(self) -> int:
        return len(self._prompts)

    @property
    def rows(self) -> int:
        return len(self._tokens) + sum(sequence.unsent for sequence in self._prompts)

    def longest_wait_s(self, now_s: float) -> float:
        """How long the oldest prompt has waited."""
        return now_s - next(iter(self._prompts.values()), now_s)

    def waiting_since(self, since_s: float) -> list[Sequence]:
        """Those that came no later than this. Decode rows too may wait long, while other streams resume."""
        return [each for each, added_s in (self._tokens | self._prompts).items() if added_s <= since_s]

    def add(self, sequence: Sequence, now_s: float) -> None:
        if self._long is not None and self._long.accepts(sequence, now_s):
            self._remove(sequence)
            return
        if sequence in self._prompts:
            return
        if sequence.unsent == 1 and sequence.header_bytes < self._row_bytes:
            self._tokens.setdefault(sequence, now_s)
            return
        self._tokens.pop(sequence, None)
        self._prompts[sequence] = now_s
        job, self._rows_at_arrival[sequence] = sequence.job, sequence.unsent
        due = self._prefilled_rows + sequence.unsent * (1 + self._turns.count_of(job.tenant))
        self._turns.add(sequence, job.tenant, job.weight, (not sequence.is_late, job.priority, due))

    def discard(self, sequence: Sequence) -> None:
        self._remove(sequence)
        if self._long is not None:
            self._long.discard(sequence)

    def _remove(self, sequence: Sequence) -> None:
        self._tokens.pop(sequence, None)
        if self._prompts.pop(sequence, None) is not None:
            self._turns.discard(sequence)
            del self._rows_at_arrival[sequence]

    def take(
        self,
        room: float,
        max_tokens: int,
        far_share: float,
        may_begin: Callable[[Sequence, Iterable[Sequence]], bool] = lambda *_: True,
        now_s: float = -math.inf,
        score_weight: float = 0,
        read_share: float = 0,
    ) -> Taken:
        """Share out `room` rows, each counted by its `row_weight`. The caller must then send them.

        At most `max_tokens` of them are decode rows. `may_begin` is shown a prompt, and those before it.
        A row that is to be scored counts for `score_weight` more.
        """
        resuming = any(sequence.has_begun for sequence in self._prompts)
        if resuming:
            max_tokens = min(max_tokens, max(math.floor(room * _TOKEN_SHARE_IN_RECOVERY), 1))
        streaming = {sequence.job.tenant for sequence in islice(self._tokens, 1)}
        is_owed = self._turns.tenants - streaming or self.longest_wait_s(now_s) > _OWN_PROMPT_WAIT_S
        reserved = room * _PROMPT_SHARE if is_owed and not resuming else 0
        rows, room = self._take_tokens(room - reserved, max_tokens, far_share, read_share)
        room = max(room, 0) + reserved  # One token of a long text may weigh more than a step.
        kept = room * (1 - _NEARLY_RESUMED_SHARE)
        for sequence in [each for each in self._prompts if each.is_late]:
            if room > max(kept, 0) and sequence.unsent <= _NEARLY_RESUMED_ROWS:
                rows[sequence], room = self._take_chunk(sequence, room, far_share)
        prompts: list[Sequence] = []
        while room >= 1 and (head := self._turns.head()) and may_begin(head, prompts):
            prompts.append(head)
            rows[head], room = self._take_chunk(head, room, far_share, score_weight)
        return Taken(rows, room)

    def _take_tokens(self, room: float, max_tokens: int, far_share: float, read_share: float) -> Taken:
        rows = {}
        for sequence in islice(self._tokens, max(max_tokens, 0)):
            if room <= 0:
                break
            rows[sequence] = 1
            room -= row_weight(sequence.slots, far_share) + sequence.slots * read_share
        for sequence in rows:
            del self._tokens[sequence]
        return Taken(rows, room)

    def _take_chunk(
        self, sequence: Sequence, room: float, far_share: float, score_weight: float = 0
    ) -> tuple[int, float]:
        """How many of its rows go, and the room that is left."""
        weight = row_weight(sequence.slots, far_share) + score_weight * sequence.is_scoring
        count = min(sequence.unsent, math.ceil(room / weight))
        self._prefilled_rows += count
        if count == sequence.unsent:
            self._turns.serve(sequence, rows := self._rows_at_arrival[sequence])
            if sequence.has_begun:  # A recovery leaves no debt, or a tenant's new prompts would wait it off.
                self._turns.charge(sequence.job.tenant, -rows)
            self._remove(sequence)
        return count, room - count * weight - sequence.header_bytes // self._row_bytes
