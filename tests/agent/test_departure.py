"""A worker that has been told to stop goes when no stream can need it, and no sooner."""

from dataclasses import replace

import msgspec
import pytest

from relay.control.plan import Plan
from relay.worker.departure import DRY_S, Departure, Outlook
from tools.simulator import Simulation

STALL_S = 60


@pytest.fixture(scope="module")
def plan() -> Plan:
    sim = Simulation(stages=2)
    sim.submit(prompt=(1, 2, 3), max_tokens=1)
    sim.finish()
    return sim.plans[0]


@pytest.mark.parametrize(
    ("changes", "is_marked", "is_moving", "leaves_s"),
    [
        ({}, True, True, None),
        ({"has_etcd": False}, False, True, None),
        ({"is_idle": True}, False, False, None),
        ({"is_idle": True}, True, False, DRY_S),
        ({"is_idle": True, "has_etcd": False}, False, False, DRY_S),
        ({"has_gateway": False}, False, False, DRY_S),
        ({}, True, False, STALL_S + DRY_S),
        ({"plan": None}, False, False, 0),
    ],
)
def test_a_stage_stays_while_a_stream_may_need_it(plan, changes, is_marked, is_moving, leaves_s):
    plan, departure = msgspec.structs.replace(plan, draining=is_marked), Departure(STALL_S)
    seen = replace(Outlook(plan, is_idle=False, has_gateway=True, has_etcd=True, windows=0), **changes)

    due = (at_s for at_s in range(600) if departure.is_due(replace(seen, windows=at_s * is_moving), at_s))

    assert next(due, None) == leaves_s
