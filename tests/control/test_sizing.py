"""How a model's layers are shared out between workers, by their memory and their speed."""

from dataclasses import replace

import msgspec

from relay.cluster.plan import Member, Peer
from relay.control.planner.footprint import End, Footprint
from relay.control.planner.settings import Settings
from relay.control.planner.sizing import affordable_pages, default_split, shortfall, split
from relay.ring.messages import Cost

GB = 10**9


def model(layers: int, **footprint) -> Settings:
    return Settings(layers=layers, fingerprint="", footprint=Footprint((GB,) * layers)._replace(**footprint))


def workers(*memories_gb: float) -> list[Member]:
    peers = (Peer(f"w{number}", number, "here", "nowhere:1") for number in range(len(memories_gb)))
    return [
        Member(peer, "worker", 0, "", memory_bytes=int(gb * GB))
        for peer, gb in zip(peers, memories_gb, strict=True)
    ]


def counts(ranges: list[range] | None) -> list[int] | None:
    return ranges and [len(layers) for layers in ranges]


def test_the_embedding_and_the_output_matrix_take_memory():
    ends = {"first": End(weight_bytes=GB), "last": End(weight_bytes=2 * GB)}

    assert counts(split(workers(3.1, 3.1, 3.1, 3.1), model(8, **ends))) == [2, 3, 2, 1]
    assert split(workers(3.1, 3.1, 3.1, 3.1), model(10, **ends)) is None


def test_layers_of_different_sizes_are_each_counted():
    uneven = model(6, layer_bytes=(GB, GB, 3 * GB, GB, GB, GB))

    assert counts(split(workers(3.1, 3.1, 3.1, 3.1), uneven)) == [2, 1, 2, 1]


def test_a_model_that_cannot_fit_is_told_by_how_much():
    large = model(20, process_bytes=GB // 2)

    assert "needs 6.0 GB more than its workers offer (w0 4.0, " in shortfall(workers(4, 4, 4, 4), large)
    assert shortfall(workers(6, 6, 6, 6), large) is None


def test_a_small_worker_takes_fewer_layers_to_leave_room_for_long_contexts():
    assert counts(split(workers(3.1, 9, 9, 9), model(12, layer_slot_bytes=(4000,) * 12))) == [2, 4, 3, 3]


def test_drafting_and_a_large_output_matrix_take_the_place_of_layers():
    ends = {"first": End(work_in_layers=4), "last": End(work_in_layers=8)}

    assert counts(default_split(model(80, **ends))) == [19, 23, 23, 15]


def test_drafting_never_costs_a_full_ring_more_than_a_twentieth():
    drafting = {"first": End(work_in_layers=4)}

    assert counts(default_split(model(32, **drafting))) == [8, 8, 8, 8]
    assert counts(default_split(model(80, **drafting))) == [17, 21, 21, 21]


def test_drafting_does_not_make_every_other_stage_as_slow_as_the_slowest():
    ends = {"first": End(work_in_layers=3), "last": End(work_in_layers=1)}

    assert counts(default_split(model(24, **ends))) == [5, 7, 7, 5], "and not 4, 7, 7 and 6"


def test_a_small_models_first_stage_has_fewer_layers_since_it_also_schedules():
    assert counts(default_split(model(30, scheduling_layers=2.5, last=End(work_in_layers=2)))) == [6, 9, 9, 6]


def test_timings_move_no_layer():
    timed = [msgspec.structs.replace(w, layer_cost=Cost(0, n + 1)) for n, w in enumerate(workers(9, 9, 9, 9))]

    assert counts(split(timed, model(12))) == [3, 3, 3, 3]


def test_a_drafter_fixes_the_first_stage_unless_memory_or_the_load_forbids():
    fitted = replace(model(11), first_stage_layers=2)

    assert counts(split(workers(9, 9, 9, 9), fitted)) == [2, 3, 3, 3]
    assert counts(split(workers(3.1, 3.1, 3.1, 2.1), fitted)) == [3, 3, 3, 2]
    assert counts(split(workers(9, 9, 9, 9), replace(model(12), first_stage_layers=2))) == [3, 3, 3, 3]


def test_a_rings_cache_is_as_large_as_its_machines_allow():
    settings = model(4, stage_slot_bytes=1000)
    small, large = (affordable_pages(worker, range(1), settings) for worker in workers(20, 36))
    assert large - small == 1_000_000
