"""Clusters that have the machines to serve, and do not, or not for a long while."""

from contextlib import closing
from pathlib import Path

import pytest

from relay.control.joining.catalog import Phase
from relay.control.planner.sizing import fitting_order
from relay.gateway.protocol.messages import Standing
from relay.processes import wait_until
from tests.control.planning import tight_fit
from tests.control.pool_world import FIRST, TICK_S, World, needs
from tests.gateway.paper_front import PaperFront
from tests.gateway.paper_front import cut_off as cut_off
from tests.known_issues.marks import known_issue
from tools.machines import Machines


@known_issue("H540")
def test_a_change_that_one_machine_cannot_fetch_stops_the_only_ring_for_three_minutes_at_most() -> None:
    world = World(0, [2] * 2, needs(2))
    world.workers["w-1"].version = 10**9, 0  # It stays where it is.
    world.ask("g-0", "b", needs(2), may_interrupt=True)

    world.run_for(210)

    assert world.served() == {"main": "a"}


@known_issue("H541")
@pytest.mark.parametrize("after_s", [0, 5], ids=["as the spares are posted", "as they restart"])
def test_a_stage_that_is_lost_in_a_change_is_replaced_by_a_spare(after_s: float) -> None:
    world = World(0, [2] * 4, needs(2, rings=1))
    world.ask("g-0", "b", needs(2))
    while not world.catalog.postings:
        world.run_for(TICK_S)
    world.run_for(after_s)

    world.kill_worker(world.rings[FIRST.id][0][0].name)
    world.run_for(120)

    assert world.refused == 0


@known_issue("H544")
def test_a_front_with_no_stream_uses_cores_whose_arithmetic_has_all_changed(cut_off: PaperFront) -> None:
    cell = cut_off.front.table.cells["old"]
    for arithmetic in ("before", "after"):
        cell.spec.is_settled = arithmetic == "after"
        cell.on_standing(cell.cores["core"], Standing(f"weights=old arithmetic={arithmetic}"), cut_off.time())

    assert cell.usable


@known_issue("H734")
def test_a_gateway_that_is_paused_as_it_switches_does_not_turn_to_a_pool_that_was_given_up() -> None:
    world = World(0, [2] * 4, needs(2, rings=1))
    pool, paused = world.ask("g-1", "b", needs(2)), world.gateways["g-0"]
    while "b" not in paused.specs or pool not in paused.catalog.pools:
        world.run_for(TICK_S)
    paused.late = world.now_s + 60, paused.catalog.advance([pool], Phase.SWITCHING)
    paused.deaf_until_s = world.now_s + 65

    other = world.gateways["g-1"]
    other.catalog = other.catalog.merge(other.catalog.advance([pool], Phase.CANCELLED))
    world.run_for(90)

    assert world.refused == 0


@known_issue("H546")
def test_two_dozen_unlike_machines_that_only_just_hold_the_model_form_a_ring() -> None:
    assert fitting_order(*tight_fit(24, spare_share=0.03, seed=0))


@pytest.mark.long
@known_issue("H549")
def test_the_only_gateway_serves_after_a_restart_on_a_full_disk(tmp_path: Path) -> None:
    with closing(Machines(tmp_path)) as machines:
        first = machines.serve("toy", "--stages=1")
        machines.wait_until(first.is_serving)
        first.command = ["sh", "-c", 'ulimit -f 0 && exec "$@"', "sh", *first.command]

        machines.reboot(first)

        assert wait_until(first.is_serving, 45)
