"""A coordinator's side of the limits of one shard of the tenants.

About those, all coordinators ask one gateway's agent, their *rate limiter*, so bursts are held too.

What must always hold: only a new request is ever refused, and a tenant with no limit waits for nothing. A new
request waits for a rate limiter that is slow, or new. Only while that is lost does this coordinator hold its
own requests to the whole of each limit. A stream keeps its last pace until another comes, so it awaits no
call.
"""

import asyncio
import math
import secrets
import time
from collections.abc import Awaitable, Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from itertools import islice

from msgspec.structs import replace

from relay.accounts.limiter import FORGET_S, Call, Denial, Limiter, Load, Ruling, Use
from relay.cluster.keys.tenants import Tenant
from relay.gateway.errors import ApiError, bad_field
from relay.gateway.protocol.messages import Start
from relay.placement.record import Record

# Of each choice's output, the next so many always count against a limit. What it does not use is refunded.
RESERVED_TOKENS = 512
CALL_EVERY_S = 0.5
WHOLE_EVERY_S = 10.0  # While every call is answered. Otherwise each is whole.
# Between those, a stream is told of only once it has so many more tokens, or its part of that share of its
# tenant's limit. So streams that are far from any limit cost a rate limiter little.
MAX_UNTOLD_TOKENS, UNTOLD_SHARE = RESERVED_TOKENS // 4, 0.005
# The agents take a gateway that is silent so long for lost, and have chosen another rate limiter.
TIMEOUT_S = 3.5
SETTLE_S = 1.5  # For every coordinator to hear of a new rate limiter, and to tell it its streams.
# On slow machines those two have some *slack*: so many times what a recent call took beyond `SLOW_S`.
SLACK, SLOW_S, MAX_SLACK_S, SLACK_KEPT_S = 6, 0.3, 8.0, 60.0
MAX_HELD_S = 10.0  # While rate limiters keep changing, a request waits this long at most for one to settle.
RELEASE_S = 1.0  # The end of a reply waits this long at most for the rate limiter to hear of it.
HANG_UP_S = 0.3  # For word of one to reach the rate limiter, by way of another front and coordinator.
ALONE_S = 2.0  # After a call has failed. By then the agents have chosen another rate limiter.
assert 2 * CALL_EVERY_S < SETTLE_S < FORGET_S

RateLimiter = Callable[[Call], Awaitable[Ruling]]  # It raises OSError.


class _Pace:
    """How many of one stream's tokens may be sent by now."""

    def __init__(self, sent: int) -> None:
        self.sent = sent
        self.per_s: float | None = None
        self._saved, self._at_s = math.inf, 0.0

    def let_through(self, tokens: int, now_s: float) -> int:
        more = tokens - self.sent
        if self.per_s is not None:
            saved = min(self._saved + self.per_s * (now_s - self._at_s), 1 + self.per_s * CALL_EVERY_S)
            more = min(more, int(saved))
            self._saved, self._at_s = saved - more, now_s
        self.sent += more
        return self.sent


