"""With no spares, a ring serves on the machines that are left, and grows back when the others return."""

from functools import partial

import pytest
from msgspec.structs import replace

from relay.agent.admin.draining import drainable
from relay.control.planner.footprint import Footprint
from relay.control.planner.settings import Settings
from relay.gateway.errors import ApiError
from relay.placement.terms import Reason
from tests.simulator.load import busy_ring, cluster, job, longest_gap_s
from tools.simulator import Simulation
from tools.simulator.client import Stream
from tools.simulator.simulation import LAYER_BYTES, PAGE_BYTES


def without_spares(**settings) -> Simulation:
    return cluster(40e-6, spares=0, **settings)


def ring(sim: Simulation, number: int = 0) -> list[tuple[str, range]]:
    return [(spec.worker.name, spec.layers) for spec in sim.plans[number].stages]


def arrivals(sim: Simulation, for_s: int) -> list[Stream]:
    """Two requests a second, of which none is sent again."""
    return [sim.submit_job(job(sim.rng, "a", 10, 20), after_s=n / 2, retries=False) for n in range(2 * for_s)]


def assert_exact(sim: Simulation, streams: list[Stream]) -> None:
    sim.finish()
    assert [each.tokens for each in streams] == [sim.unsplit(each.job) for each in streams]
    assert not any(each.failures for each in streams)


@pytest.mark.parametrize(
    ("lost", "names_sites"), [([2], True), ([0], False), ([1, 3], True), ([1, 2, 3], True)]
)
def test_a_ring_shrinks_under_its_streams_and_grows_back_as_it_was(lost, names_sites):
    sim = without_spares(names_sites=names_sites)
    whole, names = ring(sim), [sim.stage(stage) for stage in lost]
    streams = [sim.submit_job(job(sim.rng, "a", 10, 60), retries=False) for _ in range(3)]
    sim.run_for(2)

    for name in names:
        sim.crash(name, power_loss=True)
    assert_exact(sim, streams)
    assert [name for name, _ in ring(sim)] == [name for name, _ in whole if name not in names]
    assert longest_gap_s(streams) < (
        20 if len(lost) < 3 else 40
    )  # Losing most looks like an outage at first.

    generations, streams = set(), arrivals(sim, 20)
    for name in names:
        sim.restart(name)
    sim.run_until(lambda: generations.add(sim.plans[0].generation) or ring(sim) == whole, limit_s=15)
    assert_exact(sim, streams)
    assert len(generations) == 2 and longest_gap_s(streams) < 2


@pytest.mark.parametrize(
    ("power_loss", "row_s", "least_s", "most_s"),
    [(False, 1600e-6, 0, 1.5), (True, 1200e-6, 3.8, 5), (True, 560e-6, 10, 12)],
)
def test_a_ring_waits_for_its_machine_only_as_long_as_its_streams_can_afford(
    power_loss, row_s, least_s, most_s
):
    sim, streams = busy_ring(10, row_s)

    sim.crash(sim.stage(1), power_loss=power_loss)
    lost_s = sim.clock.now_s
    sim.run_until(lambda: len(ring(sim)) == 3)

    assert least_s < sim.clock.now_s - lost_s < most_s
    assert_exact(sim, streams)
    assert longest_gap_s(streams) < 20


def test_a_busy_ring_sits_out_a_pause_of_3_s():
    sim, streams = busy_ring(10, 1600e-6)
    generation = sim.plans[0].generation

    (process := sim.node(sim.stage(1)).process).pause()
    sim.clock.after(3, process.resume)

    assert_exact(sim, streams)
    assert sim.plans[0].generation == generation and longest_gap_s(streams) < 5


def shrunken(**settings) -> tuple[Simulation, str]:
    sim = without_spares(**settings)
    sim.crash(name := sim.stage(2), power_loss=True)
    sim.run_until(lambda: len(ring(sim)) == 3 and sim.is_whole, limit_s=20)
    return sim, name


