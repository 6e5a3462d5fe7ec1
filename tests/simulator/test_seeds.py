"""Random runs are clean, are functions of their seeds, and would notice if the protocol were wrong."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import relay
from relay.worker.warm import warm
from tools.simulator.random_run import (
    FIRST_MOVING_SEED,
    FIRST_SCARCE_SEED,
    FIRST_SEED_WITH_DEAD_ENDS,
    FIRST_SEED_WITH_FRONTS,
    SHRINKING_SEEDS,
)
from tools.simulator.seeds import try_seed

pytestmark = pytest.mark.long

SEEDS, SEEDS_A_TEST = 200, 10

# The file, the text that is right, and what to put in its place.
PLANTED_BUGS = {
    "no epoch fence": ("ring/sequence_state.py", "window.epoch < self.epoch or", "False and"),
    "no generation fence": ("ring/batch_queue.py", "if batch.generation != self._generation:", "if False:"),
    "no generation fence on verdicts": (
        "ring/first_stage.py",
        "if message.generation != self._generation:",
        "if False:",
    ),
    "rollback off by one": (
        "ring/stage_cache.py",
        "max(window.start, state.cached_slots)",
        "max(window.start - 1, state.cached_slots)",
    ),
    "resume off by one": ("ring/sequence.py", "*submit.committed]", "*submit.committed[1:]]"),
    "a double commit between racing placements": (
        "placement/record.py",
        "slice(len(self.tokens) - commit.offset,",
        "slice(0 if len(self.placements) > 1 else len(self.tokens) - commit.offset,",
    ),
    "a token on trial is committed": ("ring/trial.py", "len(self.tokens) - tentative", "len(self.tokens)"),
    "a dropped ending": ("ring/stage_cache.py", "            self._live_sequences = live_sequences\n", ""),
}

TRY_SEED = "from tools.simulator.seeds import try_seed"
FIRST_FAILURE = f"""
{TRY_SEED}
print(next((found for found in map(try_seed, range({SEEDS})) if isinstance(found, str)), "all clean"))
"""


def python(*arguments: str, source: Path, hash_seed: int = 0) -> str:
    environment = os.environ | {"PYTHONPATH": str(source), "PYTHONHASHSEED": str(hash_seed)}
    command = [sys.executable, *arguments]
    return subprocess.run(command, env=environment, stdout=subprocess.PIPE, text=True, check=True).stdout


@pytest.mark.parametrize(
    "first", [*range(0, SEEDS, SEEDS_A_TEST), FIRST_MOVING_SEED, FIRST_MOVING_SEED + SEEDS_A_TEST]
)
def test_random_faults_break_no_promise(first):
    outcomes = map(try_seed, range(first, first + SEEDS_A_TEST))
    if failures := [outcome for outcome in outcomes if isinstance(outcome, str)]:
        pytest.fail("\n".join(failures))


@pytest.mark.parametrize("seed", range(FIRST_SEED_WITH_FRONTS + 1, FIRST_SEED_WITH_FRONTS + 40, 2))
def test_random_faults_among_fronts_too_break_no_promise(seed):
    assert not isinstance(outcome := try_seed(seed), str), outcome


@pytest.mark.parametrize("seed", range(FIRST_SEED_WITH_DEAD_ENDS, FIRST_SEED_WITH_DEAD_ENDS + 20))
def test_random_faults_move_no_dead_end(seed):
    assert not isinstance(outcome := try_seed(seed), str), outcome


@pytest.mark.parametrize("seed", SHRINKING_SEEDS[:12])
def test_random_faults_on_rings_that_shrink_and_grow_break_no_promise(seed):
    assert not isinstance(outcome := try_seed(seed), str), outcome


def test_a_stream_whose_trial_outgrows_the_smaller_of_two_rings_goes_on():
    assert not isinstance(outcome := try_seed(41962, "windowed"), str), outcome


def test_a_drain_that_is_asked_for_just_before_the_healing_is_healed_too():
    assert not isinstance(outcome := try_seed(30001072), str), outcome


@pytest.mark.parametrize("seed", [640023, 30000343])
def test_a_flood_that_hung_up_after_its_rings_were_lost_leaves_no_page_in_use(seed):
    assert not isinstance(outcome := try_seed(seed), str), outcome


def test_streams_that_wait_while_others_resume_are_not_taken_for_stalled():
    """On this seed's full ring each such failure was resumed, and so held up the next."""
    assert not isinstance(outcome := try_seed(2286), str), outcome


def test_a_tiny_cache_gets_through_a_long_queue():
    assert not isinstance(outcome := try_seed(7586), str), outcome


@pytest.mark.parametrize("seed", [2549, 8542, 9649, 4608, 6824, 5324, 8727])
def test_a_tiny_cache_a_slow_stage_that_hangs_and_a_lone_stage_that_is_full_break_no_promise(seed):
    assert not isinstance(outcome := try_seed(seed), str), outcome


@pytest.mark.parametrize("seed", [*range(8), 508, 513, 523])
def test_a_core_of_sound_machines_serves_every_request_while_the_other_faults_stay(seed):
    assert not isinstance(outcome := try_seed(seed, liveness=True), str), outcome


@pytest.mark.parametrize("first", range(FIRST_SCARCE_SEED, FIRST_SCARCE_SEED + 80, 2 * SEEDS_A_TEST))
def test_nor_do_they_on_uneven_machines_under_a_flood(first):
    test_random_faults_break_no_promise(first)


def test_a_seed_replays_the_same_in_any_process():
    source = Path(relay.__file__).parents[1]
    first, second = (
        python("-m", "tools", "simulate", "--seed", "2", source=source, hash_seed=n) for n in (1, 2)
    )
    assert first == second


def test_a_worker_that_dials_several_coordinators_writes_to_them_in_the_same_order_in_any_process():
    source, script = Path(relay.__file__).parents[1], f"{TRY_SEED}; print(try_seed(31, 'hybrid').digest)"

    assert python("-c", script, source=source, hash_seed=1) == python(
        "-c", script, source=source, hash_seed=3
    )


def plant(folder: Path, file: str, right: str, wrong: str) -> None:
    warm()  # So that the copy brings its compiled kernels along.
    unfinished = shutil.ignore_patterns("*.partial", "*.pyc.*")  # Other tests may be compiling.
    path = shutil.copytree(Path(relay.__file__).parent, folder / "relay", ignore=unfinished) / file
    assert path.read_text().count(right) == 1, f"{file} has changed: plant this bug anew"
    path.write_text(path.read_text().replace(right, wrong))


def test_a_lone_stage_that_would_never_draft_is_not_excused_for_being_full(tmp_path):
    plant(tmp_path, "ring/scheduling/token_budget.py", "return max(price, least, _MIN_PRICE)", "return 1e9")

    report = python("-c", f"{TRY_SEED}; print(try_seed(5324))", source=tmp_path)

    assert "no reject" in report


@pytest.mark.parametrize("bug", PLANTED_BUGS)
def test_a_planted_bug_is_caught(bug, tmp_path):
    plant(tmp_path, *PLANTED_BUGS[bug])

    report = python("-c", FIRST_FAILURE, source=tmp_path)

    print(report)
    assert "replay: python -m tools simulate --seed" in report
