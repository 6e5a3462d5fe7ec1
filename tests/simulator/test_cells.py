"""Conversations keep to their cells, and a full or lost cell's streams go on exactly in the others."""

import asyncio
from collections import Counter
from collections.abc import Callable
from functools import partial
from itertools import pairwise
from statistics import median

import pytest
from msgspec.structs import replace

from relay.front.coordinators import Cells
from relay.gateway.protocol.messages import Ask
from relay.gateway.protocol.timing import FrontTiming
from tests.simulator.cells import STRUCK, cluster, home_of, job_of, speed, strike
from tools.simulator import Simulation
from tools.simulator.faults import flood_through
from tools.simulator.nodes import cell_of
from tools.simulator.random_run import FIRST_SEED_WITH_CELLS, play_seed

pytestmark = pytest.mark.long


def assert_unharmed(sim: Simulation, longest_gap_s: float) -> None:
    assert [stream.failures for stream in sim.streams if stream.failures] == []
    assert all(stream.tokens == sim.unsplit(stream.job) for stream in sim.streams)
    gaps_s = (b - a for stream in sim.streams for a, b in pairwise([stream.sent_s, *stream.arrivals_s]))
    assert max(gaps_s) <= longest_gap_s


LOSSES: dict[str, Callable[..., None]] = {
    "killed": lambda sim, cell=STRUCK: strike(sim, sim.names, cell, power_loss=False),
    "powered off": lambda sim, cell=STRUCK: strike(sim, sim.names, cell, power_loss=True),
    "its workers": lambda sim, cell=STRUCK: strike(sim, sim.workers, cell, power_loss=True),
    "its gateways": lambda sim, cell=STRUCK: strike(sim, sim.gateways, cell, power_loss=True),
}


@pytest.mark.parametrize("loss", LOSSES)
def test_no_request_fails_before_during_or_after_the_loss_of_a_cell(loss):
    sim = cluster()
    for number in range(80):
        sim.submit_job(job_of(number), number / 10, retries=False)
    sim.run_for(3)

    LOSSES[loss](sim)
    sim.finish()

    assert_unharmed(sim, 3)
    assert sum(front.carried for front in sim.fronts.values()) >= 3


def test_the_other_cells_keep_nine_tenths_of_their_speed():
    sim = cluster(cells=8, gateway_count=1)
    streams = [sim.submit_job(job_of(number, 200, 200), retries=False) for number in range(160)]
    sim.run_for(5)

    lost_s = sim.clock.now_s
    LOSSES["killed"](sim)
    sim.finish()

    others = [stream for stream in streams if home_of(sim, stream.job) != STRUCK]
    assert median(speed(each, lost_s, 2) / speed(each, lost_s - 2, 2) for each in others) >= 0.9
    assert_unharmed(sim, 3)


def test_requests_pass_a_cell_that_others_have_filled():
    sim = cluster(capacity_pages=80)
    flood = flood_through(sim, f"{STRUCK}.gateway-1", 200)
    for number in range(40):
        sim.submit_job(job_of(number, max_tokens=10), number / 4, retries=False)

    sim.finish()

    assert_unharmed(sim, 3)
    assert sum(not stream.tokens for stream in flood) > 100


def test_an_answer_that_outgrows_a_small_cell_goes_on_in_a_larger():
    sim = cluster(pages_of=lambda name: 12 if cell_of(name) == STRUCK else 2**20)
    job = next(job for number in range(99) if home_of(sim, job := job_of(number, 150, 80)) == STRUCK)
    sim.submit_job(job, retries=False)

    sim.finish()

    assert_unharmed(sim, 3)
    assert sum(front.carried for front in sim.fronts.values()) == 1


def test_every_turn_of_a_conversation_runs_in_one_cell_through_any_front_even_an_idle_one():
    def committed() -> Counter[str]:
        heard = {cell_of(name): each.placer.statuses.values() for name, each in sim.gateways.items()}
        return Counter({cell: sum(each.tally.committed for each in own) for cell, own in heard.items()})

    sim, homes = cluster(), set()
    for number in range(6):
        job, before = replace(job_of(number, 40, 5), opening=40), committed()
        for pause_s in (1, 1, FrontTiming().idle_s + 1, 1):
            stream = sim.submit_job(job, retries=False)
            sim.finish()
            sim.run_for(pause_s)
            job = replace(job, prompt=(*job.prompt, *stream.tokens, 7))
        (home,) = committed() - before
        homes.add(home)

    assert len(homes) > 1
    assert_unharmed(sim, 1)


def test_an_idle_front_has_as_many_links_to_15_cells_as_to_one():
    def idle_links(cells: int) -> int:
        sim = cluster(cells=cells, stages=1, front_count=1)
        sim.submit_job(job_of(0))
        sim.finish()
        sim.run_for(FrontTiming().idle_s + 1)
        return len(sim.network.ends_of(sim.fronts["front-0"].process))

    assert idle_links(15) == idle_links(1) == 2


def test_a_lost_gateways_streams_are_shared_by_the_rest():
    sim = cluster(cells=1, gateway_count=4, front_count=1)
    sim.run_until(lambda: len(sim.fronts["front-0"].front.table.cells[""].usable) == 4, "the front's links")
    streams = [sim.submit_job(job_of(number, max_tokens=60), retries=False) for number in range(30)]
    sim.run_until(lambda: all(stream.tokens for stream in streams))

    sim.crash("gateway-0")
    sim.finish()

    assert [each.placer.admissions["start"] for each in sim.gateways.values()] == [30, 10, 10, 10]
    assert_unharmed(sim, 3)


@pytest.mark.parametrize(
    "fault", [Simulation.drain, Simulation.crash, partial(Simulation.crash, power_loss=True)]
)
def test_streams_that_lose_only_their_gateway_stay_in_their_cell(fault):
    sim = cluster(front_count=1)
    for number, job in enumerate(each for each in map(job_of, range(120)) if home_of(sim, each) == STRUCK):
        sim.submit_job(job, number, retries=False)
    sim.run_for(5.8)

    fault(sim, f"{STRUCK}.gateway-0")
    sim.finish()

    assert {cell_of(name) for name, each in sim.gateways.items() if each.placer.admissions.total()} == {
        STRUCK
    }
    assert_unharmed(sim, 3)


@pytest.mark.parametrize("loss", LOSSES)
def test_an_idle_front_stays_healthy_as_the_one_cell_that_it_has_links_to_is_lost(loss):
    async def probe() -> None:
        while True:
            await Cells(front, front.spec).ask(Ask(0, (), "/health"))
            answered_s.append(sim.clock.now_s)
            await asyncio.sleep(0.02)

    sim, answered_s = cluster(front_count=1), []
    sim.run_for(FrontTiming().idle_s + 1)
    probing = (front := sim.fronts["front-0"]).process.loop.create_task(probe())
    assert [cell.order.id for cell in front.front.table.linked] == [""]

    LOSSES[loss](sim, "")
    sim.run_for(20)

    assert not probing.done() and max(b - a for a, b in pairwise([*answered_s, sim.clock.now_s])) < 3


@pytest.mark.parametrize("seed", range(FIRST_SEED_WITH_CELLS + 1, FIRST_SEED_WITH_CELLS + 9, 2))
def test_random_faults_among_cells(seed):
    play_seed(seed, "attention", lambda _: None)
