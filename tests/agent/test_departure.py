"""A worker that has been told to stop goes when no stream can need it, and no sooner."""

from dataclasses import replace

import msgspec
import pytest

from relay.cluster.plan import Plan
from relay.placement.timing import Timing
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
    plan, departure = msgspec.structs.replace(plan, draining=is_marked), Departure(Timing(stall_s=STALL_S))
    seen = replace(Outlook(plan, is_idle=False, has_gateway=True, has_etcd=True, windows=0), **changes)

    due = (at_s for at_s in range(600) if departure.is_due(replace(seen, windows=at_s * is_moving), at_s))

    assert next(due, None) == leaves_s


def draining_alone(stages: int) -> Simulation:
    """Its first stage has streams, and no spare to take them."""
    sim = Simulation(stages=stages, spares=0, poison=False)
    stream = sim.submit(prompt=(1, 2, 3), max_tokens=200)
    sim.run_until(lambda: stream.tokens)
    sim.drain(sim.stage(0))
    sim.run_for(0.3)
    assert not stream.ended()
    return sim


@pytest.mark.parametrize("stages", [1, 2])
def test_a_draining_stage_that_is_cut_off_waits_for_its_streams(stages):
    sim = draining_alone(stages)
    worker, (stream,) = sim.workers[name := sim.stage(0)], sim.streams

    sim.network.cut(paths := [(name, None), (None, name)])
    sim.run_for(45)
    sim.network.mend(paths)
    sim.finish()

    assert not stream.failures and stream.tokens == sim.unsplit(stream.job)
    sim.run_until(lambda: not worker.process.alive, limit_s=5 * DRY_S)


@pytest.mark.parametrize(("power_loss", "limit_s"), [(False, 2 * DRY_S), (True, STALL_S + 3 * DRY_S)])
def test_it_waits_for_no_gateway_that_has_hung_up_and_not_for_ever_for_a_silent_one(power_loss, limit_s):
    sim = draining_alone(stages=1)
    worker = sim.workers[sim.stage(0)]

    sim.crash("gateway-0", power_loss=power_loss)

    sim.run_until(lambda: not worker.process.alive, limit_s=limit_s)
