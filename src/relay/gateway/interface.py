"""What the HTTP API knows of the cluster behind it. Failover happens on the far side of this line."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple, Protocol

from relay.backend.interface import Logprobs
from relay.control.plan import Peer, View
from relay.placement.record import Reason
from relay.placement.states import State
from relay.ring.messages import Job, LinkReport, RingStatus, TraceEvent


class Problem(NamedTuple):
    """Why no request would be served, and what to do about it."""

    summary: str  # For anyone, so it names no machine.
    detail: str | None = None  # For an operator, in its place.
    is_final: bool = False  # Waiting will not help.

    def told(self, *, to_operator: bool) -> str:
        return (to_operator and self.detail) or self.summary


class StreamError(Exception):
    def __init__(self, reason: Reason, problem: Problem | None = None, retry_after_s: float = 0) -> None:
        super().__init__(reason)
        self.reason, self.problem, self.retry_after_s = reason, problem, retry_after_s


class Progress(NamedTuple):
    """Newly committed tokens."""

    tokens: Sequence[int]
    logprobs: Sequence[Logprobs]  # One for each token, if the job asked.
    trace: Sequence[TraceEvent]
    prompt_logprobs: Sequence[Logprobs] = ()  # With the first token, if the job asked.
    is_out_of_room: bool = False  # No ring's KV cache can hold another token, so the output ends here.


class PlacementCounts(NamedTuple):
    recoveries: int  # Streams placed again because they had stalled, or their ring had gone.
    hedges: int  # Those of them that were placed on a twin while their own ring still had them.
    moves: int  # Streams placed on another ring by choice.
    disagreements: int  # Two placements of a stream gave different tokens, so some machine is broken.


class Stream(Protocol):
    @property
    def cached_tokens(self) -> int:
        """How many of its tokens the first ring to admit it found in the prefix cache."""

    async def read(self, wait_s: float) -> Progress:
        """All that was committed since the last read; empty after `wait_s` of nothing.

        Raises StreamError only once every committed token has been read. The reader counts to
        `max_tokens` and looks for end-of-text and stop strings itself.
        """

    def close(self) -> None:
        """Free the request on every stage. Must be called, however the stream ends."""


class Cluster(Protocol):
    stall_s: float  # A stream that no ring serves for this long ends with an error.

    async def start(self, job: Job, committed: Sequence[int]) -> Stream:
        """Returns once the job is on a ring or queued, to go on after `committed`. Raises StreamError."""

    @property
    def ready(self) -> bool:
        """Whether a request would be served."""

    @property
    def problem(self) -> Problem | None:
        """None if it is ready."""

    @property
    def emulated(self) -> str | None:
        """What is not real about it, if it is `relay up`'s."""

    @property
    def view(self) -> View: ...

    @property
    def rings(self) -> Mapping[int, RingStatus]:
        """The latest word from each ring's first stage."""

    @property
    def states(self) -> Mapping[int, State]: ...

    @property
    def queued(self) -> int:
        """How many requests wait at this gateway to begin."""

    def link_to(self, worker: Peer) -> LinkReport | None:
        """Of what this gateway sends it."""

    @property
    def placement_counts(self) -> PlacementCounts: ...
