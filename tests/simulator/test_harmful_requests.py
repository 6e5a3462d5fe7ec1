"""A request that brings a stage down, for whatever cause, is ended alone. Bad luck ends nobody."""

from functools import partial

import pytest
from msgspec.structs import replace

from relay.backend.interface import Sampling
from relay.placement.terms import Reason
from relay.ring.messages import Job
from tests.simulator.fragile import FATAL_POSITION, FATAL_SEED, crash_and_restart, fragile_cluster
from tests.simulator.stories import assert_exact_and_freed
from tools.simulator import Simulation

pytestmark = pytest.mark.long


@pytest.mark.parametrize(
    ("neighbours", "hangs", "layout"),
    [(1, False, {}), (40, False, {}), (5, True, {}), (5, False, {"stages": 1}), (5, True, {"standby": True})],
)
def test_a_request_that_keeps_killing_a_stage_is_ended_and_its_neighbours_go_on(neighbours, hangs, layout):
    sim, dead = fragile_cluster(hangs=hangs, **layout)
    others = [sim.submit((1, 2, number), max_tokens=150) for number in range(neighbours)]
    harmful = sim.submit_job(Job("mallory", (1, 2, 3), 50, Sampling(FATAL_SEED)))

    sim.run_until(lambda: harmful.failures, limit_s=120)
    harmful.cancel()
    sim.finish()

    assert [reason for _, reason in harmful.failures] == [Reason.HARMFUL]
    assert harmful.tokens == sim.unsplit(harmful.job)[: len(harmful.tokens)]
    assert len(dead) <= 5
    assert [(each.tokens, each.failures) for each in others] == [
        (sim.unsplit(each.job), []) for each in others
    ]


@pytest.mark.parametrize("hangs", [False, True])
@pytest.mark.parametrize("seed", range(3))
def test_twins_lose_no_more_workers_to_it_than_one_ring_would(seed, hangs):
    sim, dead = fragile_cluster(hangs=hangs, standby=True, seed=seed)
    for number in range(5):
        sim.submit((1, 2, number), max_tokens=150)
    harmful = sim.submit_job(Job("mallory", (1, 2, 3), 50, Sampling(FATAL_SEED)))
    sim.run_until(lambda: harmful.failures, limit_s=120)
    assert len(dead) <= 5


def test_a_harmful_request_that_is_cancelled_and_sent_again_is_found_and_then_refused():
    sim, dead = fragile_cluster()
    sim.submit((1, 2, 3), max_tokens=300)
    for _ in range(8):
        harmful, before = sim.submit_job(Job("mallory", (1, 2, 3), 50, Sampling(FATAL_SEED))), len(dead)
        sim.run_until(lambda harmful=harmful, before=before: len(dead) > before or harmful.failures)
        harmful.cancel()
        sim.run_for(5)

    assert len(dead) <= 5 and harmful.failures == [(harmful.sent_s, Reason.HARMFUL)]


def test_a_harmful_request_that_is_sent_for_ever_kills_ever_more_rarely():
    sim, dead = fragile_cluster()
    while sim.clock.now_s < 300:
        harmful = sim.submit_job(Job("mallory", (1, 2, 3), 50, Sampling(FATAL_SEED)))
        sim.run_until(lambda harmful=harmful: harmful.failures, limit_s=120)
        harmful.cancel()
        sim.run_for(5)

    assert len(dead) <= 10


def test_harmful_requests_cannot_shield_each_other():
    sim, _ = fragile_cluster()
    other = sim.submit((1, 2, 3), max_tokens=150)
    harmful = [sim.submit_job(Job("mallory", (1, 2, n), 50, Sampling(FATAL_SEED))) for n in range(3)]

    while left := [each for each in harmful if not each.cancelled]:
        sim.run_until(lambda: any(each.failures for each in left), limit_s=120)
        next(each for each in left if each.failures).cancel()
    sim.finish()

    assert [reason for each in harmful for _, reason in each.failures] == [Reason.HARMFUL] * 3
    assert (other.tokens, other.failures) == (sim.unsplit(other.job), [])


@pytest.mark.parametrize("streams", [1, 20])
@pytest.mark.parametrize("gap_s", [0.05, 0.4, 2.0])
def test_streams_that_live_through_failure_after_failure_are_never_blamed(streams, gap_s):
    sim = Simulation(spares=2)
    for number in range(streams):
        sim.submit([number + 1] * 200, max_tokens=60)

    for number in range(12):
        sim.run_until(lambda: sim.is_whole)
        sim.run_for(gap_s)
        crash_and_restart(sim, sim.stage(number % 4))
        sim.run_until(lambda: not sim.is_whole)

    assert_exact_and_freed(sim)
    assert not [reason for stream in sim.streams for _, reason in stream.failures if reason == Reason.HARMFUL]


