"""A state of llguidance's, whether it is in this process or in a helper's.

Most grammars give a mask before each draw. One that reads words a character at a time would take the parser
a step for every token of the vocabulary, so it is *reviewed*: llguidance is asked about the draw alone.
"""

from abc import abstractmethod
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from relay.grammar.interface import GetScores, GrammarState, unpack_mask
from relay.grammar.states import GrammarError

REVIEWED = "// reviewed\n"  # The first line of such a grammar.
# A mask is slow where most tokens are allowed, and there one of the next best will be.
_TRIES_BEFORE_A_MASK = 3


class NotAllowed(GrammarError):
    """A grammar that is reviewed was given a token that cannot come there."""


class LarkState(GrammarState):
    def __init__(self, end_tokens: frozenset[int], *, is_reviewed: bool) -> None:
        self.end_tokens, self.is_reviewed = end_tokens, is_reviewed
        self._tried: dict[int, LarkState | None] = {}

    @property
    @abstractmethod
    def allowed(self) -> bytes:
        """The mask, whatever it costs. Raises GrammarError."""

    @abstractmethod
    def _after(self, tokens: Sequence[int]) -> "LarkState":
        """If it is reviewed, raises NotAllowed for tokens that are not."""

    @property
    def mask(self) -> bytes | None:
        return None if self.is_reviewed else self.allowed

    def after(self, tokens: Sequence[int]) -> "LarkState":
        # It is taken out, or a grammar's cached start would keep every state after it.
        tried = self._tried.pop(tokens[0], None) if len(tokens) == 1 else None
        return tried or self._after(tokens)

    def allows(self, token: int) -> bool:
        if (mask := self.mask) is not None:
            return token >> 3 < len(mask) and bool(mask[token >> 3] >> (token & 7) & 1)
        if token not in self._tried:
            try:
                self._tried[token] = self._after([token])
            except NotAllowed:
                self._tried[token] = None
        return self._tried[token] is not None

    def review(self, drawn: int, get_scores: GetScores, *, is_refused: bool = False) -> int:
        return drawn if self.allows(drawn) else self.best_allowed(get_scores())

    def best_allowed(self, scores: NDArray[np.float32]) -> int:
        untried = scores.copy()
        for _ in range(_TRIES_BEFORE_A_MASK + 1):  # The first is mostly the drawn token.
            if untried[token := int(untried.argmax())] > -np.inf and self.allows(token):
                return token
            untried[token] = -np.inf
        allowed = np.flatnonzero(unpack_mask(self.allowed, len(scores)))
        return int(allowed[scores[allowed].argmax()])
