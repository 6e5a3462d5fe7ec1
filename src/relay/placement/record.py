"""A request's record: the only state that matters, since a ring's caches can all be rebuilt from it.

What must always hold: its tokens only grow, each from its own absolute offset.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field
from enum import StrEnum
from typing import NamedTuple

from relay.backend.interface import Logprobs
from relay.fields import offsets_within
from relay.placement.ring import Lane, Ring
from relay.placement.router import Route
from relay.placement.states import Purpose
from relay.ring.messages import Commit, Job, TraceEvent
from relay.speculation.row_weight import NEAR_SLOTS

MAX_TRACE_EVENTS = 20_000


class Reason(StrEnum):
    FULL = "full"  # Before admission: 429. After it, it has waited too long behind others to begin.
    UNAVAILABLE = "unavailable"  # Before admission: 503.
    TOO_LARGE = "too_large"  # Before admission: 400. After it, it has filled `Record.room_slots`: `length`.
    CACHE_TOO_SMALL = "cache_too_small"  # It outgrew a cache that had shrunk, and none larger came in time.
    INVALID_JOB = "invalid_job"  # Before admission: 400. A first stage found what the gateway had missed.
    NON_FINITE = "non_finite"  # However often it was run again, the model gave a NaN or an infinity.
    GRAMMAR_TOO_COSTLY = "grammar_too_costly"  # It compiled, but passed a limit part of the way through.
    INVALID_OUTPUT = "invalid_output"  # Its grammar allows no token after what has been written.
    HARMFUL = "harmful"  # A ring failed again and again at one of its tokens, and worked without it.
    STALLED = "stalled"  # No ring took the stream up again before its deadline.
    SHUTDOWN = "shutdown"  # The gateway's time to drain ran out.


class Terms(NamedTuple):
    """What a stream brings to a core, from its front and from any core that has had it."""

    silent_s: float = 0  # How long its client has been waiting for a token.
    room_slots: int = 0  # The context that it was admitted to, if that is known.
    queued_s: float | None = 0  # Its time behind others. None once `--max-queue-s` no longer applies to it.
    was_queued: bool = False  # At another core, so it is no new request.
    is_accepted: bool = False
    request: str = ""  # The same for all the choices of one.
    stalled_s: float = 0  # How much of `--stall-s` it has used up.


NEW = Terms()


@dataclass(slots=True, eq=False)
class Placement:
    """One submission of a request to a ring."""

    record: "Record"
    ring: Ring
    ticket: int
    purpose: Purpose
    lane: Lane
    placed_s: float
    is_admitted: bool = False
    is_counted: bool = False  # In the metrics, where a hedge that is started afresh counts once.
    has_begun: bool = False  # The ring has said that it is prefilling it.
    has_answered: bool = False  # It has brought a token, even if the record had that one.


@dataclass(slots=True)
class Deadline:
    """For a record's next token, whatever it is waiting for. Nothing but a token puts it off."""

    from_s: float
    carried_s: float = 0  # It had waited this long by then, before it came to this core.
    reading_s: float | None = None  # Time for the prompts that it may be behind. It is granted only once.


@dataclass(slots=True, eq=False)
class Record:
    job: Job
    tokens: list[int]  # Committed.
    arrived_s: float
    advanced_s: float  # When it last gained a token, or was known to be waiting its turn.
    # The longest context that it has been offered. Only on filling that is an answer finished, so no failover
    # shortens one.
    room_slots: float = math.inf
    outgrown_slots: int = 0  # Those of the largest ring on which its tokens on trial have run out of room.
    # These four are kept until the reader takes them.
    steered: list[int] = field(default_factory=list)  # As in `Commit`.
    logprobs: list[Logprobs] = field(default_factory=list)
    trace: list[TraceEvent] = field(default_factory=list)
    prompt_logprobs: Sequence[Logprobs] = ()
    is_accepted: bool = False  # It has its 200: its prefill has begun, or it has waited `headers_s`.
    request: str = ""  # As in `Terms`.
    queue: Lane = "short"  # Where it waits to begin.
    cached_tokens: int = 0  # Prefix-cache hits, when it began.
    failure: Reason | None = None
    placements: list[Placement] = field(default_factory=list)  # The older first.
    last: Ring | None = None  # Where it last ran. None until it has begun.
    retry_s: float = 0  # It is not placed again before this.
    crowded_s: float = math.inf  # When a KV cache first had no room for it, since its last token.
    route: Route = field(init=False)
    deadline: Deadline = field(init=False)
    has_tokens_on_trial: bool = False  # A failover loses them.
    was_paused: bool = False  # Since a ring last admitted it. Its return is no recovery.
    released_s: float = -math.inf  # When its client last had a token that a limit had held back.
    blamed_s: float = -math.inf  # When it last met a ring's failure.
    hedged_at: int | None = None  # How many tokens it had at its last hedge, unless that was needless.
    spoilings: int = 0  # Placements ended by a non-finite value, since its last token.
    # These three are only for `relay explain`.
    rings: list[int] = field(default_factory=list)  # The number of each that has answered, in their order.
    recoveries: int = 0
    accepted_drafts: int = 0

    def __post_init__(self) -> None:
        self.deadline, self.route = Deadline(self.arrived_s), Route(self.job)

    def waited_for_pages_s(self, now_s: float) -> float:
        return max(now_s - self.crowded_s, 0)

    @property
    def lane(self) -> Lane:
        return "long" if self.length > NEAR_SLOTS else "short"

    def rows_missing_on(self, ring: Ring) -> int:
        """How many rows it should expect to have computed again there."""
        if self.last is None:
            return self.length
        if ring in (self.last, self.last.copy):
            return 0
        return round(self.length * (1 - ring.inherited.get(self.last.plan.generation, 0)))

    def has_pages_on(self, ring: Ring) -> bool:
        return 2 * self.rows_missing_on(ring) < self.length

    @property
    def length(self) -> int:
        return len(self.job.prompt) + len(self.tokens)

    @property
    def filled_slots(self) -> int:
        """It can go on only in a KV cache that has more."""
        return max(self.length, self.outgrown_slots)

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
            self.steered += offsets_within(commit.steered, len(self.tokens), len(tokens))
            self.tokens += tokens
            self.accepted_drafts += commit.drafted
            self.prompt_logprobs = self.prompt_logprobs or commit.prompt_logprobs
            self.advanced_s, self.spoilings = now_s, 0
            self.crowded_s, self.deadline = math.inf, Deadline(now_s)
        self.logprobs += commit.logprobs[fresh]
        self.trace += commit.trace[: max(MAX_TRACE_EVENTS - len(self.trace), 0)]
