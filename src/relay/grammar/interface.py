"""What a stage asks of a grammar, a token at a time, whichever engine follows it.

A grammar either gives a *mask* before the model draws, as llguidance mostly does, or *reviews* the model's
own draw, and replaces it only if it must. Either way, the next token is a function of the output so far.
"""

from abc import ABC, abstractmethod
from collections.abc import Callable, Collection, Sequence

import numpy as np
from numpy.typing import NDArray

# Gives each token's score in one draw, with -inf for those that the request bars. Only a refusal needs them.
GetScores = Callable[[], NDArray[np.float32]]


class TrialDropped(Exception):
    """The tentative tokens lead nowhere. Go back to the first of them, which now counts as refused."""


class GrammarState(ABC):
    """A grammar after some output. It never changes, so each node of a draft tree can hold one."""

    end_tokens: frozenset[int]
    tentative: int = 0  # How many of the output's last tokens may still be dropped.
    following_s: float = 0  # What a helper took to copy the state before, and to take the tokens since.
    helper: int = 0  # Which one holds it.
    fullness: float = 0  # The share of that helper's memory that was then in use.

    @property
    @abstractmethod
    def mask(self) -> bytes | None:
        """A bit for each token, the lowest first, set if it may come next. None if the draw is reviewed.

        Raises GrammarError.
        """

    @property
    @abstractmethod
    def forced(self) -> tuple[int, ...]:
        """The next tokens, as far as the grammar would leave a model no choice if it had to drive it."""

    @abstractmethod
    def after(self, tokens: Sequence[int]) -> "GrammarState":
        """The state after these tokens. Raises GrammarError, also if they are not allowed."""

    @abstractmethod
    def allows(self, token: int) -> bool:
        """Raises GrammarError."""

    def options(self) -> list[int]:
        """With no mask: the tokens that might replace a refused one, if they are few. Raises GrammarError."""
        return []

    def is_layout(self, token: int) -> bool:
        """Whether it is only white space and the punctuation between values."""
        return False

    def review(self, drawn: int, get_scores: GetScores, *, is_refused: bool = False) -> int:
        """The token that follows, given the model's own draw. Raises TrialDropped and GrammarError.

        It `is_refused` if it has begun a trial here before, which was dropped.
        """
        return drawn


class Ended(GrammarState):
    """After end-of-text, only end-of-text is allowed."""

    def __init__(self, end_tokens: frozenset[int]) -> None:
        self.end_tokens, self._mask = end_tokens, mask_of(end_tokens)

    @property
    def mask(self) -> bytes:
        return self._mask

    @property
    def forced(self) -> tuple[int, ...]:
        return ()

    def after(self, tokens: Sequence[int]) -> "Ended":
        return self

    def allows(self, token: int) -> bool:
        return token in self.end_tokens


def mask_of(tokens: Collection[int]) -> bytes:
    return sum(1 << token for token in set(tokens)).to_bytes(max(tokens) // 8 + 1, "little")


def unpack_mask(mask: bytes, vocabulary: int) -> NDArray[np.bool_]:
    return np.unpackbits(np.frombuffer(mask, np.uint8), count=vocabulary, bitorder="little").view(np.bool_)
