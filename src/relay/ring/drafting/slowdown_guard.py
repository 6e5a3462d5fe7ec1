"""The slowdown guard: no stream may run much slower than with speculation off, for others' gain.

Drafts lengthen every stream's trip, and a stream whose own are wrong gets nothing for it. So each stream has
a *lead*: the time that its tokens would have taken with speculation off, and a little more, less the time
that they took. As a stream falls behind, a charge is added to the price of drafts. Streams that are behind
do not pay it while their own drafts are of use, or the charge would keep them from ever *catching up*.
So the charge alone bounds nothing. The bound is a stream's *reserve*: what is left of its whole answer's
slack, and of its *credit*. The speculation budget spends no more than that. The credit goes by the
stream's own *prospect* of gaining, which the drafter shows whether or not its drafts are sent.

What must always hold: nothing is charged unless a stream is behind, and with no drafts every lead grows.
See journal/bugs/f4-hard-stream-pays.md.
"""

import heapq
import math
from collections.abc import Iterable
from dataclasses import dataclass

from relay.ring.drafting.draft_delay import DraftDelay
from relay.ring.scheduling.token_budget import TokenBudget
from relay.ring.sequence import Sequence
from relay.speculation.tree.forest import Forest

# The promise is 0.95. The rest is for drafts that have left before their delay shows.
_TOKEN_SLACK = 0.025  # Each token may take this much longer than with speculation off...
_ANSWER_SLACK = 0.015  # ...and a run of bad luck may cost this share of a whole answer.
# A stream is lent this share of what a proven drafter should save it, but for its last tokens. Without that,
# each run of bad luck stops the drafts that would make up for it: journal/guards-that-lend.md.
_CREDIT, _UNCREDITED_TOKENS = 0.25, 32
_HOPELESS_OUTLOOK, _FAIR_OUTLOOK = 0.25, 0.4  # Between these, a stream's prospect goes from none to full.
# Layers that have made way for a drafter slow the ring even while it rests. A stream has that taken from its
# tokens' slack, as far as it has no prospect of making up for it: journal/lending-by-outlook.md.
_SPLIT_COST = 0.02
_STEEPNESS = 4  # The charge is this power of the share of that which has been used...
_MAX_CHARGE = 16.0  # ...up to this, which no boost overcomes.
_STREAMS_FOR_ONE_SPARED = 100  # The promise is of the slowest 1%.
_MAX_MISSES, _MISS_FADE = 3, 0.97  # Rejects in a row that end catching up. They fade with each token.
_STALL_TRIPS = 5  # A longer wait for a token is a stall, of which drafts are not the cause.
_TOKENS_A_MEAN = 4  # The mean time of a token is over about this many of each stream's.


@dataclass(slots=True)
class _Account:
    """In tokens, at the speed of speculation off."""

    allowed: float  # How far it may fall behind.
    lead: float
    committed_s: float  # Or when it began.
    length: int  # Of its text then.
    epoch: int = 0  # At its last token. Zero until its first.
    was_drafted: bool = False  # Its newest token was in flight as a draft.
    misses: float = 0  # It gets a trial, or what the drafter has read for it could never be repaid.
    is_catching_up: bool = False
    credit: float = 0  # How much further it may fall behind, since its own drafts should yet gain that.
    slack: float = _TOKEN_SLACK  # For its next token.
    ahead_s: float = 0  # How long its next token waited for the drafter, in its own step.

    def reserve(self, final_length: float) -> float:
        return self.lead + self.allowed + self.credit + _TOKEN_SLACK * (final_length - self.length)


