"""Speculation takes no layers and no memory from a ring that needs them."""

from dataclasses import replace

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from relay.backend.interface import PAGE_SLOTS, Rows
from relay.cluster.plan import Member, Peer
from relay.control.planner.footprint import (
    AMPLE_CAPACITY_PAGES,
    LEAST_PAGES,
    ROOMY_CAPACITY_PAGES,
    DrafterMemory,
    End,
    Footprint,
    footprint_of,
)
from relay.control.planner.settings import Settings
from relay.control.planner.sizing import affordable_pages, default_split, split, split_with_drafting_machine
from relay.model.checkpoint import open_checkpoint
from relay.model.draft_model import usable_draft_model
from relay.options import ServingOptions
from relay.speculation.drafters.distilled.drafter import DistilledDrafter
from relay.speculation.drafters.distilled.file import fitted_layers, read_drafter
from relay.speculation.drafters.retrieval import RetrievalDrafter
from relay.worker.loading import load, newly_distilled
from tests.speculation.heads import _write_eagle3
from tools.random_model import write_random_checkpoint

FLOOR, MB = 0.95, 10**6


def worker(memory_bytes: int) -> Member:
    return Member(Peer("a", 0, "here", "nowhere:1"), "worker", 0, "", memory_bytes=memory_bytes)


def test_a_drafters_file_does_not_make_a_ring_lopsided():
    toy = open_checkpoint()
    fitted = fitted_layers(toy, None)
    asked = Settings(
        layers=8, fingerprint="", stages=2, footprint=footprint_of(toy, 2), first_stage_layers=fitted
    )

    assert max(map(len, default_split(asked))) == 4


@pytest.mark.parametrize("left_mb", [70, 300, 1300])
def test_no_memory_is_kept_for_a_drafter_that_is_not_there(tmp_path, left_mb):
    model = open_checkpoint(write_random_checkpoint(tmp_path, layers=8, width=128, vocabulary=32768))
    footprints = [footprint_of(model, 2, speculating=each) for each in (True, False)]
    machine = worker(footprints[0].process_bytes + left_mb * MB)
    on, off = (
        affordable_pages(machine, range(4), Settings(layers=8, fingerprint="", footprint=each))
        for each in footprints
    )

    assert on >= FLOOR * off > 0


@settings(derandomize=True, max_examples=200, deadline=None)
@given(
    memories_mb=st.lists(st.integers(300, 3000), min_size=2, max_size=4),
    layers=st.integers(4, 30),
    fitted=st.none() | st.integers(1, 12),
    work=st.floats(0, 5),
    drafter=st.builds(
        DrafterMemory,
        st.integers(0, 500 * MB),
        st.integers(0, 2000),
        st.frozensets(st.integers(0, 29), max_size=3),
        st.integers(0, 500),
        st.sampled_from([LEAST_PAGES, ROOMY_CAPACITY_PAGES, AMPLE_CAPACITY_PAGES]),
    ),
)
def test_whatever_the_drafter_a_ring_keeps_its_pace_and_the_cache_that_it_needs(
    memories_mb, layers, fitted, work, drafter
):
    workers, plain = (
        [worker(each * MB) for each in memories_mb],
        Footprint((100 * MB,) * layers, (500,) * layers),
    )
    off = Settings(layers=layers, fingerprint="", stages=len(workers), footprint=plain)
    drafting = plain._replace(first=End(work_in_layers=work), drafter=drafter)
    on = replace(off, footprint=drafting, first_stage_layers=fitted)
    ours, theirs = split(workers, on), split(workers, off)

    assert bool(ours) == bool(theirs)
    if ours and theirs:
        assert FLOOR * max(map(len, ours)) <= max(map(len, theirs))
        pages = min(map(affordable_pages, workers, ours, [on] * len(workers)))
        assert pages >= min(
            *map(affordable_pages, workers, theirs, [off] * len(workers)), drafter.after_pages
        )


def test_a_drafter_gets_its_memory_once_the_cache_is_roomy():
    footprint = Footprint((0,) * 2, (1000,) * 2, drafter=DrafterMemory(100 * MB, 1000))

    def pages_and_room(memory_mb: int) -> tuple[int, bool]:
        pages = footprint.pages_in(memory_mb * MB, range(1))
        return pages, footprint.has_room_for_drafter(memory_mb * MB, range(1), pages)

    assert pages_and_room(32) == (2000, False)
    assert pages_and_room(200) == (ROOMY_CAPACITY_PAGES, False)
    assert pages_and_room(260) == (5000, True)