class Hold:
    """One stream's part of its tenant's limits, whether or not that has any yet."""

    def __init__(self, start: Start, tokens_per_minute: int | None = None) -> None:
        job, label, committed = start.job, start.label, len(start.committed)
        self.record: Record | None = None  # Once a ring has accepted it.
        self.verdict: asyncio.Future[Denial | None] | None = None
        self.is_open, self.is_told, self.was_denied = True, False, False
        self._max_tokens, self.since_s = job.max_tokens, time.monotonic()
        self._carried = committed if start.is_carried else None
        reserved = min(job.max_tokens, (0 if start.is_carried else committed) + RESERVED_TOKENS)
        names = job.tenant, label.serial or secrets.token_hex(12), start.choice
        self.claim = Use(
            *names,
            max(label.prompt_tokens, len(job.prompt)),
            None,
            reserved,
            None,
            label.choices,
            start.ticket,
            committed,
            label.is_resume,
        )
        self._paid: int | None = None
        self._told_tokens = -math.inf  # As `pace.sent` was.
        self.pace, self._first_limit = _Pace(committed), tokens_per_minute or 0

    def set_pace(self, load: Load | None, tokens_per_minute: int) -> None:
        """A limit that is new or lower holds only for new requests."""
        is_paced = tokens_per_minute and self._first_limit
        self.pace.per_s = load.pace(max(self._first_limit, tokens_per_minute)) if load and is_paced else None

    async def check(self) -> None:
        """Raises ApiError."""
        if self.verdict and (denial := await asyncio.shield(self.verdict)):
            raise over_limit(denial, self.claim)

    def on_told(self, output_tokens: int | None = None) -> None:
        self.is_told, self._paid = True, max(output_tokens or 0, self.claim.reserved_tokens or 0)

    @property
    def untold_tokens(self) -> float:
        return self.pace.sent - self._told_tokens

    def take_use(self) -> Use:
        """What it had before it came here, or before its tenant had a limit, is not charged now."""
        output = len(self.record.tokens) if self.record else self._carried
        if output and self.pace.per_s:  # A ring that is draining runs ahead, for tokens that may not be sent.
            output = min(output, self.pace.sent + RESERVED_TOKENS)
        paid = next(each for each in (self._paid, self._carried, output, 0) if each is not None)
        self.on_told(output)
        self._told_tokens = -math.inf if output is None else self.pace.sent
        ahead = min(self._max_tokens, (output or 0) + RESERVED_TOKENS)
        reserved = max(ahead, self.claim.reserved_tokens or 0) if self.is_open else None
        return replace(
            self.claim,
            output_tokens=output,
            reserved_tokens=reserved,
            paid_tokens=paid,
            sent_tokens=self.pace.sent,
        )


