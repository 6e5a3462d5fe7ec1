"""A stage's pages reach its standby, but never at the price of the link or of a recovery."""

from functools import partial

from relay.backend.interface import PAGE_SLOTS, Sampling
from relay.control.plan import Peer, Plan, Seat
from relay.ring.machine import Mirror
from relay.ring.messages import Cost, Job, Submit
from relay.ring.speculation import Speculation
from relay.testbed.simulator.models import timeless_constraints, tiny_checkpoint
from relay.worker.assignment import Assignment
from relay.worker.loading import load
from relay.worker.stage_runner import MIRROR_HOLD_S, StageRunner

COST = Cost(0.01, 0)
PROMPT_PAGES = 5
JOB = Job("tenant", (1,) * PROMPT_PAGES * PAGE_SLOTS, 400, Sampling(seed=1))


def start_generation(occupant: StageRunner, generation: int, now_s: float) -> None:
    worker, standby = (Peer(name, 1, "perth", name) for name in ("worker", "standby"))
    seat = Seat(worker, 0, tiny_checkpoint().config.layers, COST, standby)
    assignment = Assignment(Plan(0, generation, generation, (seat,), 64), 0, standing_by=False)
    occupant.prepare(assignment)
    occupant.assign(assignment, now_s)
    occupant.receive(Submit(generation, generation, JOB, ()), 0, now_s)


def pages_mirrored(occupant: StageRunner, from_s: float, until_s: float) -> int:
    pages, now_s = 0, from_s
    while (now_s := max(now_s, occupant.wake_s)) < until_s:
        pages += sum(len(each.message.keys) for each in occupant.advance(now_s) if isinstance(each, Mirror))
    return pages


def serving() -> StageRunner:
    occupant = StageRunner(
        partial(load, tiny_checkpoint(), None),
        Speculation("off"),
        COST,
        timeless_constraints(tiny_checkpoint()),
    )
    start_generation(occupant, 1, now_s=0)
    return occupant


def test_pages_wait_for_a_standby_that_is_behind_instead_of_overflowing_its_link() -> None:
    occupant = serving()
    occupant.standby_is_behind = True
    assert pages_mirrored(occupant, 0, 1) == 0
    occupant.standby_is_behind = False
    assert pages_mirrored(occupant, 1, 2) >= PROMPT_PAGES


def test_after_a_failover_the_streams_come_back_before_the_mirror_does() -> None:
    occupant = serving()
    assert pages_mirrored(occupant, 0, 1) >= PROMPT_PAGES
    start_generation(occupant, 2, now_s=1)
    assert pages_mirrored(occupant, 1, 1 + MIRROR_HOLD_S) == 0
    assert pages_mirrored(occupant, 1 + MIRROR_HOLD_S, 2 + MIRROR_HOLD_S) >= PROMPT_PAGES
