"""Drafters that have been told the answers, and give them away only some of the time.

A drafter with random weights is hardly ever right. The hard paths of the protocol are those that follow a
right draft, a second choice above all, so a random run needs drafts that are right at a chosen rate.
"""

from collections.abc import Sequence
from random import Random

import numpy as np

from relay.backend.interface import Draw, Floats, Ints, Rows
from relay.speculation.interface import CANDIDATES, Candidates, Drafter, Hints

SHARE = 0.25  # Of a layer, for any of their work.


class Answers:
    def __init__(self, rng: Random, vocabulary: int, hit_rate: float, claim: float | None = None) -> None:
        """`claim` is the hit rate that it states, if that is not the true one."""
        self.by_seed: dict[int, Sequence[int]] = {}  # Prompt and output, by the sampling's seed.
        self._rng, self._vocabulary = rng, vocabulary
        self._probabilities, self._claims = (
            [rate * (1 - rate) ** rank for rank in range(CANDIDATES)]
            for rate in (hit_rate, claim or hit_rate)
        )

    def choices(self, draws: Sequence[Draw]) -> Candidates:
        tokens = np.array([self._drafts(draw) for draw in draws], np.int32).reshape(-1, CANDIDATES)
        return Candidates(tokens, np.tile(np.array(self._claims, np.float32), (len(draws), 1)))

    def _drafts(self, draw: Draw) -> list[int]:
        answer = self.by_seed.get(draw.sampling.seed, (0,))  # A flood's are not known.
        right = answer[min(draw.position, len(answer) - 1)]
        drafts = [
            (right + by) % self._vocabulary for by in self._rng.sample(range(1, self._vocabulary), CANDIDATES)
        ]
        (rank,) = self._rng.choices(
            range(CANDIDATES + 1), [*self._probabilities, 1 - sum(self._probabilities)]
        )
        drafts.insert(rank, right)
        return drafts[:CANDIDATES]


class OracleDrafter(Drafter):
    description = "an oracle"
    taps = (0,)  # So that taps are asked for.
    note_share = draft_share = SHARE

    def __init__(self, answers: Answers) -> None:
        self._answers = answers

    def draft(
        self, rows: Rows, tokens: Ints, states: Floats, hints: Hints, draws: Sequence[Draw]
    ) -> Candidates:
        return self._answers.choices(draws)