@pytest.mark.parametrize(
    "changes",
    [
        {"prediction": (2**20,)},
        {"prediction": (1,) * 2**16},
        {"prompt": ()},
        {"max_tokens": 2**30},
        {"sampling": Sampling(1, stop_tokens=(2**20,))},
        {"sampling": Sampling(1, logit_bias=((1, 1.0),) * 2**16)},
    ],
    ids=range(6),
)
def test_a_job_that_a_stage_cannot_run_is_refused_alone_and_drops_no_link(changes):
    sim = Simulation()
    other = sim.submit((1, 2, 3), max_tokens=60)
    sim.run_until(lambda: other.tokens)

    bad = sim.submit_job(replace(other.job, **changes))
    sim.run_until(lambda: bad.failures, limit_s=2)
    bad.cancel()

    assert bad.failures[0][1] == Reason.INVALID_JOB
    assert sim.gateways["gateway-0"].placer.recoveries == 0
    sim.finish()
    assert (other.tokens, other.failures) == (sim.unsplit(other.job), [])


def send_variants(sim: Simulation, dead: set, *, cancels: bool, between=lambda: None) -> None:
    for turn in range(30):
        job, before = Job("mallory", (1, 2, 3 + turn), 50, Sampling(FATAL_SEED)), len(dead)
        harmful = sim.submit_job(job, retries=False)
        sim.run_until(lambda h=harmful, b=before: (cancels and len(dead) > b) or h.failures, limit_s=120)
        harmful.cancel()
        sim.run_for(4)
        between()


@pytest.mark.parametrize("cancels", [True, False])
def test_a_sender_who_changes_its_harmful_request_each_time_is_barred_and_nobody_else_is(cancels):
    sim, dead = fragile_cluster(stages=2)
    send_variants(sim, dead, cancels=cancels)

    other = sim.submit((1, 2, 3), max_tokens=20)
    sim.run_until(other.ended)

    assert len(dead) <= 10
    assert (other.tokens, other.failures) == (sim.unsplit(other.job), [])


def send_harmless(sim: Simulation) -> None:
    harmless = sim.submit_job(Job("mallory", (4, 5), 20, Sampling(1)), retries=False)
    sim.run_until(lambda: harmless.failures or harmless.ended())
    sim.run_for(4)


@pytest.mark.parametrize(
    ("cancels", "standby", "most_dead"),
    [(True, False, 10), (False, False, 10), (True, True, 10), (False, True, 12)],
)
def test_a_sender_who_mixes_harmless_requests_with_its_harmful_ones_is_barred(cancels, standby, most_dead):
    sim, dead = fragile_cluster(stages=2, standby=standby)
    send_variants(sim, dead, cancels=cancels, between=partial(send_harmless, sim))

    assert len(dead) <= most_dead


@pytest.mark.parametrize("decoys", [0, 5])
def test_a_sender_who_never_pauses_and_hides_among_its_harmless_requests_is_barred(decoys):
    sim, dead = fragile_cluster(stages=2, spares=2)
    for turn in range(60):
        jobs = [Job("mallory", (4, turn, number), 50, Sampling(number)) for number in range(decoys)]
        jobs += [
            Job("mallory", (5, turn), 2, Sampling(1)),
            Job("mallory", (1, 2, turn), 50, Sampling(FATAL_SEED)),
        ]
        sent = [sim.submit_job(job, retries=False) for job in jobs]
        sim.run_for(3)
        for each in sent:
            each.cancel()

    other = sim.submit((1, 2, 3), max_tokens=20)
    sim.run_until(other.ended)

    assert len(dead) <= 15
    assert (other.tokens, other.failures) == (sim.unsplit(other.job), [])


@pytest.mark.parametrize("gap_s", [0.05, 0.4, 2.0])
def test_a_tenant_whose_clients_give_up_at_failure_after_failure_is_never_refused(gap_s):
    sim = Simulation(stages=2, spares=2)
    for turn in range(12):
        sim.run_until(lambda: sim.is_whole)
        sent = [sim.submit_job(Job("alice", (turn, n), 150, Sampling(n))) for n in range(3)]
        sim.run_for(gap_s)
        crash_and_restart(sim, sim.stage(turn % 2))
        sim.run_until(lambda: not sim.is_whole)
        for each in sent:
            each.cancel()
    sim.run_for(5)
    last = sim.submit_job(Job("alice", (1, 2, 3), 20, Sampling(1)), retries=False)
    sim.run_until(lambda: last.failures or last.ended())

    assert last.tokens == sim.unsplit(last.job)
    sim.run_until(lambda: not any(w.used_pages for w in sim.workers.values() if w.process.running))


