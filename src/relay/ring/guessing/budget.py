"""One budget for all requests' guesses: a row goes if it is worth the price that the ring's load sets.

So an easy request runs deep, a hard one shallow, and a close call sends both choices, with no
setting for any of these. As the price rises, the guess heads are asked less, and at last not at all.
"""

from collections.abc import Sequence

from relay.speculation.interface import EarlyHead
from relay.backend.interface import Ints
from relay.ring.attempt import Attempt
from relay.ring.cache import Cache, Ran
from relay.ring.guessing.auction import Rules, Terms
from relay.ring.guessing.drafter import LOOK_PRICE, Drafter
from relay.ring.guessing.forest import Forest
from relay.ring.guessing.guesser import Guesser, Review, Wants
from relay.ring.messages import Verdict, Verdicts, Window
from relay.ring.token_budget import TokenBudget

RULES = Rules()
_LATE_HEAD_PRICE = 0.3  # Above this, the tail's guess saves less than it costs.
_BOTH_HEADS_PRICE = 0.04  # Likewise, when all that it saves is the wait for the early head's.
_DOOM = 0.5  # Of the price: a row that has already been run here needs less to be worth the other stages.


class Budget(Guesser):
    def __init__(self, pace: TokenBudget, cache: Cache, early_head: EarlyHead | None) -> None:
        self._pace, self._forest = pace, Forest()
        self._drafter = Drafter(early_head, cache, self._forest, pace) if early_head else None
        self._wants = Wants()

    def begin(self, attempt: Attempt) -> None:
        self._forest.add(attempt)

    def end(self, attempt: Attempt) -> None:
        self._forest.remove(attempt)

    def absorb(self, verdicts: Verdicts) -> None:
        if self._drafter:
            self._drafter.absorb(verdicts)

    def learn(self, attempt: Attempt, token: int) -> None:
        self._forest.note_token(attempt, token)

    def on_verdict(self, attempt: Attempt, verdict: Verdict) -> None:
        self._forest.note_late_guesses(attempt, verdict.guesses)

    def fill(self, room: int, backlog_s: float, taken: dict[Attempt, None], now_s: float) -> None:
        now_s = float(now_s)  # Kernels are compiled for one type.
        self.price = price = min(self._pace.price(backlog_s, now_s), 1.0)
        may_look = self._drafter is not None and price < LOOK_PRICE
        reviewing = may_look and self._drafter is not None and self._drafter.has_been_paying
        self._wants = Wants(price < (_BOTH_HEADS_PRICE if reviewing else _LATE_HEAD_PRICE), may_look)
        self._forest.catch_up(taken, now_s)
        if price < 1 and room > 0 and (streams := len(self._forest.attempts)):
            mean_speed = self._pace.tokens.per_s(now_s) / streams
            terms = Terms(price, room, self._pace.last_step_s, mean_speed, reviewing, now_s, RULES)
            self._forest.grow(terms, taken)

    def wants(self, attempt: Attempt) -> Wants:
        return self._wants if attempt.job.speculate else Wants()

    def review(self, windows: Sequence[Window], tokens: Ints, ran: Ran) -> Review:
        return self._drafter.review(windows, tokens, ran, self.price) if self._drafter else Review()

    def doomed(self, windows: Sequence[Window]) -> list[int]:
        return self._forest.count_doomed(windows, _DOOM * self.price)
