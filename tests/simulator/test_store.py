"""Stored pages spare a restart or a replacement its work, and no state of a disk can change a token."""

from functools import partial
from itertools import pairwise
from random import Random

import pytest
from msgspec.structs import replace

from relay.backend.interface import PAGE_SLOTS
from relay.store.files import EXPIRY_S
from relay.store.loads import PATIENCE_S
from relay.store.page_store import OFFERED_FOR_S
from relay.testbed.profile import Profile
from tests.simulator.stored_pages import (
    KINDS,
    ROW_S,
    TEXTS,
    cluster,
    restart,
    rows_after_a_power_cut,
    rows_computed,
)
from tests.simulator.stories import assert_exact_and_freed, assert_unnoticed
from tools.simulator import Simulation
from tools.simulator.client import Stream
from tools.simulator.models import tiny_checkpoint

pytestmark = pytest.mark.long

PROMPT = tuple(Random(0).choices(range(1, 60), k=400))
COLD_S = len(PROMPT) * ROW_S  # For one stage.


def after_a_turn(kinds: str = "attention", **settings) -> Simulation:
    sim = cluster(kinds, **settings)
    sim.submit(PROMPT, 5)
    sim.finish()
    sim.run_for(10)
    return sim


def next_turn(sim: Simulation, tenant: str = "tenant") -> Stream:
    stream = sim.submit_job(replace(sim.streams[0].job, prompt=(*PROMPT, 7, 7), tenant=tenant))
    assert_exact_and_freed(sim)
    return stream


def wait_s(stream: Stream) -> float:
    return stream.arrivals_s[0] - stream.sent_s


@pytest.mark.parametrize("kinds", KINDS)
def test_a_restarted_cluster_finds_its_pages(kinds):
    sim = after_a_turn(kinds)
    restart(sim)
    next_turn(sim)
    assert max(rows_computed(sim)) < 2 * PAGE_SLOTS
    assert not any(status.tally.rebuilds for status in sim.statuses)


@pytest.mark.parametrize("kinds", KINDS)
@pytest.mark.parametrize("stages", [(0, 1, 2, 3), (0,), (2,)])
def test_pages_are_found_while_a_full_disk_is_still_being_listed(stages, kinds):
    sim = after_a_turn(kinds)
    for stage in stages:
        sim.disks[sim.stage(stage)].listing_s = 100
    restart(sim)
    sim.submit((*PROMPT[:300], *PROMPT[:100]), 2)  # Its last pages are looked for in vain.
    assert_exact_and_freed(sim)
    before = rows_computed(sim)

    next_turn(sim)

    assert max(before) < 200 and max(rows_computed(sim)) < max(before) + 2 * PAGE_SLOTS


def test_a_quick_stage_loads_for_as_long_as_the_dearest_would_compute():
    sim = after_a_turn(stages=3)
    assert {len(spec.layers) for spec in sim.plans[0].stages} == {1, 2}
    restart(sim)

    assert {worker.runner.store.loads.row_s for worker in map(sim.workers.get, map(sim.stage, range(3)))} == {
        2 * ROW_S
    }


@pytest.mark.parametrize("kinds", KINDS)
def test_pages_outlast_a_power_cut_of_every_machine(kinds):
    sim = after_a_turn(kinds)
    restart(sim, power_loss=True)
    next_turn(sim)
    assert max(rows_computed(sim)) < 2 * PAGE_SLOTS


@pytest.mark.parametrize("kinds", KINDS)
@pytest.mark.parametrize("stage", [0, 2])
def test_a_spare_that_came_after_a_turn_has_its_pages_for_the_next(stage, kinds):
    sim = after_a_turn(kinds)
    sim.start_worker("late-9", sim.plans[0].stages[stage].worker.site)
    sim.run_for(15)
    sim.crash(sim.stage(stage), power_loss=True)
    sim.run_until(lambda: sim.stage(stage) == "late-9" and sim.is_whole)
    sim.run_for(5)
    next_turn(sim)
    assert max(rows_computed(sim)) < 2 * PAGE_SLOTS


