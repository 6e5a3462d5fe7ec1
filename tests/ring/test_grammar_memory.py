"""A worker keeps within its `--memory-gb`, whatever grammars it is sent."""

import resource
import sys

import pytest
from msgspec.structs import replace

from relay.backend.interface import PAGE_SLOTS
from relay.cluster.plan import Member, Peer, Plan
from relay.control.planner.footprint import GRAMMARS_IN_PROCESS_BYTES, LEAST_PAGES, Footprint, footprint_of
from relay.control.planner.settings import Settings
from relay.control.planner.sizing import affordable_pages, can_hold, lacks_grammars, spec_for, split
from relay.grammar.lark.grammars import GrammarError
from relay.grammar.lark.memory import HELPERS, MAX_HELPER_BYTES, helpers_within, least_grammar_bytes
from relay.grammar.lark.pool import GrammarPool, MustWait
from relay.placement.timing import Timing
from relay.ring.messages import Cost
from relay.system.processes import wait_until
from relay.worker.assignment import Assignments
from tests.ring.grammars import LIMIT_S, parents
from tests.support.toy import TOY

MB = 10**6
TOYS, LARGE = TOY.config.vocabulary, 262_144
FIRST, LAST = range(4), range(4, 8)


def footprint_with(vocabulary: int) -> Footprint:
    least_bytes = least_grammar_bytes(vocabulary)
    return footprint_of(TOY, 2)._replace(
        grammar_bytes=(least_bytes, least_bytes + HELPERS * MAX_HELPER_BYTES)
    )


def worker(memory_bytes: int, name: str = "a") -> Member:
    return Member(
        Peer(name, 1, name, name), "worker", 0, "", layer_cost=Cost(1, 1), memory_bytes=memory_bytes
    )


@pytest.mark.parametrize("vocabulary", [TOYS, LARGE])
@pytest.mark.parametrize("layers", [FIRST, LAST])
@pytest.mark.parametrize("spare_mb", [0, 10, 100, 500, 1000, 3000, 30_000])
def test_a_stage_sets_aside_all_that_its_grammars_may_take(spare_mb, layers, vocabulary):
    footprint = footprint_with(vocabulary)
    page_bytes = PAGE_SLOTS * footprint.slot_bytes(layers)
    me = worker(footprint.fixed_bytes(layers) + LEAST_PAGES * page_bytes + spare_mb * MB)
    settings = Settings(layers=8, stages=2, fingerprint="", footprint=footprint, capacity_pages=2**30)
    stages = tuple(spec_for(me if each == layers else worker(0, "b"), each) for each in (FIRST, LAST))
    assignments = Assignments(me, lambda _: footprint, Timing())
    assignments.learn(Plan(0, 1, 1, stages, affordable_pages(me, layers, settings)), 0)

    shard = assignments.shard_to_hold(None)

    seats, each_bytes = helpers_within(shard.grammar_bytes, vocabulary)
    own_bytes = footprint.fixed_bytes(layers) - GRAMMARS_IN_PROCESS_BYTES + shard.capacity_pages * page_bytes
    assert own_bytes + shard.grammar_bytes <= me.memory_bytes and seats * each_bytes < shard.grammar_bytes
    assert can_hold(me, layers, settings)
    assert bool(seats) == (vocabulary == TOYS or spare_mb >= 500)
    assert spare_mb < 30_000 or (seats, each_bytes) == (HELPERS, MAX_HELPER_BYTES)


def test_layers_are_split_so_that_the_ends_have_room_for_grammars():
    footprint = footprint_with(LARGE)._replace(layer_bytes=(500 * MB,) * 8)
    settings = Settings(layers=8, stages=3, fingerprint="", footprint=footprint)
    workers = [worker(2100 * MB, "a"), worker(4000 * MB, "b"), worker(2100 * MB, "c")]

    assert list(map(len, split(workers, settings))) == [2, 4, 2]
    assert split([replace(each, memory_bytes=2000 * MB) for each in workers], settings)


@pytest.mark.parametrize("layers", [FIRST, LAST, range(8)])
def test_a_stage_needs_memory_for_grammars_once_even_if_it_is_both_ends(layers):
    footprint = footprint_with(LARGE)
    settings = Settings(layers=8, stages=8 // len(layers), fingerprint="", footprint=footprint)
    for_grammars_bytes = least_grammar_bytes(LARGE) - GRAMMARS_IN_PROCESS_BYTES
    enough_bytes = footprint.needed_bytes(layers, LEAST_PAGES) + for_grammars_bytes

    assert not lacks_grammars(worker(enough_bytes), layers, settings)
    assert lacks_grammars(worker(enough_bytes - 1), layers, settings)


def starts(pool: GrammarPool, tenant: str) -> object:
    try:
        return pool.start(tenant, 'start: "a"')
    except MustWait:
        return None


@pytest.mark.long
@pytest.mark.skipif(sys.platform != "linux", reason="Only Linux limits a process's memory.")
@pytest.mark.parametrize("room_bytes", [GRAMMARS_IN_PROCESS_BYTES, 400 * MB, 1000 * MB])
def test_the_kernel_holds_the_processes_to_what_was_set_aside(room_bytes):
    pool, states = GrammarPool(TOY), []
    try:
        assert pool.prepare(room_bytes)
        for tenant in map(str, range(2 * HELPERS)):
            assert wait_until(lambda: states.append(starts(pool, tenant)) or states[-1], LIMIT_S)  # noqa: B023
        (parent,) = parents()
        memory = parent.memory_info()
        growths = [helper.rlimit(resource.RLIMIT_AS)[0] - memory.vms for helper in parent.children()]
    finally:
        pool.close()

    assert growths and memory.rss - memory.shared + sum(growths) <= room_bytes


def test_a_stage_with_no_room_starts_no_process_and_refuses_grammars():
    pool = GrammarPool(TOY)

    assert not pool.prepare(least_grammar_bytes(TOYS) - 1) and not parents()
    with pytest.raises(GrammarError, match="no memory"):
        pool.start("a", 'start: "a"')