@pytest.mark.parametrize(("choice", "is_kept"), [(None, True), ("found", False)])
def test_a_draft_model_that_was_named_comes_before_a_roomy_cache(tmp_path, choice, is_kept):
    model = open_checkpoint(write_random_checkpoint(tmp_path / "model", layers=8, width=128))
    serving = ServingOptions(
        draft_model=write_random_checkpoint(tmp_path / "draft", layers=3), draft_choice=choice
    )
    footprint = footprint_of(model, 2, draft_model=usable_draft_model(serving, model, pytest.fail))
    machine = worker(footprint.with_grammars().needed_bytes(range(4), ROOMY_CAPACITY_PAGES // 2))
    asked = Settings(layers=8, fingerprint="", stages=2, footprint=footprint)

    ranges = split([machine] * 2, asked)

    pages = min(affordable_pages(machine, layers, asked) for layers in ranges)
    assert footprint.has_room_for_drafter(machine.memory_bytes, ranges[0], pages) == is_kept


def test_a_small_worker_gives_up_a_layer_for_a_named_draft_model_though_that_shrinks_the_cache():
    drafter = DrafterMemory(100 * MB, after_pages=LEAST_PAGES)
    footprint = Footprint((100 * MB,) * 5, (1000,) * 5, drafter=drafter)
    asked = Settings(layers=5, fingerprint="", stages=2, footprint=footprint)

    assert split([worker(420 * MB), worker(380 * MB)], asked) == [range(2), range(2, 5)]


@pytest.mark.parametrize(("memory_mb", "is_used"), [(110, False), (200, False), (900, True)])
def test_a_drafting_machine_is_used_only_if_it_holds_the_drafter_and_the_rings_cache(memory_mb, is_used):
    footprint = Footprint((100 * MB,) * 8, (1000,) * 8, drafter=DrafterMemory(300 * MB))
    asked = Settings(layers=8, fingerprint="", footprint=footprint)

    assert bool(split_with_drafting_machine(worker(memory_mb * MB), [worker(900 * MB)] * 4, asked)) == is_used


def test_a_stage_with_no_room_for_a_distilled_drafter_drafts_by_retrieval():
    toy = open_checkpoint()
    file = read_drafter(toy)
    roomy, tight = (load(toy, file, range(2), 4, has_room=each) for each in (True, False))

    assert isinstance(roomy.drafter, DistilledDrafter) and isinstance(tight.drafter, RetrievalDrafter)
    assert file and newly_distilled(tight, file) is None


def test_stages_with_and_without_room_for_a_drafter_take_each_others_pages():
    slots, keys = np.arange(PAGE_SLOTS, dtype=np.int32), [b"k" * 16]
    for has_room in (True, False):
        source, twin = (
            load(open_checkpoint(), None, range(2), 4, has_room=each).layers
            for each in (has_room, not has_room)
        )
        sequence, _ = source.open(PAGE_SLOTS, [])
        outputs = source.run(
            Rows(np.full_like(slots, sequence), slots, np.ones_like(slots)), source.embed(slots)
        )
        source.cache_pages(sequence, 0, keys)
        twin.import_pages(*source.export_pages(keys))
        copy, held = twin.open(PAGE_SLOTS, keys)

        assert held == PAGE_SLOTS and np.array_equal(twin.recall(copy, 0, held), outputs)


def test_stages_with_no_room_for_a_head_neither_load_it_nor_keep_its_taps(tmp_path):
    model = open_checkpoint(write_random_checkpoint(tmp_path / "model", layers=8))
    head = _write_eagle3(write_random_checkpoint(tmp_path / "draft", seed=1, layers=3), False)
    serving = ServingOptions(draft_model=head)
    roomy, tight = (load(model, None, range(7), 4, serving, has_room=each) for each in (True, False))

    assert roomy.drafter and roomy.layers.taps
    assert isinstance(tight.drafter, RetrievalDrafter) and not tight.layers.taps
    assert (
        "passing over the EAGLE-3 head" in tight.drafter.description
        and "--memory-gb" in tight.drafter.description
    )
