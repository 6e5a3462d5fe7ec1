"""Which ring serves a request: the one on which it costs the least time. See journal/routing.md.

The cost is the prefill that the ring would have to do, the wait behind other prompts, and the answer at the
speed that the ring's load allows. A gateway remembers nothing between requests. The rings say what they hold
(`inquiry`), so every gateway chooses alike, and so does one that has just started.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field
from statistics import median
from typing import NamedTuple

from relay.backend.interface import PAGE_SLOTS
from relay.placement.affinity import ranked
from relay.placement.speed import Speed
from relay.ring.messages import Job, RingStatus
from relay.ring.scheduling.kv_budget import LEAN_SLOTS
from relay.speculation.row_weight import NEAR_SLOTS, row_weight

# A prefill counts for more than its own time: it slows every stream on its ring, and may get only a fifth.
PREFILL_WEIGHT = 5
USUAL_ANSWER_TOKENS = 256
# Load comes and goes, and a cache stays. So a ring that has the whole prompt is forgiven this much slowness.
LOYALTY = 0.1
# On a ring that is far down a conversation's order, since each later turn would have to look for it there.
FAR_PREFILL_WEIGHT, FAR_SURCHARGE = 8, 0.1
SLACK_STREAMS = (
    4  # A prompt too short to ask about goes to the first in its order, up to this much more load.
)
FULL_WAIT_S = 1.0  # For pages, besides the time until an answer ends.


class Candidate:
    __slots__ = ("far_share", "load", "row_s", "speed", "status", "unreported")

    def __init__(self, status: RingStatus, unreported: int, speed: Speed) -> None:
        """`unreported` are the requests that this gateway has placed there since `status`."""
        self.status, self.unreported, self.speed = status, unreported, speed
        # In streams. `NEAR_SLOTS` of context cost a ring about as much as one more.
        self.load = status.sequences + unreported + status.reserved_pages * PAGE_SLOTS / NEAR_SLOTS
        self.row_s = max([load.cost.row_s for load in status.loads], default=0.0)  # By the latest fit.
        far_slot_s = max([load.cost.far_slot_s for load in status.loads], default=0.0)
        # See `row_weight`. It is zero until the ring has had a long text.
        self.far_share = far_slot_s / self.row_s if self.row_s else 0

    def has_room(self, tokens: int) -> bool:
        pages = (self.unreported + 1) * ((tokens + LEAN_SLOTS) // PAGE_SLOTS + 1)
        return self.status.reserved_pages + pages <= self.status.capacity_pages


class Costs(NamedTuple):
    """What a request would cost on one ring, in seconds."""

    prefill_s: float
    queue_s: float
    answer_s: float
    pages_s: float


@dataclass(slots=True)
class Route:
    job: Job
    # How much of the prompt each ring has, but for far ones. Requests with one prompt share this.
    held_tokens: dict[int, int] = field(default_factory=dict)

    def choose(self, ready: Sequence[Candidate], busy: Sequence[Candidate] = (), waited_s: float = 0) -> int:
        """One of the rings that are `ready`, or a `busy` one to wait for, since it has more of the prompt.

        Nobody knows how long that will take. So it waits for as long as it would gain, and then gives up.
        """
        if len(ready) + len(busy) == 1:
            return ready[0].status.ring
        costs_s = {ring: sum(costs) for ring, costs in self.costs([*ready, *busy]).items()}
        is_ready = {ring.status.ring for ring in ready}.__contains__
        best = min(filter(is_ready, costs_s), key=costs_s.__getitem__)
        warmer = (ring for ring in costs_s if self.held_tokens.get(ring, 0) > self.held_tokens.get(best, 0))
        home = min(warmer, key=costs_s.__getitem__, default=best)
        if costs_s[home] + waited_s < costs_s[best]:
            return home
        if self.held_tokens:
            self.held_tokens[best] = len(self.job.prompt)  # For the other choices of one request.
        return best

    def costs(self, rings: Sequence[Candidate]) -> dict[int, Costs]:
        """In the conversation's order, which settles ties."""
        by_number = {ring.status.ring: ring for ring in rings}
        usual = Speed.usual(ring.speed for ring in rings)
        # It is the model's, and not a ring's. Like rings measure it five times apart, or not at all.
        far_share = median([ring.far_share for ring in rings if ring.far_share] or [0.0])
        return {
            number: self._costs_on(by_number[number], usual, far_share, is_first=rank == 0)
            for rank, number in enumerate(ranked(self.job, by_number))
        }

    def _costs_on(self, ring: Candidate, usual: Speed, far_share: float, *, is_first: bool) -> Costs:
        status, speed, length = ring.status, ring.speed.beside(usual), len(self.job.prompt)
        held = self.held_tokens.get(status.ring, 0)
        work_s = (length - held + PAGE_SLOTS) * speed.row_s * row_weight((held + length) // 2, far_share)
        # Prompts share a ring fairly, so none holds this one up for longer than it takes itself.
        queue_s = min(status.waiting_rows * speed.row_s, (status.waiting_prompts + ring.unreported) * work_s)
        load, leaning, weight = ring.load, 1.0, PREFILL_WEIGHT
        if not self.held_tokens:
            load -= SLACK_STREAMS * is_first
        elif status.ring in self.held_tokens:
            leaning -= LOYALTY * held / length
        else:
            leaning, weight = 1 + FAR_SURCHARGE, FAR_PREFILL_WEIGHT
        token_s = speed.token_s(load)
        answer_s = leaning * min(self.job.max_tokens, USUAL_ANSWER_TOKENS) * token_s
        pages_s = 0 if ring.has_room(length) else FULL_WAIT_S + USUAL_ANSWER_TOKENS * token_s
        return Costs(weight * work_s, queue_s, answer_s, pages_s)
