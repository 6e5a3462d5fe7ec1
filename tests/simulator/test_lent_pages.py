"""Chats run in the pages that a slow prefill has yet to reach, and that prefill still ends."""

import pytest

from tests.simulator.chats import longest_wait_s, submit
from tests.simulator.load import cluster
from tests.simulator.stories import assert_exact_and_freed
from tools.random_model import LayerKinds
from tools.simulator import Simulation
from tools.simulator.client import Stream
from tools.simulator.models import tiny_checkpoint

pytestmark = pytest.mark.long

PREFILL_S = 60  # About, for a prompt that fills the cache.


def slow_ring(kinds: LayerKinds = "attention") -> Simulation:
    """A small stream is in the way of the next large prompt, which must therefore claim its pages."""
    model = tiny_checkpoint(4096, kinds)
    sim = cluster(0.01, stages=2, capacity_pages=160, checkpoint=model, disk_bytes=0, poison=False)
    submit(sim, "writer", 10, 150)
    return sim


def chats(sim: Simulation, until_s: int) -> list[Stream]:
    return [submit(sim, f"user {at_s}", 40, 15, after_s=at_s) for at_s in range(15, until_s, 8)]


@pytest.mark.parametrize("kinds", ["attention", "hybrid"])
@pytest.mark.parametrize(("prompt_tokens", "max_tokens"), [(2520, 20), (2300, 250)])
def test_no_chat_waits_long_behind_a_prompt_that_fills_a_slow_rings_cache(kinds, prompt_tokens, max_tokens):
    sim = slow_ring(kinds)
    large = submit(sim, "agent", prompt_tokens, max_tokens, after_s=2.5)
    small = chats(sim, until_s=2 * PREFILL_S)

    assert_exact_and_freed(sim)

    assert longest_wait_s(small) <= 15
    assert longest_wait_s([large]) < 1.5 * PREFILL_S


@pytest.mark.parametrize("stage", [0, 1])
def test_a_stage_that_is_lost_while_pages_are_lent_costs_no_token(stage):
    sim = slow_ring()
    large = submit(sim, "agent", 2520, 20, after_s=2.5)
    borrower = chats(sim, until_s=PREFILL_S)[2]
    sim.run_until(lambda: borrower.tokens)
    assert not large.tokens

    sim.crash(sim.stage(stage))

    assert_exact_and_freed(sim)


def test_a_borrower_that_goes_on_and_on_gives_its_pages_back():
    sim = slow_ring()
    large = submit(sim, "agent", 2520, 20, after_s=2.5)
    borrower = submit(sim, "user", 40, 400, after_s=15)

    assert_exact_and_freed(sim)

    assert borrower.arrivals_s[0] < large.arrivals_s[0] < borrower.arrivals_s[-1]


def test_two_large_requests_do_not_prefill_again_for_each_short_turn():
    sim = slow_ring()
    large = [submit(sim, tenant, 2300, 250, after_s=2.5) for tenant in ("one", "other")]

    assert_exact_and_freed(sim)

    assert max(each.arrivals_s[-1] for each in large) < 3.5 * PREFILL_S