@pytest.mark.parametrize("kinds", ["attention", "hybrid"])
@pytest.mark.parametrize("stage", [0, 2])
@pytest.mark.parametrize("site", ["its own", "another"])
def test_a_ring_that_a_failover_has_moved_comes_back_warm(site, stage, kinds):
    """The lost machine is back too, so the planner has the choice."""
    sim = after_a_turn(kinds)
    sim.start_worker("late-9", sim.plans[0].stages[stage if site == "its own" else 1].worker.site)
    sim.run_for(15)
    sim.crash(lost := sim.stage(stage), power_loss=True)
    sim.run_until(lambda: sim.stage(stage) == "late-9" and sim.is_whole)
    sim.submit(later := (9, *PROMPT), 5)
    sim.finish()
    sim.restart(lost)
    sim.run_for(60)

    restart(sim, power_loss=True)

    sim.submit((*later, 7), 1)
    next_turn(sim)
    assert max(rows_computed(sim)) < 3 * PAGE_SLOTS


def test_a_restarted_cluster_finds_pages_that_are_older_than_its_spare():
    sim = after_a_turn()
    sim.run_for(OFFERED_FOR_S)
    sim.start_worker("late-9", sim.plans[0].stages[1].worker.site)
    sim.run_for(15)

    restart(sim)

    next_turn(sim)
    assert max(rows_computed(sim)) < 2 * PAGE_SLOTS


@pytest.mark.parametrize(
    "back_s",  # Of each stage's machine, and then of the third one's spare, which the gateway follows.
    [(0, 30, None, 33, 0), (0, 30, 0, 33, 0), (0, 33, 0, 30, 0), (9, 6, 3, 0, 0), (8, 12, 8, 14, 8)],
)
def test_machines_that_come_back_one_by_one_get_their_own_layers(back_s):
    sim = cluster()
    sim.start_worker("perth-9", "perth")
    sim.submit(PROMPT, 5)
    sim.finish()
    sim.run_for(10)
    names, generation = [*map(sim.stage, range(4)), "perth-9"], sim.plans[0].generation
    for name, after_s in zip(["gateway-0", *names], (back_s[-1] and back_s[-1] + 1, *back_s), strict=True):
        sim.crash(name)
        if after_s is not None:
            sim.clock.after(after_s, partial(sim.restart, name))

    sim.run_until(lambda: sim.plans[0].generation > generation and sim.gateways["gateway-0"].placer.ready)
    next_turn(sim)
    assert max(rows_computed(sim)) < 2 * PAGE_SLOTS


@pytest.mark.parametrize("kinds", ["attention", "hybrid"])
def test_the_pages_of_one_split_are_not_read_under_another_and_outlast_it(kinds):
    sim = after_a_turn(kinds)
    sim.crash(name := sim.stage(2), power_loss=True)
    sim.run_until(lambda: len(sim.plans[0].stages) == 3 and sim.is_whole)
    next_turn(sim)
    assert max(rows_computed(sim)) > len(PROMPT)

    sim.restart(name)
    sim.run_until(lambda: len(sim.plans[0].stages) == 4 and sim.is_whole)

    next_turn(sim)
    assert max(rows_computed(sim)) < 2 * PAGE_SLOTS


@pytest.mark.parametrize("off_s", [0.1, 17])  # The dead machines' leases still stand, or have lapsed.
@pytest.mark.parametrize("second_gateway_s", [2.5, 5.4])
@pytest.mark.parametrize(
    ("back_s", "moved"),  # Of each stage's machine, after the first gateway.
    [((0, 20.2, 7.5, 5.7), [1]), ((0, 9, 7.5, 5.7), []), ((0, 5, 4, 1.5), [])],
)
def test_a_planner_that_has_just_started_waits_for_late_machines(back_s, moved, second_gateway_s, off_s):
    sim = cluster(gateway_count=2)
    for site in ("sydney", "perth"):
        sim.start_worker(f"{site}-9", site)
    sim.submit(PROMPT, 5)
    sim.finish()
    sim.run_for(10)
    before = sim.plans[0]
    returns_s = {"gateway-0": 0, "gateway-1": second_gateway_s, "sydney-9": 1, "perth-9": 0.8}
    for name, after_s in (returns_s | dict(zip(map(sim.stage, range(4)), back_s, strict=True))).items():
        sim.crash(name, power_loss=True)
        sim.clock.after(off_s + after_s, partial(sim.restart, name))

    sim.run_for(off_s + min(max(back_s), 5.7 + 5) + 3)

    assert sim.is_whole
    keepers = [(spec.worker.name, spec.spare and spec.spare.name) for spec in before.stages]
    assert [stage for stage in range(4) if sim.stage(stage) not in keepers[stage]] == moved
    next_turn(sim)
    assert [stage for stage, rows in enumerate(rows_computed(sim)) if rows >= 2 * PAGE_SLOTS] == moved


