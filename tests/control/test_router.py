"""Requests follow their prefixes, but never so far as to swamp a ring."""

from collections import Counter

from msgspec.structs import replace

from relay.backend.interface import Sampling
from relay.placement.router import Candidate, Router, prefixes_of
from relay.ring.messages import Cost, Job, Load, RingStatus

LOAD = Load(Cost(0.005, 0.00004), 0, 0, 0, 0, 0, 0, 0, 0)


def ring(number: int, sequences: int = 0, waiting_rows: int = 0, reserved_pages: int = 0) -> Candidate:
    status = RingStatus(number, 1, sequences, 0, waiting_rows, reserved_pages, 1000, loads=(LOAD,))
    return Candidate(status, 0, 0.01)


def job(tenant: str, length: int = 600) -> Job:
    return Job(tenant, tuple(range(length)), 10, Sampling(0))


def test_gateways_agree_on_a_prefix_and_tenants_spread():
    rings = [ring(number) for number in range(8)]
    homes = [Router().choose(job(str(tenant)), rings) for tenant in range(100)]
    assert homes == [Router().choose(job(str(tenant), 900), rings[::-1]) for tenant in range(100)]
    assert set(homes) == set(range(8))


def test_a_tenant_with_a_quarter_of_the_traffic_does_not_swamp_a_ring():
    router, loads = Router(), Counter()
    for request in range(2400):
        tenant = "hot" if request % 4 == 0 else str(request % 37)
        loads[router.choose(job(tenant), [ring(number, loads[number]) for number in range(8)])] += 1
    assert max(loads.values()) <= 1.12 * 300


def test_a_conversation_returns_to_where_it_spilled():
    router, idle = Router(), [ring(0), ring(1)]
    home = Router().choose(job("a"), idle)
    assert router.choose(job("a"), [ring(home, 100), ring(1 - home)]) == 1 - home
    assert router.choose(job("a", 900), idle) == 1 - home


def test_a_ring_that_holds_the_prefix_is_passed_over_when_full_or_queueing():
    home = Router().choose(job("a"), [ring(0), ring(1)])
    for busy in (ring(home, reserved_pages=990), ring(home, waiting_rows=100_000)):
        assert Router().choose(job("a"), [busy, ring(1 - home)]) == 1 - home


def test_a_popular_prefix_is_spread_over_every_ring_but_a_conversation_stays():
    router, loads, turns = Router(), Counter(), set()
    for request in range(200):
        rings = [ring(number, 300 + loads[number]) for number in range(20)]
        loads[router.choose(job("agent"), rings)] += 1
        if request % 10 == 0:
            turns.add(router.choose(job("chat", 600 + 30 * request), [ring(number) for number in range(20)]))
    assert max(loads.values()) <= 11
    assert len(turns) == 1


def test_long_contexts_count_towards_a_rings_load():
    home = Router().choose(job("a"), [ring(0), ring(1)])
    full, empty = (RingStatus(n, 1, 100, capacity_pages=75_000) for n in (home, 1 - home))
    rings = [Candidate(replace(full, reserved_pages=40_000), 0, 0), Candidate(empty, 0, 0)]
    assert Router().choose(job("a"), rings) == 1 - home


def test_a_popular_prefix_is_still_spread_when_the_rings_say_that_they_have_it():
    router, loads = Router(), Counter()
    for request in range(200):
        asked = replace(job("agent"), prompt=(*range(600), *[request] * 600))
        router.learn(prefixes_of(asked), {number: 592 * (loads[number] > 0) for number in range(20)})
        loads[router.choose(asked, [ring(number, 300 + loads[number]) for number in range(20)])] += 1
    assert max(loads.values()) <= 11