class Limits:
    def __init__(
        self, rate_limiter: RateLimiter, look_up: Callable[[str], Tenant], chosen: Callable[[], str] = str
    ) -> None:
        """`chosen` says which gateway is the rate limiter."""
        self._chosen, self._last_chosen, self._changed_s = chosen, "", -math.inf
        self._slack_s, self._answered_s = 0.0, 0.0
        self._rate_limiter, self._look_up, self._name = rate_limiter, look_up, secrets.token_hex(8)
        self._own, self._alone_until_s = Limiter(look_up), 0.0
        self._open: dict[str, set[Hold]] = {}  # Those that may run, by tenant.
        self._untold_tokens: dict[str, float] = {}  # What each stream of a tenant may have.
        self._claims: list[Hold] = []
        self._news: list[Hold] = []
        self._last_calls: dict[str, asyncio.Event] = {}  # By serial, the call that tells of a stream's end.
        self._has_news, self._next_call = asyncio.Event(), asyncio.Event()
        self._round_s = self._whole_s = 0.0  # When open streams are next looked at, and next all told of.
        self._is_unknown = False  # To whichever limiter last answered.

    @contextmanager
    def holding(self, start: Start) -> Iterator[Hold]:
        tenant = self._look_up(start.job.tenant)
        as_it_began = start.grant if start.is_carried and start.grant else tenant
        hold, is_limited = Hold(start, as_it_began.tokens_per_minute), tenant.is_limited
        if is_limited and not start.is_carried:
            hold.verdict = asyncio.get_running_loop().create_future()
            self._claim(hold)
        else:
            self._let_run(hold)
            if is_limited:
                self._tell(hold)
        try:
            yield hold
        finally:
            hold.is_open = False
            if others := self._open.get(hold.claim.tenant):
                others.discard(hold)
                if not others:
                    del self._open[hold.claim.tenant]
                    self._untold_tokens.pop(hold.claim.tenant, None)
            if hold.is_told:  # A client that has hung up may be asking another gateway already.
                self._tell(hold)
                self._last_calls[hold.claim.serial] = self._next_call

    def _let_run(self, hold: Hold) -> None:
        self._open.setdefault(hold.claim.tenant, set()).add(hold)

    def _claim(self, hold: Hold) -> None:
        self._claims.append(hold)
        self._has_news.set()

    def _tell(self, hold: Hold) -> None:
        self._news.append(hold)
        self._has_news.set()

    async def released(self, serial: str) -> None:
        """Returns once the rate limiter knows which of this request's streams have ended."""
        if call := self._last_calls.get(serial):
            with suppress(TimeoutError):
                async with asyncio.timeout(RELEASE_S):
                    await call.wait()

    async def run(self) -> None:
        """For ever. One call is made at a time, so each counts all that the last one granted."""
        self._last_chosen = self._chosen()
        while True:
            with suppress(TimeoutError):
                async with asyncio.timeout(CALL_EVERY_S):
                    await self._has_news.wait()
            self._has_news.clear()
            this_call, self._next_call = self._next_call, asyncio.Event()
            await self._call(time.monotonic())
            this_call.set()
            self._last_calls = {
                serial: call for serial, call in self._last_calls.items() if not call.is_set()
            }

    def _has_new_rate_limiter(self, now_s: float) -> bool:
        """One that may have yet to hear of other coordinators' streams."""
        if (chosen := self._chosen()) != self._last_chosen:
            self._last_chosen, self._changed_s, self._alone_until_s, self._is_unknown = chosen, now_s, 0, True
        return now_s < self._changed_s + SETTLE_S + self._slack_s

    def _take_claims(self, now_s: float) -> list[Hold]:
        before_s = now_s - MAX_HELD_S if self._has_new_rate_limiter(now_s) else math.inf
        waiting = [hold for hold in self._claims if hold.is_open]
        self._claims = [hold for hold in waiting if hold.since_s > before_s]
        return [hold for hold in waiting if hold.since_s <= before_s]

    async def _call(self, now_s: float) -> None:
        claims, told = self._take_claims(now_s), set(self._news)
        self._news, balances, remembers = [], {}, False
        is_round = self._is_unknown or now_s >= self._round_s
        is_whole = is_round and (self._is_unknown or now_s >= self._whole_s)
        if is_round:
            remembers = bool(balances := self._own.balances(now_s)) or self._own.has_minutes
            told.update(self._to_tell(is_whole=is_whole))
        if not (claims or told or remembers):  # With a past to hand on, it watches for a new rate limiter.
            return
        uses, asked = [hold.take_use() for hold in told], [hold.claim for hold in claims]
        self._round_s = now_s + CALL_EVERY_S if is_round else self._round_s
        self._whole_s = now_s + WHOLE_EVERY_S if is_whole else self._whole_s
        call = Call(self._name, uses, is_whole, asked, None if remembers else {})
        if self._is_unknown:
            call = replace(call, balances=balances, minutes=self._own.minutes(now_s))
        denials = (ruling := await self._ask(call)).denials
        self._is_unknown = denials is None
        if denials is None:
            self._claims[:0] = claims
            self._has_news.set()
        else:
            self._on_denials(claims, denials)
            for name in {hold.claim.tenant for hold in told} if is_round else ():
                self._follow(name, self._open.get(name, ()), ruling)
            for hold in claims if is_round else (*told, *claims):
                self._follow(hold.claim.tenant, [hold], ruling)

    def _to_tell(self, *, is_whole: bool) -> Iterator[Hold]:
        """At least one stream of each tenant that has a limit, so that the ruling has its load."""
        for name, holds in self._open.items():
            if not self._look_up(name).is_limited:
                self._untold_tokens.pop(name, None)  # The rate limiter lets go of its streams.
                yield from (hold for hold in holds if hold.pace.per_s)
            elif is_whole or (most := self._untold_tokens.get(name, 0)) < 1:
                yield from holds
            else:
                yield from [hold for hold in holds if hold.untold_tokens >= most] or islice(holds, 1)

    def _follow(self, name: str, holds: Iterable[Hold], ruling: Ruling) -> None:
        load, tenant = ruling.loads.get(name), self._look_up(name)
        limit = tenant.tokens_per_minute or 0
        if name in self._open and tenant.is_limited:
            share = UNTOLD_SHARE * limit / max(load.streams, 1) if load else math.inf
            self._untold_tokens[name] = min(share, MAX_UNTOLD_TOKENS)
        for hold in holds:
            hold.set_pace(load, limit)

    def _on_denials(self, claims: list[Hold], denials: list[Denial | None]) -> None:
        for hold, denial in zip(claims, denials, strict=True):
            if denial and denial.limit == "requests" and not hold.was_denied:
                hold.was_denied = True
                asyncio.get_running_loop().call_later(HANG_UP_S, self._claim, hold)
                continue
            assert hold.verdict
            hold.verdict.set_result(denial)
            if not denial:
                hold.on_told()
                (self._let_run if hold.is_open else self._tell)(hold)

    async def _ask(self, call: Call) -> Ruling:
        if (asked_s := time.monotonic()) >= self._alone_until_s:
            with suppress(OSError):
                async with asyncio.timeout(TIMEOUT_S + self._slack_s):
                    ruling = await self._rate_limiter(replace(call, slack_s=self._slack_s))
                self._on_answered(asked_s, now_s := time.monotonic())
                self._own.follow(ruling, now_s)
                return ruling
            if self._has_new_rate_limiter(now_s := time.monotonic()) and self._changed_s > asked_s:
                self._own.hear(replace(call, claims=[]), now_s)
                return Ruling(None, {})
            self._alone_until_s = now_s + ALONE_S
        self._whole_s = 0  # Whichever limiter has the next call may have missed some.
        return self._own.hear(call, time.monotonic())

    def _on_answered(self, asked_s: float, now_s: float) -> None:
        kept_s = self._slack_s - (now_s - self._answered_s) * MAX_SLACK_S / SLACK_KEPT_S
        wanted_s = SLACK * (now_s - asked_s - SLOW_S)
        self._slack_s, self._answered_s = min(max(kept_s, wanted_s, 0), MAX_SLACK_S), now_s


