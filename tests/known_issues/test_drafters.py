"""Drafters that cost more than the manual says, or whose absence is not explained."""

import threading
from collections.abc import Sequence
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from relay.backend.interface import PAGE_SLOTS
from relay.control.planner.footprint import footprint_of
from relay.model.checkpoint import open_checkpoint
from relay.model.draft_model import usable_draft_model
from relay.options import ServingOptions
from relay.speculation.drafters.distilled.file import read_drafter
from relay.speculation.drafters.distilled.training import collecting
from relay.worker.loading import load, newly_distilled
from tests.known_issues.marks import known_issue
from tools.random_model import write_random_checkpoint

pytestmark = pytest.mark.untimed

CONTEXT = 2**18


@pytest.mark.parametrize("origin", ["found", pytest.param("own", marks=known_issue("H3083"))])
def test_a_drafter_that_nobody_named_does_not_lower_the_context(tmp_path: Path, origin: str) -> None:
    model = open_checkpoint(write_random_checkpoint(tmp_path / "model", layers=8, context=CONTEXT))
    serving = ServingOptions(draft_model=write_random_checkpoint(tmp_path / "draft", layers=1))
    draft = usable_draft_model(serving, model, pytest.fail)._replace(origin=origin)
    footprint, layers, pages = footprint_of(model, 2, draft_model=draft), range(4), CONTEXT // PAGE_SLOTS

    memory_bytes = footprint.with_grammars().needed_bytes(layers, pages)

    assert footprint.pages_in(memory_bytes, layers) >= pages


@known_issue("D3085")
def test_the_status_says_why_a_drafter_that_has_just_been_distilled_is_passed_over() -> None:
    loaded = load(toy := open_checkpoint(), None, range(2), 4, has_room=False)

    drafter = newly_distilled(loaded, read_drafter(toy)) or loaded.drafter

    assert "passing over the drafter" in drafter.description


class SlowRing:
    """A teacher, and a clock that moves only when the collection reports."""

    capacity_slots, most_samples, first_samples = 1000, 1, 1

    def __init__(self) -> None:
        self.now_s, self._is_closed, self._news = 0.0, False, threading.Condition()

    def tick(self) -> None:
        with self._news:
            self.now_s += 1
            self._news.notify_all()

    def write(self, scripts: Sequence[object]) -> list[object]:
        with self._news:
            end_s = self.now_s + 170
            self._news.wait_for(lambda: self._is_closed or self.now_s >= end_s)
        return []

    def close(self) -> None:
        self._is_closed = True
        self.tick()


@known_issue("T3084")
def test_samples_that_outlast_their_time_are_abandoned(
    monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    ring = SlowRing()
    monkeypatch.setattr(collecting, "time", SimpleNamespace(monotonic=lambda: ring.now_s))
    monkeypatch.setattr(collecting, "TICK_S", 0.001)

    collecting.Collection(lambda _: Mock(length=100), tmp_path, wanted=1000, seconds=36).run(
        [ring], ring.tick
    )

    assert ring.now_s < 60
