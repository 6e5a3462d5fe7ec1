"""Tenants' settings, and their limits in virtual time (P114)."""

import asyncio
from collections import Counter
from functools import reduce
from itertools import permutations
from random import Random

import pytest

from relay.backend.interface import Sampling
from relay.control.joining.key_commands import set_tenants
from relay.control.joining.keyring import Keyring
from relay.control.joining.tenants import SetTenant, Tenant
from relay.errors import UserError
from relay.gateway.accounts.limiter import FORGET_S, Amount, Call, Limiter
from relay.gateway.accounts.limits import Hold, Limits, over_limit
from relay.gateway.accounts.tabs import Accounts, Caller
from relay.gateway.protocol.messages import Start
from relay.ring.messages import Job


def test_settings_that_were_changed_apart_merge_in_any_order_and_demand_no_key():
    first = set_tenants(Keyring(), [SetTenant("acme", weight=2, max_streams=5)], now_s=1000)
    apart = set_tenants(Keyring(), [SetTenant("acme", tokens_per_minute=60)], now_s=2000)
    by_a_slow_clock = set_tenants(first, [SetTenant("acme", max_streams=0)], now_s=1)

    for order in permutations([first, apart, by_a_slow_clock]):
        keys = reduce(Keyring.merge, (each.shards for each in order), Keyring())
        assert keys.tenant("acme") == Tenant("acme", 2, None, 60) and not keys.has_had_any


@pytest.mark.parametrize(
    "fields",
    [{}, {"weight": 0}, {"weight": float("nan")}, {"max_streams": -1}, {"name": "two words", "weight": 1}],
)
def test_a_bad_setting_is_refused(fields):
    with pytest.raises(UserError):
        set_tenants(Keyring(), [SetTenant(**{"name": "acme"} | fields)], 0)


def test_a_greedy_tenant_gets_its_tokens_a_minute_through_three_cores_and_little_more():
    limiter, tenant, rng, by_second = (
        Limiter(),
        Tenant("acme", tokens_per_minute=60_000),
        Random(0),
        Counter(),
    )
    for tick in range(6000):
        claim = Amount(tenant, 1, rng.randrange(2000))
        if limiter.hear(Call(f"core {tick % 3}", [], [claim]), tick / 20) == [None]:
            by_second[tick // 20] += claim.tokens

    minutes = [sum(by_second[start + second] for second in range(60)) for start in range(240)]
    assert min(minutes) > 0.95 * 60_000 and max(minutes) < 1.2 * 60_000


def test_a_request_larger_than_the_limit_starts_and_its_retry_after_is_long_enough():
    limiter, tenant = Limiter(), Tenant("acme", tokens_per_minute=600)
    call = Call("core", [], [Amount(tenant, 1, 5005)])
    assert limiter.hear(call, 0) == [None]

    wait_s = over_limit(tenant, limiter.hear(call, 0)[0]).retry_after_s
    assert limiter.hear(call, wait_s - 1) != [None] == limiter.hear(call, wait_s)


def test_a_new_arbiter_learns_what_is_open_and_forgets_a_core_that_is_lost():
    limiter, tenant = Limiter(), Tenant("acme", max_streams=2)
    limiter.hear(Call("lost", [Amount(tenant, 2, 0)], []), 0)
    call = Call("other", [], [Amount(tenant, 1, 0)])

    assert limiter.hear(call, FORGET_S - 0.1) != [None] == limiter.hear(call, FORGET_S)


def test_a_core_that_cannot_reach_the_arbiter_holds_the_limit_alone():
    async def unreachable(call: Call) -> list:
        raise OSError

    async def story() -> list:
        limits, tenant = Limits(unreachable), Tenant("acme", max_streams=2)
        running = asyncio.create_task(limits.run())
        denials = [await limits.claim(Hold(tenant, lambda: (1, 0))) for _ in range(3)]
        running.cancel()
        return denials

    assert list(map(bool, asyncio.run(story()))) == [False, False, True]


def test_the_arbiter_hears_of_a_hang_up_without_waiting_for_a_timer(tmp_path):
    limiter, tenant = Limiter(), Tenant("acme", max_streams=1)

    async def arbiter(call: Call) -> list:
        return limiter.hear(call, 0)

    async def story() -> list:
        accounts, start = (
            Accounts("", tmp_path / "accounts", arbiter),
            Start(1, (), Job("acme", (1,), 9, Sampling(1)), ()),
        )
        running = asyncio.create_task(accounts.run())
        with accounts.metering(start, Caller("acme", None, "toy", ""), tenant) as stream:
            await stream.check_limits()
        for _ in range(5):
            await asyncio.sleep(0)
        running.cancel()
        return await arbiter(Call("another core", [], [Amount(tenant, 1, 0)]))

    assert asyncio.run(story()) == [None]