def over_limit(denial: Denial, claim: Use) -> ApiError:
    tenant, choices = denial.tenant, claim.choices
    if tenant.max_streams and choices > tenant.max_streams:  # No wait would help.
        return bad_field(
            "n", f"this request has {choices} choices, and your limit is {tenant.max_streams} at once"
        )
    if claim.can_never_start(tenant.tokens_per_minute):
        return ApiError(
            400,
            "larger_than_limit",
            f"This request costs {claim.starting_cost:,} tokens as it starts, and your limit is "
            f"{tenant.tokens_per_minute:,} a minute. It counts {claim.prompt_tokens:,} for the prompt, and "
            f"{claim.reserved_tokens} of each choice's output. Shorten the prompt, or lower max_tokens or n.",
        )
    if denial.limit == "tokens":
        problem = f"Your limit of {tenant.tokens_per_minute:,} tokens a minute has no room for this yet."
    else:
        problem = f"You may have {tenant.max_streams:,} streams open at once, and each choice is one."
    error = ApiError(429, "rate_limit_exceeded", f"{problem} See Retry-After.")
    error.retry_after_s = max(math.ceil(denial.wait_s), error.retry_after_s)
    for kind, limit, left, reset_s in (
        ("requests", tenant.max_streams, denial.streams_left, error.retry_after_s),
        ("tokens", tenant.tokens_per_minute, denial.tokens_left, math.ceil(denial.full_s)),
    ):
        values = {"limit": str(limit), "remaining": str(left), "reset": f"{reset_s}s"} if limit else {}
        error.more_headers |= {f"x-ratelimit-{name}-{kind}": value for name, value in values.items()}
    return error