def test_requests_wait_for_a_new_split_that_is_slow_to_load():
    sim, name = shrunken()
    streams = arrivals(sim, 30)
    sim.restart(name)
    sim.run_until(lambda: sim.plans[0].next and sim.etcd.view.members[name].next_layers)
    sim.run_until(lambda: len(ring(sim)) == 4)

    for each, _ in ring(sim)[:2]:
        sim.workers[each].engine.stall(7)

    assert_exact(sim, streams)
    assert longest_gap_s(streams) > 6


def test_a_short_ring_that_is_slow_to_load_is_given_up_once_its_machine_is_back():
    sim = without_spares()
    whole, slow = ring(sim), sim.workers[sim.stage(1)]
    streams = [sim.submit_job(job(sim.rng, "a", 10, 60), retries=False) for _ in range(3)]
    sim.run_for(2)
    sim.crash(name := sim.stage(2), power_loss=True)
    sim.run_for(5)
    slow.engine.stall(25)
    sim.run_until(lambda: len(ring(sim)) == 3, limit_s=10)

    sim.restart(name)

    sim.run_until(lambda: ring(sim) == whole, limit_s=6)
    assert_exact(sim, streams)


def test_a_ring_does_not_grow_before_its_stages_have_fetched_their_layers():
    class SlowLink:
        has_fetched = False

        def keep(self, needed, likely, now_s):
            return self.has_fetched or not needed

    sim, name = shrunken()
    link = sim.workers[sim.stage(1)].prefetcher = SlowLink()
    sim.restart(name)
    sim.run_for(60)
    assert len(ring(sim)) == 3 and sim.is_whole

    link.has_fetched = True
    sim.run_until(lambda: len(ring(sim)) == 4, limit_s=2)


@pytest.mark.parametrize(("down_s", "up_s"), [(5, 5), (15, 15)])
def test_a_machine_that_comes_and_goes_is_left_out(down_s, up_s):
    sim = without_spares()
    name, period_s = sim.stage(2), down_s + up_s
    for start_s in range(0, 150, period_s):
        sim.clock.after(start_s, partial(sim.crash, name, power_loss=True))
        sim.clock.after(start_s + down_s, partial(sim.restart, name))
    sim.run_for(80)
    generation = sim.plans[0].generation
    sim.run_for(70)

    assert len(ring(sim)) == 3 and sim.plans[0].generation == generation
    sim.run_until(lambda: len(ring(sim)) == 4, limit_s=45)


def test_a_drained_machine_with_no_spare_gives_its_layers_to_the_others():
    sim = without_spares()
    name, streams = sim.stage(1), arrivals(sim, 10)
    sim.run_for(2)

    sim.ask_to_drain(name)
    sim.run_until(lambda: name not in dict(ring(sim)), limit_s=3)

    assert_exact(sim, streams)
    assert len(ring(sim)) == 3 and longest_gap_s(streams) < 2


def test_a_drain_is_refused_unless_the_others_can_hold_the_model():
    sim = without_spares()
    name, view = sim.stage(1), sim.etcd.view
    view = replace(view, members={x: replace(each, memory_bytes=25) for x, each in view.members.items()})
    needs = partial(Settings, layers=8, fingerprint="", least_pages=1)

    assert drainable(view, name, needs(footprint=Footprint((8,) * 8))).peer.name == name
    with pytest.raises(ApiError, match="nor can its ring do without it"):
        drainable(view, name, needs(footprint=Footprint((10,) * 8)))


def test_a_small_machine_joins_only_once_no_stream_could_outgrow_it():
    sim, _ = shrunken(pages_of=lambda name: 12 if name == "small" else 2**20)
    stream = sim.submit_job(job(sim.rng, "a", 10, 300), retries=False)

    sim.start_worker("small", "perth")

    assert_exact(sim, [stream])
    assert stream.arrivals_s[-1] - stream.sent_s > 20
    sim.run_until(lambda: len(ring(sim)) == 4, limit_s=5)