def test_many_jobs_that_are_abandoned_at_a_failure_free_their_pages_as_soon_as_one_would():
    sim = Simulation(stages=4, spares=2)
    for turn, count in enumerate((1, 60)):
        sent = [sim.submit_job(Job("alice", (turn, n), 150, Sampling(n))) for n in range(count)]
        sim.run_for(0.5)
        crash_and_restart(sim, sim.stage(turn))
        sim.run_until(lambda: not sim.is_whole)
        for each in sent:
            each.cancel()
        sim.run_until(lambda: sim.is_whole)

    sim.run_for(10)

    assert not any(each.used_pages for each in sim.workers.values() if each.process.running)


def test_a_client_that_gives_up_at_every_failure_is_never_blamed_while_its_other_requests_end():
    sim = Simulation(stages=2, spares=2)
    for turn in range(8):
        unlucky = sim.submit((1, 2, turn), max_tokens=150)
        sim.run_until(lambda unlucky=unlucky: unlucky.tokens)
        crash_and_restart(sim, sim.stage(turn % 2))
        unlucky.cancel()
        sim.run_for(5)
        sim.run_until(sim.submit((3, turn), max_tokens=4).ended)

    assert not any(stream.failures for stream in sim.streams)


def test_a_job_that_is_sent_again_and_abandoned_before_it_begins_is_not_retried():
    sim = Simulation(stages=2, spares=2)
    jobs = [Job("alice", (turn, 7), 400, Sampling(turn), speculate=False) for turn in range(4)]
    for job in jobs:
        sim.run_for(8)
        sent = sim.submit_job(job)
        sim.run_for(2)
        crash_and_restart(sim, sim.stage(1))
        sim.run_for(0.7)
        sent.cancel()
    again = sim.submit_job(jobs[0])
    sim.run_for(0.05)
    again.cancel()
    other = sim.submit_job(Job("bob", (1, 2, 3), 20, Sampling(1)), after_s=5)
    sim.run_until(other.ended)

    assert (other.tokens, other.failures) == (sim.unsplit(other.job), [])


def test_a_request_that_a_stop_ends_early_is_cleared_by_each_whole_answer():
    sim, probe = Simulation(stages=2, spares=2), Job("monitor", (1, 2, 3), 50, Sampling(1), speculate=False)
    for turn in range(8 * 6):
        (sent := sim.submit_job(probe, retries=False)).stop_after = 2
        if turn % 6 == 5:
            sim.run_for(0.02)
            crash_and_restart(sim, sim.stage(1))
        sim.run_until(sent.ended)
        sim.run_for(1)

    assert not any(each.failures for each in sim.streams)


def test_a_harmful_request_is_found_though_a_stop_ends_it_just_before_the_harm():
    sim, dead = fragile_cluster(stages=2, spares=2)
    job = Job("mallory", (1, 2, 3), 50, Sampling(FATAL_SEED), speculate=False)
    for _ in range(12):
        (sent := sim.submit_job(job, retries=False)).stop_after = FATAL_POSITION - len(job.prompt)
        sim.run_until(sent.ended)
        sim.run_for(3)

    assert Reason.HARMFUL in refusals(sim, "mallory") and len(dead) < 12


def refusals(sim: Simulation, tenant: str) -> list[Reason]:
    return [reason for each in sim.streams if each.job.tenant == tenant for _, reason in each.failures]


def test_callers_with_no_name_are_not_barred_together_whatever_some_of_them_meet():
    sim = Simulation(stages=2, spares=2)
    for turn in range(6):
        unlucky = sim.submit_job(Job("", (1, 2, turn), 150, Sampling(turn)), retries=False)
        sim.run_until(lambda each=unlucky: each.tokens or each.failures)
        crash_and_restart(sim, sim.stage(turn % 2))
        sim.run_for(0.2)
        unlucky.cancel()
        sim.run_for(5)

    assert not refusals(sim, "")


def test_a_tenant_that_gives_up_at_each_failure_of_a_ring_that_fails_anyway_is_not_barred():
    sim = Simulation(stages=2, spares=2)
    for turn in range(6):
        unlucky = sim.submit_job(Job("alice", (1, 2, turn), 400, Sampling(turn)), retries=False)
        sim.run_for(6 - 0.75 * turn)
        crash_and_restart(sim, sim.stage(turn % 2))
        sim.run_for(0.2)
        unlucky.cancel()
        sim.run_for(3)

    assert not refusals(sim, "alice")


