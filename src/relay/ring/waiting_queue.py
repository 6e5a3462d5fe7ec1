"""Committed rows that are waiting to leave the head, in the order in which they should.

A stream's newest token goes before any prompt. Tenants then take turns, so that one's flood of
prompts delays another's by a step at most.
"""

import heapq
import math

from relay.ring.attempt import Attempt

# Among one tenant's prompts, each row counts as arriving this much later: a short one passes a long
# one, but not for ever.
_ROW_HANDICAP_S = 1e-4
# Of a step, while stalled streams wait to be prefilled again. Otherwise, on a ring with little to
# spare, those that are back would leave nothing for the rest.
_TOKEN_SHARE_IN_RECOVERY = 0.1


class WaitingQueue:
    def __init__(self) -> None:
        self._tokens: dict[Attempt, None] = {}
        self._prompts: dict[Attempt, float] = {}  # Since when each has waited.
        # Entries of attempts that have left `_prompts` are dropped as they surface.
        self._turns: dict[str, list[tuple[float, int, Attempt]]] = {}

    @property
    def prompts(self) -> int:
        return len(self._prompts)

    @property
    def rows(self) -> int:
        return len(self._tokens) + sum(attempt.unsent for attempt in self._prompts)

    def longest_wait_s(self, now_s: float) -> float:
        """Of any prompt."""
        return now_s - next(iter(self._prompts.values()), now_s)

    def add(self, attempt: Attempt, now_s: float) -> None:
        if attempt in self._prompts:
            return
        if attempt.unsent == 1:
            self._tokens[attempt] = None
            return
        self._tokens.pop(attempt, None)
        self._prompts[attempt] = now_s
        entry = (now_s + attempt.unsent * _ROW_HANDICAP_S, attempt.number, attempt)
        heapq.heappush(self._turns.setdefault(attempt.job.tenant, []), entry)

    def discard(self, attempt: Attempt) -> None:
        self._tokens.pop(attempt, None)
        self._prompts.pop(attempt, None)

    def take(self, room: int, max_tokens: int, taken: dict[Attempt, None]) -> int:
        """Put up to `room` rows into their attempts' next windows. Returns the room that is left."""
        if any(attempt.has_begun for attempt in self._prompts):
            max_tokens = min(max_tokens, math.ceil(room * _TOKEN_SHARE_IN_RECOVERY))
        for _ in range(min(len(self._tokens), max_tokens, room)):
            attempt = next(iter(self._tokens))
            del self._tokens[attempt]
            attempt.take_committed(1)
            taken[attempt] = None
            room -= 1
        while self._turns and room > 0:
            tenant = next(iter(self._turns))
            turn = self._turns.pop(tenant)
            attempt = turn[0][2]
            if attempt in self._prompts:
                rows = min(attempt.unsent, room)
                attempt.take_committed(rows)
                taken[attempt] = None
                room -= rows
            if attempt not in self._prompts or not attempt.unsent:
                self._prompts.pop(attempt, None)
                heapq.heappop(turn)
            if turn:
                self._turns[tenant] = turn
        return room