@pytest.mark.parametrize("kinds", KINDS)
def test_pages_that_have_left_memory_come_back_from_the_disk(kinds):
    sim = after_a_turn(kinds, capacity_pages=40)
    for first in range(3):
        sim.submit((first, *PROMPT), 5)
    sim.finish()
    before = rows_computed(sim)
    next_turn(sim)
    assert all(now - then < 2 * PAGE_SLOTS for now, then in zip(rows_computed(sim), before, strict=True))


@pytest.mark.parametrize("stage", range(4))
@pytest.mark.parametrize("kinds", KINDS)
@pytest.mark.parametrize("spares", [0, 1])
def test_a_lost_stage_is_not_computed_again(spares, kinds, stage):
    """With a spare its machine loses power. With none its worker restarts."""
    sim = cluster(kinds, spares=spares)
    streams = [sim.submit((first, *PROMPT), 100) for first in range(3)]
    sim.run_until(lambda: all(len(stream.tokens) > 20 for stream in streams))
    lost_s = sim.clock.now_s

    sim.crash(name := sim.stage(stage), power_loss=bool(spares))
    if not spares:
        sim.restart(name)

    assert_exact_and_freed(sim)
    assert all(not each.failures and each.arrivals_s[-1] > lost_s for each in streams)
    assert max(rows_computed(sim)) < len(PROMPT)  # Of three prompts, and with what they still had to write.


def test_a_restarted_stage_loads_the_next_streams_pages_while_the_last_one_resumes():
    sim, text = cluster(checkpoint=tiny_checkpoint(context=4096)), PROMPT * 5
    streams = [sim.submit((first, *text), 1000) for first in range(3)]
    sim.run_until(lambda: all(stream.tokens for stream in streams))
    sim.run_for(5)

    sim.crash(name := sim.stage(2))
    sim.restart(name)
    sim.disks[name].request_s = 1

    sim.run_until(
        lambda: any(len(load.loading) == 3 for each in sim.statuses for load in each.loads), limit_s=30
    )


@pytest.mark.parametrize("ring", [0, 1])
def test_twins_that_began_as_stage_and_spare_copy_both_ways(ring):
    sim = cluster(standby=True)
    sim.run_for(15)
    streams = [sim.submit((first, *PROMPT), 100) for first in range(4)]
    sim.run_until(lambda: all(len(stream.tokens) > 20 for stream in streams))
    assert sim.gateways["gateway-0"].placer.monitor.rings[ring].placements
    lost_s = sim.clock.now_s

    sim.crash(sim.stage(2, ring))

    sim.finish()
    assert all(stream.tokens == sim.unsplit(stream.job) for stream in streams)
    gaps_s = [b - a for stream in streams for a, b in pairwise(stream.arrivals_s) if b > lost_s]
    assert max(gaps_s) < COLD_S


def test_a_replacement_with_no_pages_costs_only_its_own_work():
    sim = cluster()
    streams = [sim.submit((first, *PROMPT), 100) for first in range(8)]
    sim.run_until(lambda: all(len(stream.tokens) > 5 for stream in streams))
    others, rows = (
        [sim.stage(stage) for stage in (0, 1, 3)],
        sum(len(PROMPT) + len(s.tokens) for s in streams),
    )

    sim.crash(name := sim.stage(2))
    sim.disks[name].files.clear()
    sim.restart(name)

    assert_unnoticed(sim, longest_gap_s=1.3 * rows * ROW_S)
    assert [sim.stage(stage) for stage in (0, 1, 3)] == others and len(sim.statuses) == 2


@pytest.mark.parametrize("kinds", KINDS)
@pytest.mark.parametrize("share", [0.05, 1])
def test_a_damaged_file_is_a_miss_and_is_mended(share, kinds):
    sim = after_a_turn(kinds)
    for disk in sim.disks.values():
        disk.damage(sim.rng, share, EXPIRY_S)
    restart(sim)
    next_turn(sim)
    assert max(rows_computed(sim)) > 2 * PAGE_SLOTS

    restart(sim)
    next_turn(sim)
    assert max(rows_computed(sim)) < 2 * PAGE_SLOTS


