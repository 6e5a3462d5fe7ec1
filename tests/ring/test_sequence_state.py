"""Which windows a stage lets touch its cache."""

import pytest

from relay.backend.interface import Sampling
from relay.backend.layers import LayerRange
from relay.model.checkpoint import open_checkpoint
from relay.ring.messages import Gap, LiveSequences
from relay.ring.stage_cache import StageCache, StepRows
from relay.speculation.windows import SequenceHeader, Window
from tools.random_model import write_random_checkpoint

OPENING = SequenceHeader(limit_slots=64, sampling=Sampling(seed=1), prompt_length=4, text=())
PROMPT = Window(7, epoch=1, start=0, tokens=(1, 2, 3, 4), committed_slots=4, rollback=(), header=OPENING)
DRAFTS = Window(7, epoch=1, start=4, tokens=(5, 6, 7), committed_slots=4, parent_offsets=(1, 2, 1))


class Stage:
    def __init__(self, cache: StageCache) -> None:
        self.cache = cache
        self.gaps: list[Gap] = []

    def runs(self, window: Window) -> bool:
        if (state := self.cache.admit(window, self.gaps)) is None:
            return False
        rows = StepRows()
        rows.add(state, window)
        self.cache.run(rows, self.cache.layers.embed(list(window.tokens)))
        return True


@pytest.fixture
def stage(tmp_path) -> Stage:
    checkpoint = open_checkpoint(write_random_checkpoint(tmp_path))
    stage = Stage(StageCache(LayerRange(checkpoint, range(1), capacity_slots=96, poison=True)))
    assert stage.runs(PROMPT)
    return stage


def test_a_repeat_is_dropped_without_complaint(stage):
    assert stage.runs(DRAFTS)
    assert not stage.runs(DRAFTS)
    assert not stage.runs(PROMPT)
    assert (stage.gaps, stage.cache.fenced_windows) == ([], 2)


def test_an_older_epoch_is_fenced_even_where_it_would_fit(stage):
    assert stage.runs(DRAFTS)
    assert stage.runs(Window(7, epoch=2, start=4, tokens=(9, 9, 9), committed_slots=5, rollback=()))
    assert not stage.runs(Window(7, epoch=1, start=7, tokens=(8,), committed_slots=4))
    assert stage.gaps == []


def test_a_rollback_fences_the_rows_queued_ahead_of_it(stage):
    rollback = Window(7, epoch=2, start=4, tokens=(9,), committed_slots=5, rollback=())
    stage.cache.sequences[7].raise_fence(rollback)
    assert not stage.runs(DRAFTS)
    assert stage.runs(rollback)
    assert stage.cache.fenced_rows == 3


def test_a_gap_is_reported_with_what_is_held_and_never_computed_over(stage):
    assert not stage.runs(Window(7, epoch=1, start=7, tokens=(8,), committed_slots=4))
    assert stage.gaps == [Gap(7, epoch=1, held=4)]


def test_slots_move_only_from_the_epoch_that_the_stage_knows(stage):
    assert stage.runs(DRAFTS)
    assert not stage.runs(Window(7, epoch=3, start=6, tokens=(9,), committed_slots=7, rollback=(5, 6)))
    assert stage.gaps == [Gap(7, epoch=3, held=4)]
    assert stage.runs(Window(7, epoch=2, start=6, tokens=(9,), committed_slots=7, rollback=(5, 6)))


def test_an_ended_sequence_does_not_come_back_to_life(stage):
    stage.cache.end(7)
    assert not stage.runs(PROMPT)
    stage.cache.take_live_sequences(LiveSequences(next_sequence=8, live=frozenset()))
    stage.cache.take_live_sequences(
        LiveSequences(next_sequence=8, live=frozenset({7}))
    )  # An older one, delayed.
    assert not stage.runs(PROMPT)
    assert stage.cache.layers.used_pages == 0


def test_the_list_of_live_sequences_frees_one_whose_ending_was_lost(stage):
    stage.cache.take_live_sequences(LiveSequences(next_sequence=9, live=frozenset({8})))
    assert stage.cache.layers.used_pages == stage.cache.held_pages == 0


def test_a_sequence_that_does_not_fit_is_a_gap_and_not_an_exhausted_cache(stage):
    assert stage.runs(
        Window(7, epoch=1, start=4, tokens=(1,) * 60, committed_slots=64)
    )  # Four pages of the six.
    assert not stage.runs(
        Window(8, epoch=1, start=0, tokens=(1,) * 33, committed_slots=33, rollback=(), header=OPENING)
    )
    assert stage.gaps == [Gap(8, epoch=1, held=0)]
