"""A request's record: the only state that matters, since a ring's caches can all be rebuilt from it.

What must always hold: its tokens only grow, each from its own absolute offset.
"""

from dataclasses import dataclass, field

from relay.backend.interface import Logprobs
from relay.control.silence import Silence
from relay.gateway.interface import Reason
from relay.ring.messages import Commit, Job, TraceEvent

MAX_TRACE_EVENTS = 20_000


@dataclass(slots=True, eq=False)
class Record:
    job: Job
    tokens: list[int]  # Committed.
    unserved: Silence  # Time since a working ring last held it. Waiting in its queue does not count.
    logprobs: list[Logprobs] = field(default_factory=list)  # These two, until the reader takes them.
    trace: list[TraceEvent] = field(default_factory=list)
    admitted: bool = False  # Once it has been, it may stall but is never refused.
    failure: Reason | None = None
    ring: int | None = None  # Where it is, or last was.
    ticket: int | None = None  # While it is placed.
    full_rings: set[int] = field(default_factory=set)  # That have turned it away since it was last admitted.
    retry_s: float = 0  # It is not placed again before this.
    spoilings: int = 0  # Placements ended by a non-finite value, since its last token.

    @property
    def is_complete(self) -> bool:
        return len(self.tokens) == self.job.max_tokens

    def extend(self, commit: Commit) -> None:
        """Take those of its tokens that are new."""
        assert commit.offset <= len(self.tokens), (commit.offset, len(self.tokens))
        fresh = slice(len(self.tokens) - commit.offset, self.job.max_tokens - commit.offset)
        self.tokens += commit.tokens[fresh]
        self.spoilings = 0
        self.logprobs += commit.logprobs[fresh]
        self.trace += commit.trace[: max(MAX_TRACE_EVENTS - len(self.trace), 0)]