def test_another_tenants_pages_and_other_layers_are_misses():
    sim = after_a_turn()
    first, second = (sim.disks[sim.stage(stage)] for stage in (1, 2))
    first.files, second.files = second.files, first.files
    restart(sim)
    next_turn(sim)
    assert [rows > len(PROMPT) for rows in rows_computed(sim)] == [False, True, True, False]

    restart(sim)
    next_turn(sim, tenant="another")
    assert min(rows_computed(sim)) > len(PROMPT)


@pytest.mark.parametrize("stage", [0, 2])
def test_a_hung_disk_is_given_up_on_once(stage):
    sim = after_a_turn()
    cold_s = wait_s(sim.streams[0])
    sim.submit((9, *PROMPT), 5)
    sim.finish()
    restart(sim)
    sim.disks[sim.stage(stage)].request_s = 1e6

    assert wait_s(next_turn(sim)) < cold_s + PATIENCE_S
    again = sim.submit((9, *PROMPT), 5)
    assert_exact_and_freed(sim)
    assert wait_s(again) < cold_s + PATIENCE_S / 4


@pytest.mark.parametrize("stage", [0, 2])
def test_a_steadily_slow_disk_is_waited_for_once_and_is_used_again_when_it_recovers(stage):
    sim, prompts = cluster(), [(first, *PROMPT[:200]) for first in range(4)]

    def first_token_s(prompt: tuple[int, ...]) -> float:
        stream = sim.submit(prompt, 2)
        assert_exact_and_freed(sim)
        sim.run_for(10)
        return wait_s(stream)

    cold_s = min(map(first_token_s, prompts))
    restart(sim)
    disk = sim.disks[sim.stage(stage)]
    quick_s, disk.request_s = disk.request_s, 3
    assert first_token_s(prompts[0]) < cold_s + PATIENCE_S + sim.statuses[-1].trip_s  # The keys go round.
    assert max(map(first_token_s, prompts[1:3])) < cold_s
    disk.request_s = quick_s
    assert first_token_s(prompts[3]) < cold_s / 4


def test_a_disk_that_is_slow_to_answer_but_beats_computing_is_used_again_after_a_hiccup():
    sim, prompts = cluster(), [(first, *PROMPT) for first in range(3)]
    for prompt in prompts:
        sim.submit(prompt, 2)
    sim.finish()
    sim.run_for(10)
    restart(sim)

    for prompt, request_s in zip(prompts, (3, 0.15, 0.15), strict=True):
        sim.disks[sim.stage(2)].request_s = request_s
        stream = sim.submit(prompt, 2)
        assert_exact_and_freed(sim)
        sim.run_for(10)

    assert wait_s(stream) < COLD_S / 4


@pytest.mark.parametrize("bound", ["limit", "disk"])
def test_a_store_with_too_little_room_keeps_the_newest_text(bound):
    one_text = max(disk.capacity_bytes - disk.room_bytes() for disk in after_a_turn().disks.values())
    sim = cluster(disk_bytes=int(2.5 * one_text) if bound == "limit" else 2**30)
    for disk in sim.disks.values():
        disk.capacity_bytes = int(2.5 * one_text) if bound == "disk" else 2**30
    for prompt in (PROMPT, *((first, *PROMPT) for first in range(4)), PROMPT):
        sim.submit(prompt, 5)
        sim.finish()
        assert all(disk.capacity_bytes - disk.room_bytes() <= 2.5 * one_text for disk in sim.disks.values())
    sim.run_for(1)
    restart(sim)
    next_turn(sim)
    assert max(rows_computed(sim)) < 2 * PAGE_SLOTS


@pytest.mark.parametrize("kinds", KINDS)
def test_a_text_that_is_in_use_stays_on_a_full_disk_with_its_windows_and_states(kinds):
    one_text = max(disk.capacity_bytes - disk.room_bytes() for disk in after_a_turn(kinds).disks.values())
    sim = after_a_turn(kinds, disk_bytes=int(2.5 * one_text))
    for first in range(4):
        for prompt in (first, *PROMPT), PROMPT:
            sim.submit(prompt, 5)
            sim.finish()
            sim.run_for(10)
    restart(sim)
    next_turn(sim)
    assert max(rows_computed(sim)) < 2 * PAGE_SLOTS


