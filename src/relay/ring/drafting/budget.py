"""One budget for all requests' drafts: a row goes if it is worth the price that the ring's load sets.

So an easy request runs deep, a hard one shallow, and a close call sends both choices, with no
setting for any of these. As the price rises, the drafters are asked less, and at last not at all.
"""

from collections import abc

from relay.backend.interface import Ints
from relay.ring.cache import Cache, Ran
from relay.ring.drafting.auction import Rules, Terms
from relay.ring.drafting.drafter import LOOK_PRICE, Drafter
from relay.ring.drafting.forest import Forest
from relay.ring.drafting.proposer import Proposer, Review, Wants
from relay.ring.messages import Verdict, Verdicts, Window
from relay.ring.sequence import Sequence
from relay.ring.token_budget import TokenBudget
from relay.speculation.interface import EarlyHead

RULES = Rules()
_LATE_HEAD_PRICE = 0.3  # Above this, the tail's draft saves less than it costs.
_BOTH_HEADS_PRICE = 0.04  # Likewise, when all that it saves is the wait for the early head's.
_DOOM = 0.5  # Of the price: a row that has already been run here needs less to be worth the other stages.


class Budget(Proposer):
    def __init__(self, pace: TokenBudget, cache: Cache, early_head: EarlyHead | None) -> None:
        self._pace, self._forest = pace, Forest()
        self._drafter = Drafter(early_head, cache, self._forest, pace) if early_head else None
        self._wants = Wants()

    def begin(self, sequence: Sequence) -> None:
        self._forest.add(sequence)

    def end(self, sequence: Sequence) -> None:
        self._forest.remove(sequence)

    def absorb(self, verdicts: Verdicts) -> None:
        if self._drafter:
            self._drafter.absorb(verdicts)

    def learn(self, sequence: Sequence, token: int) -> None:
        self._forest.note_token(sequence, token)

    def on_verdict(self, sequence: Sequence, verdict: Verdict) -> None:
        self._forest.note_late_drafts(sequence, verdict.drafts)

    def fill(self, room: int, backlog_s: float, taken: dict[Sequence, None], now_s: float) -> None:
        now_s = float(now_s)  # Kernels are compiled for one type.
        self.price = price = min(self._pace.price(backlog_s, now_s), 1.0)
        may_look = self._drafter is not None and price < LOOK_PRICE
        reviewing = may_look and self._drafter is not None and self._drafter.has_been_paying
        self._wants = Wants(price < (_BOTH_HEADS_PRICE if reviewing else _LATE_HEAD_PRICE), may_look)
        self._forest.catch_up(taken, now_s)
        if price < 1 and room > 0 and (streams := len(self._forest.sequences)):
            mean_speed = self._pace.tokens.per_s(now_s) / streams
            terms = Terms(price, room, self._pace.last_step_s, mean_speed, reviewing, now_s, RULES)
            self._forest.grow(terms, taken)

    def wants(self, sequence: Sequence) -> Wants:
        return self._wants if sequence.job.speculate else Wants()

    def review(self, windows: abc.Sequence[Window], tokens: Ints, ran: Ran) -> Review:
        return self._drafter.review(windows, tokens, ran, self.price) if self._drafter else Review()

    def doomed(self, windows: abc.Sequence[Window]) -> list[int]:
        return self._forest.count_doomed(windows, _DOOM * self.price)