@pytest.mark.parametrize("later_s", [0, 100])
def test_a_request_is_not_ended_for_what_its_tenants_last_one_did(later_s):
    sim, _ = fragile_cluster(stages=2, spares=2)
    harmful = sim.submit_job(Job("alice", (1, 2, 3), 50, Sampling(FATAL_SEED)), retries=False)
    sim.run_until(lambda: harmful.failures, limit_s=120)
    sim.run_for(later_s)

    unlucky = sim.submit_job(Job("alice", (4, 5), 40, Sampling(1)), retries=False)
    sim.run_until(lambda: unlucky.tokens)
    crash_and_restart(sim, sim.stage(1))
    sim.run_for(5)
    sim.submit_job(Job("alice", (6, 7), 20, Sampling(1)), retries=False)
    sim.finish()

    assert refusals(sim, "alice") == [Reason.HARMFUL]
    assert unlucky.tokens == sim.unsplit(unlucky.job)


def test_a_job_that_is_refused_for_its_tenants_bar_keeps_no_suspect_waiting():
    sim, _ = fragile_cluster(stages=2, spares=2)
    jobs = [Job("mallory", (1, 2, 3 + turn), 50, Sampling(FATAL_SEED)) for turn in range(2)]
    for job in jobs:
        sim.run_until(sim.submit_job(job, retries=False).ended, limit_s=120)
        sim.run_for(4)
    unlucky = sim.submit_job(Job("alice", (4, 5), 60, Sampling(1), speculate=False), retries=False)
    for stage in range(2):
        had = len(unlucky.tokens)
        sim.run_until(lambda had=had: len(unlucky.tokens) > had)
        crash_and_restart(sim, sim.stage(stage))
        sim.run_until(lambda: not sim.is_whole)
        sim.run_for(0.3)
        sim.run_until(lambda: sim.is_whole)
        again = sim.submit_job(jobs[0], retries=False) if stage else None
    sim.run_for(30)

    assert again and [reason for _, reason in again.failures] == [Reason.FULL]
    assert unlucky.tokens == sim.unsplit(unlucky.job)


@pytest.mark.parametrize(("between_s", "is_barred"), [(5, True), (600, False)])
def test_two_harmful_jobs_in_ten_minutes_bar_their_tenant_for_ten_minutes(between_s, is_barred):
    sim, _ = fragile_cluster(stages=1)
    for turn in range(2):
        job = Job("mallory", (1, 2, turn), 50, Sampling(FATAL_SEED))
        sim.run_until(sim.submit_job(job, turn * between_s, retries=False).ended, limit_s=720)
    harmless = Job("mallory", (4, 5), 20, Sampling(1))
    soon, later = (sim.submit_job(harmless, at_s * is_barred + 5, retries=False) for at_s in (590, 600))
    sim.finish(limit_s=720)

    assert (bool(soon.tokens), later.tokens) == (not is_barred, sim.unsplit(harmless))
    assert sim.gateways["gateway-0"].placement_counts.tenants_barred == is_barred


def run_to(sim: Simulation, streams: list, tokens: int) -> None:
    sim.run_until(lambda: all(len(each.tokens) >= tokens or each.failures for each in streams), limit_s=120)


def fail_and_recover(sim: Simulation, streams: list) -> None:
    crash_and_restart(sim, sim.stage(1))
    sim.run_until(lambda: not sim.is_whole)
    sim.run_for(0.3)
    run_to(sim, streams, max(len(each.tokens) for each in streams) + 1)


def test_requests_that_are_sent_again_after_two_failures_run_side_by_side():
    sim = Simulation(stages=2, spares=2)
    jobs = [Job("", (1, number), 150, Sampling(7), speculate=False) for number in range(6)]
    run_to(sim, first := [sim.submit_job(job, retries=False) for job in jobs], 110)
    fail_and_recover(sim, first)
    crash_and_restart(sim, sim.stage(1))
    for each in first:
        each.cancel()
    sim.run_for(20)

    again = [sim.submit_job(job, retries=False) for job in jobs]
    sim.run_until(lambda: any(len(each.tokens) >= 20 for each in again))

    assert all(each.tokens for each in again)


def test_a_request_whose_tries_meet_failures_at_different_tokens_is_not_harmful():
    sim, job = Simulation(stages=2, spares=2), Job("", (1, 2), 300, Sampling(7), speculate=False)
    for tokens in (125, 100, 75, 50, 25):
        run_to(sim, [sent := sim.submit_job(job, retries=False)], tokens)
        fail_and_recover(sim, [sent])
        sent.cancel()
        sim.run_for(10)

    assert not refusals(sim, "")


def test_an_outage_does_not_lengthen_the_time_that_a_suspect_is_kept_away():
    sim = Simulation(stages=2, spares=0, holds_any_layers=False)
    lone = sim.submit_job(Job("", (1, 2), 60, Sampling(7), speculate=False), retries=False)
    run_to(sim, [lone], 10)
    for _ in range(2):
        fail_and_recover(sim, [lone])
    sim.crash(name := sim.stage(1))
    sim.run_for(25)
    had = len(lone.tokens)

    sim.restart(name)
    sim.run_for(15)

    assert len(lone.tokens) > had and not lone.failures
