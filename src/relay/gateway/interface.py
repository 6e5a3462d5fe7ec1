"""What the HTTP API is told of the cluster. Failover, of stages and of coordinators, is hidden behind it."""

from collections.abc import Sequence
from typing import NamedTuple

from msgspec import Struct

from relay.backend.interface import Logprobs
from relay.placement.terms import Reason
from relay.ring.messages import TraceEvent

ADMIN_PREFIX = "/admin/"
MAX_ADMIN_BYTES = 64 * 2**20  # Enough to import as many keys as a cluster may have.


class Problem(NamedTuple):
    """Why no request would be served, and what to do about it."""

    summary: str  # For anyone, so it names no machine.
    detail: str | None = None  # For an operator, in its place.
    is_final: bool = False  # Waiting will not help.

    def told(self, *, to_operator: bool) -> str:
        return (to_operator and self.detail) or self.summary


DRAINING = Problem("this gateway is shutting down; use another")


class StreamError(Exception):
    def __init__(self, reason: Reason, problem: Problem | None = None, retry_after_s: float = 0) -> None:
        super().__init__(reason)
        self.reason, self.problem, self.retry_after_s = reason, problem, retry_after_s


class Progress(Struct, frozen=True, gc=False):
    """Newly committed tokens."""

    tokens: Sequence[int]
    logprobs: Sequence[Logprobs]  # One for each token, if the job asked.
    trace: Sequence[TraceEvent]
    prompt_logprobs: Sequence[Logprobs] = ()  # With the first token, if the job asked.
    is_out_of_room: bool = False  # The output has filled the context that it was admitted to.
    steered: Sequence[int] = ()  # The offsets in the whole output of the tokens that its grammar chose.


class PlacementCounts(NamedTuple):
    recoveries: int  # Streams placed again because they had stalled, or their ring had gone.
    hedges: int  # Those of them that were placed on a twin while their own ring still had them.
    moves: int  # Streams placed on another ring by choice.
    disagreements: int  # Two placements of a stream gave different tokens, so some machine is broken.
    tenants_barred: int  # For harmful jobs.
