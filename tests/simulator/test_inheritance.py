"""A stage that has moved fetches its predecessor's stored pages, and no stream pays for that."""

from random import Random

import pytest

from relay.store.files import EXPIRY_S, name_prefix
from tests.simulator.stories import assert_exact_and_freed
from tests.simulator.test_store import PROMPT, after_a_turn, next_turn, restart, rows_computed
from tools.simulator import Simulation

pytestmark = pytest.mark.long

STAGE, AWAY = 2, "late-9"
LATER = (9, *PROMPT)
WARM_ROWS = 48


def after_a_turn_in_another_city(kinds: str = "attention") -> tuple[Simulation, str]:
    """With the name of the stage's own machine, which is still down."""
    sim = after_a_turn(kinds)
    sim.start_worker(AWAY, sim.plans[0].stages[1].worker.site)
    sim.run_for(15)
    sim.crash(home := sim.stage(STAGE))
    sim.run_until(lambda: sim.stage(STAGE) == AWAY and sim.is_whole)
    sim.submit(LATER, 5)
    sim.finish()
    sim.run_for(10)
    return sim, home


def go_home(sim: Simulation, home: str) -> None:
    sim.restart(home)
    sim.run_until(lambda: sim.stage(STAGE) == home)


def has_inherited(sim: Simulation, home: str) -> bool:
    """The other machine also stores pages of other layers, as a spare."""
    prefix = name_prefix(sim.workers[home].runner.store.blank.scope)
    return all(name in sim.disks[home].files for name in sim.disks[AWAY].files if name.startswith(prefix))


def is_warm_after_a_restart(sim: Simulation) -> bool:
    restart(sim)
    sim.submit((*LATER, 7), 1)
    assert_exact_and_freed(sim)
    return max(rows_computed(sim)) < WARM_ROWS


@pytest.mark.parametrize("kinds", ["attention", "hybrid"])
def test_pages_follow_a_stage_that_goes_home_at_a_restart_of_every_machine(kinds):
    sim, home = after_a_turn_in_another_city(kinds)
    sim.restart(home)
    restart(sim, power_loss=True)
    sim.run_for(60)

    assert sim.stage(STAGE) == home and is_warm_after_a_restart(sim)


def test_the_copy_goes_on_after_the_predecessor_has_been_down():
    sim, home = after_a_turn_in_another_city()
    go_home(sim, home)
    sim.crash(AWAY)
    sim.run_for(10)
    assert not has_inherited(sim, home)

    sim.restart(AWAY)

    sim.run_until(lambda: has_inherited(sim, home), 150)


def test_a_spare_that_came_too_late_for_a_text_gets_it_from_the_stage_that_it_replaces():
    sim = after_a_turn()
    restart(sim)
    sim.start_worker(AWAY, sim.plans[0].stages[STAGE].worker.site)
    sim.run_for(15)
    sim.crash(lost := sim.stage(STAGE))
    sim.run_until(lambda: sim.stage(STAGE) == AWAY and sim.is_whole)
    sim.restart(lost)
    sim.run_for(60)

    next_turn(sim)

    assert max(rows_computed(sim)) < WARM_ROWS


def test_nothing_is_copied_while_the_stage_has_a_stream():
    sim, home = after_a_turn_in_another_city()
    sim.disks[AWAY].request_s = 3  # So that the stream is there before the first parcel.
    go_home(sim, home)
    stream = sim.submit((1, 2, 3), 100)

    sim.run_until(lambda: len(stream.tokens) >= 95)
    assert not has_inherited(sim, home)
    sim.run_for(30)
    assert has_inherited(sim, home)


def test_a_copy_expires_when_its_original_does():
    sim, home = after_a_turn_in_another_city()
    files = sim.disks[AWAY].files
    files |= {name: (file, at_s - EXPIRY_S + 100) for name, (file, at_s) in files.items()}
    own = sim.disks[home].files
    names = {name for name in files.keys() - own.keys() if name[:6] == next(iter(own))[:6]}
    restart(sim, AWAY)
    go_home(sim, home)
    sim.run_for(10)
    assert names and names <= sim.disks[home].files.keys()

    sim.run_for(100)

    assert sim.disks[home].files and not names & sim.disks[home].files.keys()


def test_damaged_files_of_a_predecessor_change_no_token():
    sim, home = after_a_turn_in_another_city()
    sim.disks[AWAY].damage(Random(0), 0.5, EXPIRY_S)
    go_home(sim, home)
    sim.run_for(30)

    assert not is_warm_after_a_restart(sim)


def test_a_predecessor_is_asked_no_more_once_its_files_have_come():
    sim, home = after_a_turn_in_another_city()
    go_home(sim, home)
    sim.run_for(30)

    assert has_inherited(sim, home) and sim.workers[home].links.predecessor is None
