"""An agent tells the counts that its front dropped from those that were only saved late."""

import os
import subprocess
from pathlib import Path

import pytest

from relay.agent.usage.own_front import OVERDUE_S, OwnFront
from relay.system.logs import USAGE_HELD, USAGE_LOST

pytestmark = pytest.mark.untimed

LONG_S = 2 * OVERDUE_S


def has_dropped(folder: Path, pid: int, *held_s: float) -> bool:
    front = OwnFront(folder / "days.json")
    for each in held_s:
        front.on_event({"event": USAGE_HELD, "pid": pid, "held_s": each})
    return bool(front.word(has_stopped=False).dropped)


@pytest.mark.parametrize(("held_s", "is_gap"), [([0, LONG_S], True), ([LONG_S, 0], False), ([0.1], False)])
def test_a_process_that_has_ended_dropped_what_was_overdue_at_its_last_word(tmp_path, held_s, is_gap):
    with subprocess.Popen(["true"]) as ended:
        ended.wait()

    assert has_dropped(tmp_path, ended.pid, *held_s) == is_gap


def test_a_process_that_runs_has_dropped_nothing(tmp_path):
    assert not has_dropped(tmp_path, os.getpid(), LONG_S)


def test_counts_that_a_front_gives_up_as_it_stops_are_dropped(tmp_path):
    (front := OwnFront(tmp_path / "days.json")).on_event({"event": USAGE_LOST})

    assert front.word(has_stopped=False).dropped
