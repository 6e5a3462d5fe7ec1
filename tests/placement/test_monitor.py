"""What a gateway concludes of a ring from its plans and reports."""

import pytest
from msgspec.structs import replace

from relay.cluster.plan import Peer, Plan, StageSpec
from relay.placement.monitor import Monitor
from relay.placement.stragglers import Stragglers
from relay.placement.timing import HEARTBEAT_S, AwakeClock, Timing
from relay.ring.messages import Cost, Load, Work
from relay.store.copies import Backup

COST = Cost(0.005, 0.001)
STAGES = tuple(
    StageSpec(Peer(f"w{n}", n, "", ""), n, n + 1, COST, Peer(f"twin{n}", n, "", "")) for n in range(4)
)
PLAN = Plan(0, 1, 1, STAGES, 100)


@pytest.mark.parametrize(("others_rows", "culprit"), [(24, 2), (1, None)])
def test_a_stage_is_slow_only_beside_stages_that_computed_the_same_rows(others_rows, culprit):
    """Its rows take five times as long as theirs. If they computed others, it may be at a longer context."""
    stragglers = Stragglers(PLAN, Timing())
    for step in range(60):
        others, own = (
            Work(step, others_rows * step, COST.of(others_rows) * step),
            Work(step, 24 * step, 0.145 * step),
        )
        stragglers.on_answer([Load(COST, work=own if stage == 2 else others) for stage in range(4)])
        stragglers.judge([0] * 4, None, may_blame=True)
    assert stragglers.culprit == culprit


@pytest.mark.parametrize(("sampling_s", "culprit"), [(0.27, None), (0.1, 3)])
def test_the_last_stage_is_judged_without_the_time_that_it_spends_sampling(sampling_s, culprit):
    """Its steps take ten times as long as the others'."""
    stragglers = Stragglers(PLAN, Timing())
    for step in range(60):
        others, own = (
            Work(step, 24 * step, 0.029 * step),
            Work(step, 24 * step, 0.29 * step, sampling_s * step),
        )
        stragglers.on_answer([Load(COST, work=own if stage == 3 else others) for stage in range(4)])
        stragglers.judge([0] * 4, None, may_blame=True)
    assert stragglers.culprit == culprit


PARTNER, RESTARTED = Peer("partner", 77, "", ""), replace(STAGES[2].worker, incarnation=78)


@pytest.mark.parametrize(
    ("worker", "backup", "share"),
    [
        (PARTNER, Backup(100, copied=100, partner=77), 1),
        (PARTNER, Backup(100, stored=100, copied=30, partner=77), 0.3),
        (PARTNER, Backup(100, stored=100), 0),
        (Peer("another", 9, "", ""), Backup(100, 100, 100, partner=77), 0),
        (RESTARTED, Backup(100, stored=80, copied=100, partner=77), 0.8),
        (RESTARTED, Backup(100, copied=100, partner=77), 0),
    ],
)
def test_a_new_generation_is_credited_with_what_its_new_stage_was_said_to_hold(worker, backup, share):
    monitor = Monitor(Timing())
    monitor.begin_generation(PLAN, 0)
    before, stages = monitor.rings[0], (*STAGES[:2], replace(STAGES[2], worker=worker), STAGES[3])
    before.on_status(replace(before.status, loads=(Load(COST, backup=backup),) * 4), None, 0)
    monitor.begin_generation(replace(PLAN, generation=2, stages=stages), 0)
    assert monitor.rings[0].inherited == {1: share}


def test_a_long_pass_of_its_own_loop_is_no_silence_of_the_rings():
    clock = AwakeClock()
    began_s = clock.beat(HEARTBEAT_S)
    busy_s = [clock.at(HEARTBEAT_S + n / 100) for n in range(500)]
    assert busy_s == sorted(busy_s)
    assert (beat_s := clock.beat(5.1)) - began_s < Timing().unheard_s
    assert clock.beat(5.2) - beat_s == pytest.approx(HEARTBEAT_S)
