"""The gaps that lost and starved machines cost their streams."""

import pytest

from relay.front.reply.replay import replay_of
from tests.known_issues.marks import known_issue
from tests.simulator.load import busy_ring, cluster, job, longest_gap_s
from tests.simulator.starving import starved

pytestmark = [pytest.mark.long, pytest.mark.untimed]


@known_issue("T2140")
@pytest.mark.parametrize(("count", "row_s"), [(10, 1600e-6), (20, 800e-6)])
def test_a_lost_machine_costs_under_20_s_where_its_streams_take_14_to_compute_again(count, row_s):
    sim, streams = busy_ring(count, row_s)

    sim.crash(sim.stage(1), power_loss=True)
    sim.finish()

    if any(each.failures or each.tokens != sim.unsplit(each.job) for each in streams):
        pytest.fail("a stream was cut or wrong, and the mark excuses only the gap")
    assert longest_gap_s(streams) < 20


def gap_when_a_stage_is_lost_s(etcd_out_s: float) -> float:
    sim = cluster(40e-6)
    streams = [sim.submit_job(job(sim.rng, "a", max_tokens=100), retries=False) for _ in range(10)]
    sim.run_for(6)

    sim.crash(sim.stage(2))
    sim.etcd.stop()
    sim.run_for(etcd_out_s)
    sim.etcd.start()
    sim.finish()

    return longest_gap_s(streams)


def test_a_stage_that_is_lost_during_a_quick_election_keeps_its_bound():
    assert gap_when_a_stage_is_lost_s(etcd_out_s=0.5) <= 2.5


@known_issue("T2330")
def test_a_stage_that_is_lost_during_a_slow_election_keeps_its_bound():
    assert gap_when_a_stage_is_lost_s(etcd_out_s=5) <= 2.5


@known_issue("T2210")
def test_workers_that_all_keep_pausing_leave_no_gap_of_30_s():
    for seed in range(6):
        for pause_s in (3, 2):
            _, streams = starved(pause_s, seed)
            assert longest_gap_s(streams) < 30, (pause_s, seed)


@known_issue("T2211")
def test_a_resume_of_150_tokens_with_no_fingerprint_is_checked_within_15_s_by_a_ring_that_does_not_draft():
    sim = cluster(40e-6)
    broken = job(sim.rng, "a", max_tokens=150)

    replay = sim.submit_job(replay_of(broken, tuple(sim.unsplit(broken)), is_scored=False))
    sim.finish()

    assert replay.arrivals_s[-1] - replay.sent_s < 15
