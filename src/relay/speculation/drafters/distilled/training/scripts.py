"""A script: a text that is partly given and partly the model's to write. A teacher plays it to its end."""

from collections.abc import Generator
from typing import NamedTuple

import numpy as np

from relay.backend.interface import Sampling
from relay.speculation.drafters.distilled.training.samples import ROWS, Kind, Sample, States, Use


class Passage(NamedTuple):
    """Some tokens that are given, and then up to `limit` that the model writes."""

    given: list[int]
    sampling: Sampling
    use: Use  # Of the tokens that the model writes.
    limit: int = ROWS
    stops: frozenset[int] = frozenset()  # One of these is its last.
    given_use: Use = Use.NONE


Passages = Generator[Passage, list[int], None]  # It is sent what the model wrote, and never ends.


class Script:
    """It has `ROWS` tokens after its opening, and at most `longest` in all."""

    def __init__(self, kind: Kind, temperature: float, passages: Passages, longest: int) -> None:
        self._kind, self._temperature, self._passages = kind, temperature, passages
        self.passage, self._written = next(passages), list[int]()
        self.tokens = self.passage.given[-(longest - ROWS) :]
        self.length = len(self.tokens) + ROWS
        self._uses = [self.passage.given_use] * len(self.tokens)

    @property
    def is_done(self) -> bool:
        return len(self.tokens) == self.length

    @property
    def most_to_write(self) -> int:
        """Before another passage begins."""
        return min(self.passage.limit - len(self._written), self.length - len(self.tokens))

    def add(self, token: int) -> None:
        """The model has written this."""
        self._written.append(token)
        self._extend([token], self.passage.use)
        if token in self.passage.stops or len(self._written) == self.passage.limit:
            self.passage, self._written = self._passages.send(self._written), []
            self._extend(self.passage.given, self.passage.given_use)

    def sample(self, first: States, final: States) -> Sample:
        """A row's state gives the token after it, so the last token has no row."""
        assert self.is_done
        uses = np.array(self._uses[-len(final.levels) :], np.uint8)
        return Sample(np.array(self.tokens[:-1], np.int32), first, final, self._temperature, uses, self._kind)

    def _extend(self, tokens: list[int], use: Use) -> None:
        tokens = tokens[: self.length - len(self.tokens)]
        self.tokens += tokens
        self._uses += [use] * len(tokens)
