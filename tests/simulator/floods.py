"""Floods of requests, and how a cluster comes through them."""

from random import Random

from relay.placement.terms import Reason
from tests.simulator.load import cluster, ended_after_s, job
from tools.simulator import Simulation
from tools.simulator.client import Stream

ROW_S, PROMPT_TOKENS, OUTPUT_TOKENS = 0.003, 60, 40
CAPACITY = 1 / (ROW_S * (PROMPT_TOKENS + OUTPUT_TOKENS))  # Completions a second, if steps cost nothing.
REFUSAL_S = 1  # How late a 429 may be.


def cold_cluster(**settings) -> Simulation:
    """No page survives a stage: it has no partner, and no disk."""
    usual = {"max_queue_s": 10, "capacity_pages": 8000, "spares": 0, "disk_bytes": 0, "poison": False}
    return cluster(ROW_S, **usual | settings)


def offer(sim: Simulation, multiple: float, for_s: float, *, retries: bool = False) -> list[Stream]:
    per_s, rng = multiple * CAPACITY, sim.rng
    tenants = (f"t{int(40 * rng.random() ** 3)}" for _ in range(int(per_s * for_s)))
    jobs = (job(rng, tenant, PROMPT_TOKENS, OUTPUT_TOKENS) for tenant in tenants)
    return [sim.submit_job(each, number / per_s, retries=retries) for number, each in enumerate(jobs)]


def under_way(sim: Simulation) -> list[Stream]:
    return [each for each in sim.streams if each.tokens and not each.ended()]


def cold_stall_s(sim: Simulation) -> float:
    return 5 + 1.3 * sum(each.length for each in under_way(sim)) * sim.profile.layer_row_us / 1e6


def assert_recovers_in_time(sim: Simulation) -> None:
    """With no partner: in 5 s, and 1.3 times the work of the rows that were lost."""
    lengths = {each: len(each.tokens) for each in under_way(sim)}
    sim.crash(name := sim.stage(2))
    sim.restart(name)
    sim.run_for(cold_stall_s(sim))

    assert lengths
    assert all(each.ended() or len(each.tokens) > before + 1 for each, before in lengths.items())


def count_served(sim: Simulation) -> int:
    return sum(bool(each.tokens) for each in sim.streams)


def assert_no_error_after_a_200(sim: Simulation, least_served: int) -> None:
    assert not any(each.accepted_s and each.failures for each in sim.streams)
    assert_refuses_only_as_full_and_in_time(sim, least_served)


def assert_refuses_only_as_full_and_in_time(sim: Simulation, least_served: int) -> None:
    assert {reason for each in sim.streams for _, reason in each.failures} <= {Reason.FULL}
    assert count_served(sim) >= least_served
    assert max(ended_after_s(sim.streams), default=0) < sim.max_queue_s + REFUSAL_S
    waiting = (each for each in sim.streams if not (each.accepted_s or each.failures))
    assert all(sim.clock.now_s - each.sent_s < sim.max_queue_s + REFUSAL_S for each in waiting)


def flood(sim: Simulation, prompt_tokens: int, output_tokens: int) -> None:
    rng = Random(0)
    for number in range(400):
        tenant = f"t{int(40 * rng.random() ** 3)}"
        sim.submit_job(job(rng, tenant, prompt_tokens, output_tokens), number / 13, retries=False)
    sim.run_for(31)


def audits_flood(seed: int, for_s: float, *, until_begun: bool = True, **settings) -> Simulation:
    """As the audit's `flood-cold`. By default it returns when every request has begun or ended."""
    usual = {"max_queue_s": 10, "capacity_pages": 20_000, "spares": 0, "disk_bytes": 0, "poison": False}
    sim, rng = cluster(0.0004, seed=seed, **usual | settings), Random(seed)
    at_s = quiet_s = 0.0
    while (at_s := at_s + rng.expovariate(24)) < for_s:
        (rank,) = rng.choices(range(40), [1 / (rank + 1) for rank in range(40)])
        sim.submit_job(job(rng, f"t{rank}", 238, 128), at_s, retries=False)
        if at_s >= quiet_s:
            sim.submit_job(job(rng, "quiet", 238, 128), at_s, retries=False)
            quiet_s += 10
    if until_begun:
        sim.run_until(lambda: all(each.tokens or each.failures for each in sim.streams))
    return sim
