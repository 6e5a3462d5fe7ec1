"""How much of the cluster one tenant may have at once, and how fast its jobs reach a ring.

A first stage reads every job that it is sent, even one that it must refuse, and verdicts wait meanwhile.
So each tenant has only a few tokens' worth of jobs unanswered, and the rest queue here.
"""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager

from msgspec.structs import replace

from relay.backend.interface import PAGE_SLOTS
from relay.gateway.api.order import Order
from relay.gateway.api.shares import Ledger, Turns
from relay.gateway.errors import ApiError
from relay.gateway.interface import Cluster, Stream
from relay.ring.messages import Job

# For one tenant, on each ring. Twice what a ring of the toy is meant to hold.
MAX_OPEN_CHOICES = 2048
MAX_OPEN_PROMPT_TOKENS = 2**21

UNANSWERED_SLOTS = 32
SLOT_TOKENS = 256


class Admissions:
    def __init__(self, cluster: Cluster) -> None:
        self.unsent_bytes = Ledger()
        self._cluster = cluster
        self._choices, self._prompt_tokens = Ledger(), Ledger()
        self._unanswered = Turns(UNANSWERED_SLOTS)

    def check_share(self, order: Order) -> None:
        rings = max(1, len(self._cluster.view.plans))
        if (
            self._choices.held(order.tenant) >= rings * MAX_OPEN_CHOICES
            or self._prompt_tokens.held(order.tenant) >= rings * MAX_OPEN_PROMPT_TOKENS
        ):
            raise ApiError(429, "full", "You have too many requests open. Try again when some have ended.")

    def check_room(self, order: Order) -> None:
        """Choices are admitted together, each charged its whole prompt, so no retry could help."""
        slots = PAGE_SLOTS * sum(plan.capacity_pages for plan in self._cluster.view.plans.values())
        if 0 < slots < order.prompt_tokens * len(order.seeds):
            raise ApiError(400, "too_large", f"These choices' prompts pass the KV cache's {slots:,} tokens.")

    def fit(self, order: Order) -> Order:
        """On small machines a ring's whole KV cache may be shorter than the model's context."""
        pages = max((plan.capacity_pages for plan in self._cluster.view.plans.values()), default=0)
        prompt = order.prompts[0]
        room = pages * PAGE_SLOTS - len(prompt.job.prompt)
        if not (order.cuts_to_fit and len(order.resumed) < room < prompt.job.max_tokens):
            return order
        job, ending = replace(prompt.job, max_tokens=room), replace(prompt.ending, max_tokens=room)
        return replace(order, prompts=(replace(prompt, job=job, ending=ending),))

    @contextmanager
    def counting(self, order: Order) -> Iterator[None]:
        tokens = order.prompt_tokens + len(order.resumed) + len(order.prompts[0].job.prediction)
        with (
            self._choices.holding(order.tenant, len(order.prompts) * len(order.seeds)),
            self._prompt_tokens.holding(order.tenant, tokens),
        ):
            yield

    async def start(self, job: Job, committed: Sequence[int]) -> Stream:
        tokens = len(job.prompt) + len(committed) + len(job.prediction) + len(job.sampling.logit_bias)
        async with self._unanswered.take(job.tenant, 1 + tokens // SLOT_TOKENS):
            return await self._cluster.start(job, committed)