def test_twins_that_lose_most_of_their_machines_become_one_short_ring_and_then_twins_again():
    sim = without_spares(standby=True)
    lost = [sim.stage(stage, ring) for ring, stages in enumerate([(2, 3), (1, 2, 3)]) for stage in stages]
    for name in lost:
        sim.crash(name, power_loss=True)
    sim.run_until(lambda: len(sim.plans) == 1 and len(ring(sim)) == 3, limit_s=45)

    streams = arrivals(sim, 5)
    for name in lost:
        sim.restart(name)

    sim.run_until(lambda: sim.is_whole, limit_s=45)
    assert sim.plans[0].twin == 1 and len(ring(sim, 0)) == len(ring(sim, 1)) == 4
    sim.finish()
    assert all(each.tokens == sim.unsplit(each.job)[: len(each.tokens)] for each in streams)


def with_little_to_spare(**settings) -> Simulation:
    """A ring of three has a KV cache of 14 pages."""
    pages = LAYER_BYTES // PAGE_BYTES + 14
    return without_spares(holds_any_layers=False, pages_of=lambda _: pages, **settings)


def test_a_short_ring_tells_its_fronts_what_it_will_hold_once_it_is_whole():
    sim = with_little_to_spare()
    gateway = sim.gateways["gateway-0"]
    (whole_slots,) = gateway.standing.cache_slots

    sim.crash(name := sim.stage(2), power_loss=True)
    sim.run_until(lambda: len(ring(sim)) == 3 and sim.is_whole, limit_s=20)
    assert max(gateway.standing.cache_slots) < gateway.standing.regrown_slots == whole_slots

    sim.restart(name)
    sim.run_until(lambda: not gateway.standing.regrown_slots, limit_s=20)


def test_it_still_waits_for_a_lost_machine_after_another_has_been_removed():
    sim = without_spares()
    gateway, removed, lost = sim.gateways["gateway-0"], sim.stage(2), sim.stage(3)
    sim.crash(removed, power_loss=True)
    sim.run_for(1)
    gateway._host.learn_removed([removed])
    sim.run_until(lambda: len(ring(sim)) == 3 and sim.is_whole, limit_s=20)
    assert not gateway.standing.regrown_slots
    (slots,) = gateway.standing.cache_slots

    sim.crash(lost, power_loss=True)
    sim.run_until(lambda: len(ring(sim)) == 2 and sim.is_whole, limit_s=20)

    assert gateway.standing.regrown_slots >= slots


@pytest.mark.parametrize("away_s", [15, 55])
@pytest.mark.parametrize("fault", ["crash", "pause"])
def test_a_stream_that_a_shrunken_ring_cannot_hold_waits_for_its_machine_as_long_as_any(fault, away_s):
    sim = with_little_to_spare()
    stream, name = sim.submit_job(job(sim.rng, "a", 250, 20), retries=False), sim.stage(2)
    sim.run_until(lambda: stream.tokens)

    if fault == "crash":
        sim.crash(name, power_loss=True)
        sim.clock.after(away_s, partial(sim.restart, name))
    else:
        sim.node(name).process.pause()
        sim.clock.after(away_s, sim.node(name).process.resume)
    sim.run_until(lambda: len(ring(sim)) == 3, limit_s=15)

    assert_exact(sim, [stream])


def test_it_gets_an_error_if_the_machine_stays_away():
    sim = with_little_to_spare(stall_s=30)
    stream = sim.submit_job(job(sim.rng, "a", 250, 20), retries=False)
    sim.run_until(lambda: stream.tokens)

    sim.crash(sim.stage(2), power_loss=True)
    sim.finish(limit_s=32)

    assert [reason for _, reason in stream.failures] == [Reason.CACHE_TOO_SMALL]


@pytest.mark.parametrize("off_s", [1, 100])
def test_a_ring_that_has_wholly_restarted_waits_longer_for_its_last_machine_but_not_for_ever(off_s):
    sim = without_spares()
    whole = ring(sim)
    for name, _ in whole:
        sim.crash(name, power_loss=True)
    sim.run_for(off_s)

    for name, _ in whole[:3]:
        sim.restart(name)
    sim.run_for(45)
    assert ring(sim) == whole

    sim.run_until(lambda: len(ring(sim)) == 3 and sim.is_whole, limit_s=10)
