"""A front that a change of models may not have waited for answers nobody until it has a new node config."""

import pytest

from relay.front.streams.absences import PATIENCE_S, Absences
from relay.placement.terms import Reason
from tests.gateway.paper_front import PaperFront, pool_of
from tests.gateway.paper_front import cut_off as cut_off


def after_running(start_s: int, stop_s: int, absences: Absences, *, as_of_s: float, is_in_touch=True) -> bool:
    for tenth in range(10 * start_s, 10 * stop_s + 1):
        absences.observe(as_of_s, tenth / 10, is_in_touch=is_in_touch)
    return absences.may_have_missed_node_config(stop_s)


@pytest.fixture
def absences() -> Absences:
    after_running(0, 1, absences := Absences(), as_of_s=0)
    return absences


def test_one_that_stays_linked_serves_on_though_its_agent_hangs(absences):
    assert not any(after_running(second, second + 1, absences, as_of_s=0) for second in range(1, 60))


def test_one_that_wakes_waits_even_before_its_first_heartbeat(absences):
    assert absences.may_have_missed_node_config(30)
    assert after_running(30, 31, absences, as_of_s=0, is_in_touch=False)
    assert not after_running(31, 32, absences, as_of_s=31)


def test_so_does_one_that_was_cut_off_but_not_for_ever(absences):
    after_running(1, 30, absences, as_of_s=0, is_in_touch=False)

    assert after_running(30, 31, absences, as_of_s=0)
    assert not after_running(31, 31 + int(PATIENCE_S), absences, as_of_s=0)


def test_a_request_that_is_held_through_a_cut_does_not_get_a_replaced_model(cut_off: PaperFront) -> None:
    stream = cut_off.ask()

    cut_off.run_for(1)  # Its coordinators are heard before its agent has an update.
    cut_off.run_for(1, named="new")

    assert pool_of(stream) is None and stream.failure.reason is Reason.UNAVAILABLE


@pytest.mark.parametrize(("named", "seconds"), [("old", 1), (None, PATIENCE_S + 1)])
def test_it_is_served_if_no_change_is_heard_of(
    cut_off: PaperFront, named: str | None, seconds: float
) -> None:
    stream = cut_off.ask()

    cut_off.run_for(seconds, named=named)

    assert pool_of(stream) == "old" and not stream.failure


def test_a_front_that_gets_no_node_config_on_its_return_does_not_use_a_replaced_model(
    cut_off: PaperFront,
) -> None:
    """The old pool's coordinators are still there for its last streams."""
    held, cut_off.coordinators_name = cut_off.ask(), "new"
    cut_off.run_for(PATIENCE_S + 1)

    later = cut_off.ask()
    cut_off.run_for(1)

    assert all(pool_of(each) is None and each.failure.reason is Reason.UNAVAILABLE for each in (held, later))


def test_nor_if_a_request_comes_while_the_old_ring_is_down(cut_off: PaperFront) -> None:
    cut_off.coordinators_name = "new"
    cut_off.run_for(PATIENCE_S + 1)
    cut_off.run_for(1, is_ready=False)

    stream = cut_off.ask()
    cut_off.run_for(PATIENCE_S + 1)

    assert pool_of(stream) is None and stream.failure.reason is Reason.UNAVAILABLE
