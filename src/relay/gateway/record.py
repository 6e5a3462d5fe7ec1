"""A request's record: the only state that matters, since a ring's caches can all be rebuilt from it.

What must always hold: its tokens only grow, each from its own absolute offset.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Literal

from relay.backend.interface import Logprobs
from relay.gateway.deadline import Deadline
from relay.gateway.interface import Reason
from relay.ring.messages import Commit, Job, TraceEvent

MAX_TRACE_EVENTS = 20_000

# Why a record was placed. A move is by choice, and ends in handing the stream over.
Purpose = Literal["start", "recover", "move", "hand over"]


@dataclass(slots=True, eq=False)
class Placement:
    record: "Record"
    ring: int
    ticket: int
    purpose: Purpose
    has_answered: bool = False  # It has brought a token, even if the record had that one.


@dataclass(slots=True, eq=False)
class Record:
    job: Job
    tokens: list[int]  # Committed.
    deadline: Deadline
    # These three are kept until the reader takes them.
    logprobs: list[Logprobs] = field(default_factory=list)
    trace: list[TraceEvent] = field(default_factory=list)
    prompt_logprobs: Sequence[Logprobs] = ()
    admitted: bool = False  # Once it has been, it may stall but is never refused.
    cached_tokens: int = 0  # Prefix-cache hits, when it was first admitted.
    failure: Reason | None = None
    ring: int | None = None  # Where it is, or where its pages may still be.
    placements: list[Placement] = field(default_factory=list)  # The older first.
    advanced_s: float = 0  # When it last gained a token, or stopped waiting to be placed.
    # Rings that have refused it since it was last admitted.
    full_rings: set[int] = field(default_factory=set)
    retry_s: float = 0  # It is not placed again before this.
    spoilings: int = 0  # Placements ended by a non-finite value, since its last token.

    @property
    def length(self) -> int:
        return len(self.job.prompt) + len(self.tokens)

    @property
    def is_complete(self) -> bool:
        return len(self.tokens) == self.job.max_tokens

    def agrees_with(self, commit: Commit) -> bool:
        """Whether the commit leaves no hole, and matches the tokens that the record already has."""
        known = self.tokens[commit.offset : commit.offset + len(commit.tokens)]
        return commit.offset <= len(self.tokens) and tuple(known) == commit.tokens[: len(known)]

    def extend(self, commit: Commit, now_s: float) -> None:
        """Take the commit's new tokens. Another placement may have brought the rest."""
        assert commit.offset <= len(self.tokens), (commit.offset, len(self.tokens))
        fresh = slice(len(self.tokens) - commit.offset, self.job.max_tokens - commit.offset)
        if tokens := commit.tokens[fresh]:
            self.tokens += tokens
            self.prompt_logprobs = self.prompt_logprobs or commit.prompt_logprobs
            self.advanced_s, self.spoilings = now_s, 0
            self.deadline.on_token(now_s)
        self.logprobs += commit.logprobs[fresh]
        self.trace += commit.trace[: max(MAX_TRACE_EVENTS - len(self.trace), 0)]