@pytest.mark.parametrize("kinds", ["hybrid", "windowed"])
def test_a_text_that_is_written_again_serves_a_turn_that_rewrites_its_end(kinds):
    sim = cluster(checkpoint=tiny_checkpoint(context=2048, kinds=kinds))
    start = tuple(Random(1).choices(range(1, 60), k=600))

    def turn(end: tuple[int, ...]) -> None:
        sim.submit((*start, *end), 1)
        sim.finish()
        sim.run_for(10)

    turn(PROMPT)
    # As when other texts have pushed it off the disk, but not out of memory.
    for worker in sim.workers.values():
        worker.runner.files.delete(list(sim.disks[worker.process.name].files))
    sim.run_for(1)
    turn(PROMPT)
    restart(sim)
    turn((8,))
    assert max(rows_computed(sim)) < 300


@pytest.mark.long
@pytest.mark.untimed
@pytest.mark.parametrize(("kinds", "share", "tokens"), [("hybrid", 0.95, 770), ("windowed", 0.5, 800)])
def test_a_full_store_keeps_every_conversation_and_lets_the_latest_be_rewritten(kinds, share, tokens):
    """It has room for their pages and last windows or states, but for only some of the earlier ones."""
    rows = rows_after_a_power_cut(kinds, share, tokens)

    assert rows.appended < 2 * PAGE_SLOTS * TEXTS and rows.rewritten < 300


def test_a_full_store_serves_a_hybrids_next_turns_as_well_as_an_ample_one():
    full, ample = (rows_after_a_power_cut("hybrid", share, 800) for share in (0.95, 10))

    assert full.appended == ample.appended and full.rewritten < 300


def test_a_disk_with_no_room_for_all_of_a_texts_windows_keeps_the_last():
    one_text = max(
        disk.capacity_bytes - disk.room_bytes() for disk in after_a_turn("windowed").disks.values()
    )
    sim = after_a_turn("windowed", disk_bytes=int(1.4 * one_text))
    for _ in range(2):
        sim.submit(PROMPT, 5)
        sim.finish()
        sim.run_for(10)
    restart(sim)
    next_turn(sim)
    first, second, _, last = rows_computed(sim)  # The third has no window, and no room for its pages.
    assert max(first, second, last) < 2 * PAGE_SLOTS


def test_pages_expire():
    sim = after_a_turn()
    for disk in sim.disks.values():
        disk.restore({name: (file, at_s - EXPIRY_S + 60) for name, (file, at_s) in disk.files.items()})
    restart(sim)
    assert all(sim.disks[name].files for name in sim.workers)
    sim.run_for(60)
    assert not any(disk.files for disk in sim.disks.values())


def test_a_new_spare_does_not_give_an_old_text_a_new_term():
    sim = after_a_turn()
    sim.run_for(OFFERED_FOR_S)
    sim.start_worker("late-9", sim.plans[0].stages[2].worker.site)
    sim.run_for(15)
    assert sim.plans[0].stages[2].spare and not sim.disks["late-9"].files


def test_a_stage_with_fewer_layers_keeps_the_texts_that_the_others_keep():
    profile = Profile(hops_ms=(20, 50, 60, 30), layer_step_ms=3, layer_row_us=250)
    sim = after_a_turn(profile=profile, stages=3)
    assert {len(spec.layers) for spec in sim.plans[0].stages} == {1, 2}
    assert all(sim.disks[sim.stage(stage)].files for stage in range(3))


def test_what_is_quicker_to_compute_is_not_stored_but_the_spare_has_it():
    sim = after_a_turn(profile=Profile(hops_ms=(20, 50, 60, 30), layer_step_ms=3, layer_row_us=20), spares=1)
    assert not any(disk.files for disk in sim.disks.values())

    sim.crash(lost := sim.stage(2))
    sim.run_until(lambda: sim.stage(2) != lost and sim.is_whole)

    next_turn(sim)
    assert max(rows_computed(sim)) < 2 * PAGE_SLOTS
