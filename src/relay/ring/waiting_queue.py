"""Committed rows that are waiting to leave the first stage, in the order in which they should.

A stream's newest token goes before any prompt. Tenants then take turns, so that one's flood of
prompts delays another's by a step at most.
"""

import heapq
import math
from itertools import islice

from relay.ring.sequence import Sequence

# Among one tenant's prompts, each row counts as arriving this much later: a short one passes a long
# one, but not for ever.
_ROW_HANDICAP_S = 1e-4
# Of a step, while stalled streams wait to be prefilled again. Otherwise, on a ring with little to
# spare, those that are back would leave nothing for the rest.
_TOKEN_SHARE_IN_RECOVERY = 0.1


class WaitingQueue:
    def __init__(self, row_bytes: int) -> None:
        self._row_bytes = row_bytes  # An opening takes the room of as many rows as it has the bytes of.
        self._tokens: dict[Sequence, None] = {}
        self._prompts: dict[Sequence, float] = {}  # Since when each has waited.
        # Entries of sequences that have left `_prompts` are dropped as they surface.
        self._turns: dict[str, list[tuple[float, int, Sequence]]] = {}

    @property
    def prompts(self) -> int:
        return len(self._prompts)

    @property
    def rows(self) -> int:
        return len(self._tokens) + sum(sequence.unsent for sequence in self._prompts)

    def longest_wait_s(self, now_s: float) -> float:
        """Of any prompt."""
        return now_s - next(iter(self._prompts.values()), now_s)

    def waiting_since(self, since_s: float) -> list[Sequence]:
        """The prompts that came no later than this."""
        return [sequence for sequence, added_s in self._prompts.items() if added_s <= since_s]

    def add(self, sequence: Sequence, now_s: float) -> None:
        if sequence in self._prompts:
            return
        if sequence.unsent == 1 and sequence.opening_bytes < self._row_bytes:
            self._tokens[sequence] = None
            return
        self._tokens.pop(sequence, None)
        self._prompts[sequence] = now_s
        entry = (now_s + sequence.unsent * _ROW_HANDICAP_S, sequence.number, sequence)
        heapq.heappush(self._turns.setdefault(sequence.job.tenant, []), entry)

    def discard(self, sequence: Sequence) -> None:
        self._tokens.pop(sequence, None)
        self._prompts.pop(sequence, None)

    def take(self, room: int, max_tokens: int) -> dict[Sequence, int]:
        """Share out up to `room` rows, which the caller must then send. Returns how many each one gets."""
        if any(sequence.has_begun for sequence in self._prompts):
            max_tokens = min(max_tokens, math.ceil(room * _TOKEN_SHARE_IN_RECOVERY))
        taken = dict.fromkeys(islice(self._tokens, max(min(max_tokens, room), 0)), 1)
        for sequence in taken:
            del self._tokens[sequence]
        room -= len(taken)
        while self._turns and room > 0:
            tenant = next(iter(self._turns))
            turn = self._turns.pop(tenant)
            sequence = turn[0][2]
            if sequence in self._prompts:
                taken[sequence] = min(sequence.unsent, room)
                room -= taken[sequence] + sequence.opening_bytes // self._row_bytes
            if sequence not in self._prompts or taken[sequence] == sequence.unsent:
                self._prompts.pop(sequence, None)
                heapq.heappop(turn)
            if turn:
                self._turns[tenant] = turn
        return taken
