"""Holds back a sequence's tokens while they are tentative under its grammar: see `relay.grammar.trials`.

The stages run a tentative token like any verified one, and drafts follow it. Only the first stage knows that
it is not yet committed. If the trial is dropped, the sequence starts again from what is.

What must always hold: a gateway is sent no tentative token, so a placement may begin where its record ends.
"""

from dataclasses import dataclass, field

from relay.backend.interface import Logprobs
from relay.fields import offsets_within
from relay.ring.messages import Commit


@dataclass(slots=True)
class Trial:
    committed: int  # How many tokens of the output its gateway has.
    max_tokens: int
    tokens: list[int] = field(default_factory=list)  # Those after them, which are tentative.
    logprobs: list[Logprobs] = field(default_factory=list)
    steered: list[int] = field(default_factory=list)  # The offsets of those that Relay chose.
    first: Commit | None = None  # That of the output's first token, which also reports on the prompt.
    refused: int | None = None  # The offset in the output at which a dropped trial began.

    def release(self, verified: Commit, tentative: int) -> Commit:
        """What is final, now that the last `tentative` tokens are not. With none, it still shows progress."""
        self.tokens += verified.tokens
        self.logprobs += verified.logprobs
        if verified.offset == 0:
            self.first = self.first or verified
        # A stream that was resumed within a trial which passed has fewer tokens here than are tentative.
        count = min(max(len(self.tokens) - tentative, 0), self.max_tokens - self.committed)
        first = self.first if self.first and not self.committed else verified
        commit = Commit(
            verified.ticket,
            self.committed,
            tuple(self.tokens[:count]),
            tuple(self.logprobs[:count]),
            verified.trace,
            first.prompt_logprobs if count else (),
            first.cached_tokens,
            verified.drafted,
            offsets_within(self.steered, self.committed, count),
        )
        del self.tokens[:count], self.logprobs[:count], self.steered[: len(commit.steered)]
        self.committed += count
        return commit

    @property
    def can_be_dropped(self) -> bool:
        """Not if it began before the committed tokens, as in a forged `resume`, or with a replacement."""
        return bool(self.tokens) and self.refused != self.committed

    def drop(self) -> None:
        self.tokens, self.logprobs, self.steered, self.refused = [], [], [], self.committed
