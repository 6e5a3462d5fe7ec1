"""Decides, for all the cores that ask it, whether a tenant may start a request. No I/O.

Each core says all that it has open whenever it calls, so a limiter that starts empty is soon right.
"""

import math
from collections import Counter
from typing import Literal

from msgspec import Struct

from relay.control.joining.tenants import Tenant

BURST_S = 10.0  # A tenant saves up this long's tokens at most, so no minute has over 7/6 of its limit.
FORGET_S = 2.0  # A core that is silent so long has lost its streams, or its fronts have moved them.


class Amount(Struct, frozen=True, array_like=True):
    tenant: Tenant
    streams: int
    tokens: int


class Call(Struct, frozen=True):
    core: str
    held: list[Amount]  # The streams that are open, and the tokens since the last call. A refund is negative.
    claims: list[Amount]  # Each gets a `Denial`, or None.


class Denial(Struct, frozen=True):
    limit: Literal["requests", "tokens"]  # OpenAI's words. The first is that on streams.
    streams_left: int
    tokens_left: int
    wait_s: float  # Until it has tokens again.
    full_s: float  # Until it has saved up all that it may.


class Limiter:
    def __init__(self) -> None:
        self._streams: dict[str, tuple[float, Counter[str]]] = {}  # By core: when it called, and by tenant.
        self._balances: dict[str, tuple[float, float]] = {}  # By tenant: its tokens, and when it had those.

    def hear(self, call: Call, now_s: float) -> list[Denial | None]:
        self._streams = {core: each for core, each in self._streams.items() if each[0] > now_s - FORGET_S}
        self._streams[call.core] = now_s, Counter()
        for amount in call.held:
            self._take(call.core, amount, now_s)
        denials = []
        for claim in call.claims:
            denials.append(denial := self._judge(claim, now_s))
            if not denial:
                self._take(call.core, claim, now_s)
        return denials

    def _take(self, core: str, amount: Amount, now_s: float) -> None:
        self._streams[core][1][amount.tenant.name] += amount.streams
        if amount.tenant.tokens_per_minute:
            self._balances[amount.tenant.name] = self._balance(amount.tenant, now_s) - amount.tokens, now_s

    def _balance(self, tenant: Tenant, now_s: float) -> float:
        per_s = (tenant.tokens_per_minute or 0) / 60
        tokens, at_s = self._balances.get(tenant.name, (math.inf, now_s))
        return min(tokens + per_s * (now_s - at_s), per_s * BURST_S)

    def _judge(self, claim: Amount, now_s: float) -> Denial | None:
        """A tenant with any tokens may run into debt, or a long prompt could never start."""
        tenant = claim.tenant
        streams_left = (tenant.max_streams or 0) - sum(own[tenant.name] for _, own in self._streams.values())
        balance = self._balance(tenant, now_s)
        debt_s = -60 * balance / tenant.tokens_per_minute if tenant.tokens_per_minute else -BURST_S
        if debt_s < 0 and not (tenant.max_streams and claim.streams > streams_left):
            return None
        left = max(streams_left, 0), max(int(balance), 0)
        return Denial("requests" if debt_s < 0 else "tokens", *left, max(debt_s, 0), debt_s + BURST_S)
