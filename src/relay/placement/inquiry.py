"""Asks the few rings that a prompt hashes to how much of it they have, before its request is begun.

It goes on down the conversation's order only if the prefix is popular, or if much of it was found nowhere.
The answers are only hints: a wrong, late or missing one costs time, and so does waiting for it.

Silence is not a no. If a later turn was found nowhere, the rings that have not answered are asked again, for
as long as its prefill would cost.
"""

from collections.abc import Iterable
from typing import Literal

from relay.backend.interface import PAGE_SLOTS
from relay.cluster.plan import Peer
from relay.placement.affinity import opening_tokens, ranked
from relay.placement.record import Ring
from relay.placement.router import PREFILL_WEIGHT
from relay.ring.messages import Job, Lookup
from relay.ring.sequence import extend_keys

FIRST_ASKED = 4  # Rings.
WIDENING = 3  # Each further round makes the rings that were asked this many times as many.
# To look for what is missing, one ring may be asked for each so many tokens of it.
TOKENS_A_QUESTION, TOKENS_A_QUESTION_IF_LOST = 256, 64
# A prompt is worth asking about if it has this many tokens, if its prefill takes longer than a trip, or if
# it may be a later turn.
LEAST_TOKENS = 512
# Between these, a round's answers are awaited for as long as computing what is missing would take.
SHORTEST_WAIT_S, LONGEST_WAIT_S = 0.25, 3.0
ASK_AGAIN_S = 0.25
PATIENCE_S = 10.0  # No turn waits longer for answers, nor for a ring that has been out of service this long.
REPLY_HEADER_TOKENS = 32  # The most that a template adds to a first turn, after its opening.
SAMPLE_SPACING = 0.15  # Between the pages that are asked about, as a share of their distance from the end.


def may_soon_serve(ring: Ring, now_s: float) -> bool:
    """It is open, or has only just fallen silent or been given another worker."""
    return ring.is_open or (not ring.plan.draining and now_s - ring.answered_s < PATIENCE_S)


class Inquiry:
    def __init__(self, job: Job, rings: dict[int, Ring], now_s: float) -> None:
        self.job = job
        self.held_tokens: dict[int, int] = {}  # See `Route`.
        self.awaited: dict[Peer, int] = {}
        self._rings = [rings[number] for number in ranked(job, rings) if rings[number].is_open]
        self._unanswered = {ring.first_stage: number for number, ring in rings.items() if not ring.is_open}
        self._began_s = now_s
        self._opening_pages = max(opening_tokens(job) // PAGE_SLOTS, 1)
        keys = extend_keys([], job.tenant, job.prompt, len(job.prompt))
        self._sampled_pages = sorted({1, self._opening_pages, *_sampled_lengths(len(keys))})
        self.lookup = Lookup(keys[-1], tuple(keys[pages - 1] for pages in self._sampled_pages))

    @classmethod
    def about(cls, job: Job, rings: Iterable[Ring], now_s: float) -> "Inquiry | None":
        """None if there is too little to gain."""
        length = len(job.prompt)
        able = {ring.number: ring for ring in rings if may_soon_serve(ring, now_s) and length < ring.slots}
        if len(able) < 2 or length < 2 * PAGE_SLOTS or not any(ring.is_open for ring in able.values()):
            return None
        is_slow = (ring.reading_s(length, length) > ring.status.idle_trip_s for ring in able.values())
        is_worth_it = length >= LEAST_TOKENS or _turn_of(job) != "first" or all(is_slow)
        return cls(job, able, now_s) if is_worth_it else None

    def begin_round(self) -> list[Peer]:
        """The first stages to send `lookup` to. None, once all that are worth asking have been."""
        asked = len(self.held_tokens)
        further = self._rings[asked : max(FIRST_ASKED, WIDENING * asked)]
        tokens_a_question = TOKENS_A_QUESTION_IF_LOST if self._is_lost else TOKENS_A_QUESTION
        is_much_missing = self._missing_tokens >= tokens_a_question * (asked + len(further))
        if asked and not (is_much_missing or self._is_popular):
            further = []
        if not (further or self._is_popular):  # The next turn should find it among the first that it asks.
            for ring in self._rings[FIRST_ASKED:asked]:
                if self.held_tokens[ring.number] < self._opening_pages * PAGE_SLOTS:
                    del self.held_tokens[ring.number]
        self.awaited = {ring.first_stage: ring.number for ring in further}
        self.held_tokens |= dict.fromkeys(self.awaited.values(), 0)
        self._unanswered |= self.awaited
        return list(self.awaited)

    def ask_again(self, rings: Iterable[Ring], now_s: float) -> list[Peer]:
        """After the last round, and then every `ASK_AGAIN_S`: a link or a first stage may be new."""
        is_worth_it = now_s - self._began_s < min(PREFILL_WEIGHT * self._computing_s, PATIENCE_S)
        silent = set(self._unanswered.values()) if is_worth_it and self._may_be_elsewhere else ()
        hopeful = (ring for ring in rings if ring.number in silent and may_soon_serve(ring, now_s))
        self.awaited = {ring.first_stage: ring.number for ring in hopeful}
        self._unanswered = dict(self.awaited)
        return list(self.awaited)

    def on_answer(self, worker: Peer, found_keys: int) -> None:
        self.awaited.pop(worker, None)
        if (ring := self._unanswered.pop(worker, None)) is not None:
            pages = max(self._sampled_pages[:found_keys], default=0)
            if ring in self.held_tokens or pages >= self._opening_pages:
                self.held_tokens[ring] = pages * PAGE_SLOTS

    @property
    def wait_s(self) -> float:
        """From the start of the round. It falls as answers come."""
        return min(max(self._computing_s, SHORTEST_WAIT_S), LONGEST_WAIT_S)

    @property
    def _computing_s(self) -> float:
        """By the slowest ring's costs: one that has had no long prompt has yet to learn what they are."""
        missing, length = self._missing_tokens, len(self.job.prompt)
        return max(ring.reading_s(missing, length) for ring in self._rings[:FIRST_ASKED])

    @property
    def _may_be_elsewhere(self) -> bool:
        """Whether it may be a later turn, and no ring that answered seems to have served the last."""
        is_found = self._holders and 2 * self._missing_tokens < len(self.job.prompt)
        return _turn_of(self.job) != "first" and not is_found

    @property
    def _missing_tokens(self) -> int:
        return len(self.job.prompt) - max(self.held_tokens.values(), default=0)

    @property
    def _is_popular(self) -> bool:
        """Whether most of those asked have its opening. It has then spread, perhaps to others too."""
        return 2 * self._holders > len(self.held_tokens)

    @property
    def _is_lost(self) -> bool:
        """Whether it is a chat's later turn, and yet none of those asked has its opening."""
        return _turn_of(self.job) == "later" and not self._holders

    @property
    def _holders(self) -> int:
        return sum(tokens >= self._opening_pages * PAGE_SLOTS for tokens in self.held_tokens.values())


def _turn_of(job: Job) -> Literal["first", "later", "unknown"]:
    if not job.opening:  # Only a chat has one.
        return "unknown"
    tokens_after_opening = len(job.prompt) - job.opening
    return "later" if tokens_after_opening > REPLY_HEADER_TOKENS else "first"


def _sampled_lengths(pages: int) -> Iterable[int]:
    """Closest together at the end, so that what a ring lacks is known to within `SAMPLE_SPACING` of it."""
    missing = 0
    while missing < pages:
        yield pages - missing
        missing += 1 + int(SAMPLE_SPACING * missing)
