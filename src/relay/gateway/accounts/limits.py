"""A core's side of tenants' limits. All cores ask one gateway's agent, the *arbiter*, so bursts are held too.

What must always hold: only a new request is ever refused, and a tenant with no limit waits for nothing. While
the arbiter does not answer, this core holds its own requests to the whole of each limit.
"""

import asyncio
import math
import secrets
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass

from relay.control.joining.tenants import Tenant
from relay.gateway.accounts.limiter import FORGET_S, Amount, Call, Denial, Limiter
from relay.gateway.errors import ApiError, bad_field

CALL_EVERY_S = 0.25
TIMEOUT_S = 1.0
ALONE_S = 2.0  # After a call has failed. By then the agents have chosen another arbiter.
assert CALL_EVERY_S + TIMEOUT_S < FORGET_S

Arbiter = Callable[[Call], Awaitable[list[Denial | None]]]  # It raises OSError.


@dataclass(slots=True, eq=False)
class Hold:
    """One request's part of its tenant's limits."""

    tenant: Tenant
    measure: Callable[[], tuple[int, int]]  # Its streams now, and all the tokens that it is to be charged.
    charged: int = 0
    last_call: asyncio.Event | None = None  # It is set once the arbiter knows that this has ended.


class Limits:
    def __init__(self, arbiter: Arbiter) -> None:
        self._arbiter, self._name = arbiter, secrets.token_hex(8)
        self._own, self._alone_until_s = Limiter(), 0.0
        self._holds: set[Hold] = set()
        self._claims: list[tuple[Hold, asyncio.Future[Denial | None]]] = []
        self._has_news, self._next_call = asyncio.Event(), asyncio.Event()

    def claim(self, hold: Hold) -> asyncio.Future[Denial | None]:
        self._holds.discard(hold)
        self._claims.append((hold, verdict := asyncio.get_running_loop().create_future()))
        self._has_news.set()
        return verdict

    def count(self, hold: Hold) -> None:
        """For one that another core has let start."""
        self._holds.add(hold)
        self._has_news.set()

    def on_ended(self, hold: Hold) -> None:
        """A client that has hung up may be asking another gateway already."""
        if hold in self._holds:
            hold.last_call = self._next_call
            self._has_news.set()

    async def run(self) -> None:
        """For ever. One call is made at a time, so each counts all that the last one granted."""
        while True:
            with suppress(TimeoutError):
                async with asyncio.timeout(CALL_EVERY_S if self._holds else None):
                    await self._has_news.wait()
            self._has_news.clear()
            claims, this_call = self._claims, self._next_call
            self._claims, self._next_call = [], asyncio.Event()
            call = Call(self._name, self._held(), [_uncharged(hold) for hold, _ in claims])
            for (hold, verdict), asked, denial in zip(
                claims, call.claims, await self._ask(call), strict=True
            ):
                verdict.set_result(denial)
                if not denial:
                    hold.charged += asked.tokens
                    self._holds.add(hold)
            this_call.set()

    def _held(self) -> list[Amount]:
        by_tenant: dict[Tenant, tuple[int, int]] = {}
        for hold in list(self._holds):
            new, (streams, tokens) = _uncharged(hold), by_tenant.get(hold.tenant, (0, 0))
            by_tenant[hold.tenant] = streams + new.streams, tokens + new.tokens
            hold.charged += new.tokens
            if not new.streams:
                self._holds.remove(hold)
        return [Amount(tenant, *sums) for tenant, sums in by_tenant.items()]

    async def _ask(self, call: Call) -> list[Denial | None]:
        if time.monotonic() >= self._alone_until_s:
            with suppress(OSError):
                async with asyncio.timeout(TIMEOUT_S):
                    return await self._arbiter(call)
            self._alone_until_s = time.monotonic() + ALONE_S
        return self._own.hear(call, time.monotonic())


def _uncharged(hold: Hold) -> Amount:
    streams, tokens = hold.measure()
    return Amount(hold.tenant, streams, tokens - hold.charged)


def over_limit(tenant: Tenant, denial: Denial, choices: int = 1) -> ApiError:
    if tenant.max_streams and choices > tenant.max_streams:  # No wait would help.
        return bad_field(
            "n", f"this request has {choices} choices, and your limit is {tenant.max_streams} at once"
        )
    if denial.limit == "tokens":
        problem = f"You have reached your limit of {tenant.tokens_per_minute:,} tokens a minute."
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