class SlowdownGuard:
    def __init__(self, budget: TokenBudget, forest: Forest) -> None:
        self.delay = DraftDelay(budget)
        self.promise = 0.0  # The share of a trip that the drafter should save, at its proven hit rate.
        self.has_moved_layers = False  # With speculation off, the first stage would have had more.
        self._budget, self._forest = budget, forest
        self._accounts: dict[Sequence, _Account] = {}
        self._behind: dict[Sequence, float] = {}  # By what share of what each is allowed.
        self._token_s = 0.0  # For one that was not drafted. Unlike a trip, it counts the wait for a step.

    @property
    def _spared(self) -> int:
        return max(len(self._accounts) - 1, 0) // _STREAMS_FOR_ONE_SPARED

    @property
    def charge(self) -> float:
        """What to add to the price of a draft."""
        if len(self._behind) <= (spared := self._spared):
            return 0.0
        return min(heapq.nlargest(spared + 1, self._behind.values())[-1] ** _STEEPNESS, _MAX_CHARGE)

    def reserve_s(self, usual_tokens: float) -> float:
        """How much more time the slowest stream may lose before its answer ends.

        One that awaits only its last token is left out, since drafts that leave now are behind that token.
        """
        reserves = [
            account.reserve(len(each.text) + each.tokens_to_come(usual_tokens))
            for each, account in self._accounts.items()
            if each.total - len(each.text) > 1
        ]
        if len(reserves) <= (spared := self._spared):
            return math.inf
        return heapq.nsmallest(spared + 1, reserves)[-1] * self._budget.idle_trip_s

    def add(self, sequence: Sequence, usual_tokens: float, now_s: float) -> None:
        """One that asks for no speculation will have no good luck, so it begins with nothing to spend."""
        self.delay.on_arrival()
        allowed = _ANSWER_SLACK * max(min(sequence.total - len(sequence.text), usual_tokens), 1)
        self._accounts[sequence] = account = _Account(
            allowed, 0 if sequence.job.speculate else -allowed, now_s, len(sequence.text)
        )
        self._judge(sequence, account)

    def remove(self, sequence: Sequence) -> None:
        if account := self._accounts.pop(sequence, None):
            self.delay.on_end(account.committed_s + account.lead * self.delay.plain_s(self._budget.trip_s))
        self._behind.pop(sequence, None)

    def on_ahead(self, sequences: Iterable[Sequence], seconds: float) -> None:
        """The drafter has taken so long, before a step that has their committed rows."""
        for sequence in sequences:
            if account := self._accounts.get(sequence):
                account.ahead_s = seconds

    def on_commit(self, sequence: Sequence, tokens: int, now_s: float) -> None:
        """Call once the sequence has taken them. Tokens that no draft can have delayed may be left out."""
        account = self._accounts[sequence]
        token_s = max(self._token_s, self._budget.trip_s)
        if left_out := len(sequence.text) - tokens - account.length:
            account.lead += account.slack * left_out
            account.committed_s, account.was_drafted = now_s - token_s, False
        took_s = min(now_s - account.committed_s, _STALL_TRIPS * token_s)
        if account.epoch and not account.was_drafted:
            self._token_s = token_s + (took_s - token_s) / (_TOKENS_A_MEAN * len(self._accounts))
        if usual_s := self.delay.plain_s(token_s):
            # With speculation off, each token that follows a right draft would have taken a whole trip.
            own_s = self.delay.plain_s(took_s, account.ahead_s)
            plain_s = max(own_s, usual_s * account.was_drafted) + (tokens - 1) * usual_s
            account.lead += (plain_s * (1 + account.slack) - took_s) / usual_s
        account.committed_s, account.was_drafted, account.ahead_s = now_s, not sequence.unsent, 0
        if account.was_drafted or tokens > 1:
            account.misses = 0
        else:  # A reject opens an epoch.
            account.misses = (
                account.misses * _MISS_FADE if sequence.epoch == account.epoch else account.misses + 1
            )
        account.epoch, account.length = sequence.epoch, len(sequence.text)
        self._judge(sequence, account)

    def _judge(self, sequence: Sequence, account: _Account) -> None:
        outlook = self._forest.outlook(sequence.number)
        prospect = min(max((outlook - _HOPELESS_OUTLOOK) / (_FAIR_OUTLOOK - _HOPELESS_OUTLOOK), 0), 1)
        account.slack = _TOKEN_SLACK - self.has_moved_layers * _SPLIT_COST * (1 - prospect)
        to_come = min(sequence.total - len(sequence.text), account.allowed / _ANSWER_SLACK)
        account.credit = _CREDIT * self.promise * prospect * max(to_come - _UNCREDITED_TOKENS, 0)
        if account.lead < 0:
            self._behind[sequence] = -account.lead / (account.allowed + account.credit)
        else:
            self._behind.pop(sequence, None)
        # With a proven drafter a run of rejects may be only bad luck, so the outlook decides.
        is_hopeful = prospect > 0 if self.promise else account.misses < _MAX_MISSES
        if (is_catching_up := account.lead < 0 and is_hopeful) != account.is_catching_up:
            account.is_catching_up = is_catching_up
            self._forest.let_catch_up(sequence.number, is_catching_up)
