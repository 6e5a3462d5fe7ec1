"""Asks the rings which of them has a prompt's pages, before a request that the router cannot place is begun.

The router knows only what this gateway has placed since it started. The rings know what they hold. Their
answers are only hints: a wrong, late or missing one costs time, and so does waiting for it.
"""

from collections.abc import Iterable

from relay.backend.interface import PAGE_SLOTS
from relay.control.plan import Peer
from relay.placement.ring import Ring
from relay.placement.router import PREFIX_STEP_TOKENS, Router, prefixes_of
from relay.ring.messages import Job, Lookup
from relay.ring.sequence import extend_keys

# The router knows a prefix only to a whole step, so at least one more than that is new to it.
LEAST_UNKNOWN_TOKENS = 2 * PREFIX_STEP_TOKENS
# Between these, answers are awaited for as long as computing the unknown tokens would take.
SHORTEST_WAIT_S, LONGEST_WAIT_S = 0.25, 1.0
MAX_ASKED_TOKENS = 2**21  # In all of a gateway's open inquiries. Further requests begin without one.


class Inquiry:
    def __init__(self, job: Job, prefixes: list[bytes], rings: list[Ring], wait_s: float) -> None:
        self.job, self.name, self.wait_s = job, prefixes[-1], wait_s
        self.awaited = {ring.first_stage: ring.number for ring in rings}
        self._prefixes, self._found_tokens = prefixes, dict[int, int]()

    @classmethod
    def about(cls, job: Job, rings: Iterable[Ring], router: Router) -> "Inquiry | None":
        """None if there is too little to gain. Twins have each other's pages, so they are no choice."""
        able = [ring for ring in rings if ring.takes("start") and len(job.prompt) < ring.slots]
        if len({frozenset((ring.number, ring.plan.twin)) for ring in able}) < 2:
            return None
        unknown_tokens = len(job.prompt) - router.known_tokens(prefixes := prefixes_of(job))
        if unknown_tokens < LEAST_UNKNOWN_TOKENS:
            return None
        computing_s = min(ring.reading_s(unknown_tokens, len(job.prompt)) for ring in able)
        return cls(job, prefixes, able, min(max(computing_s, SHORTEST_WAIT_S), LONGEST_WAIT_S))

    def lookup(self) -> Lookup:
        return Lookup(
            self.name, tuple(extend_keys([], self.job.tenant, self.job.prompt, len(self.job.prompt)))
        )

    def on_answer(self, worker: Peer, pages: int) -> None:
        if (ring := self.awaited.pop(worker, None)) is not None:
            self._found_tokens[ring] = pages * PAGE_SLOTS

    def conclude(self, router: Router) -> None:
        router.learn(self._prefixes, self._found_tokens)
