"""A stage's pages reach its twin, once each, and never at the price of the link."""

from functools import partial

from relay.backend.interface import PAGE_SLOTS, Sampling
from relay.cluster.plan import Peer, Plan, StageSpec
from relay.ring.messages import Cost, Job, Submit
from relay.speculation.config import SpeculationConfig
from relay.store.copies import ROUND_S, Pages
from relay.worker.assignment import Assignment
from relay.worker.loading import load
from relay.worker.modelled_cost import ModelledCost
from relay.worker.stage_runner import StageRunner
from tools.simulator.models import timeless_constraints, tiny_checkpoint

COST = Cost(0.02, 0)
PROMPT_PAGES = 5
JOB = Job("tenant", (1,) * PROMPT_PAGES * PAGE_SLOTS, 400, Sampling(seed=1))


def start_generation(runner: StageRunner, generation: int, now_s: float) -> StageRunner:
    worker, twin = (Peer(name, 1, "perth", name) for name in ("worker", "twin"))
    spec = StageSpec(worker, 0, tiny_checkpoint().config.layers, COST, twin)
    assignment = Assignment(Plan(0, generation, generation, (spec,), 64), 0)
    runner.prepare(assignment.shard)
    runner.assign(assignment, now_s)
    return runner


def idle() -> StageRunner:
    model = tiny_checkpoint()
    runner = StageRunner(
        partial(load, model, None), SpeculationConfig("off"), ModelledCost(COST), timeless_constraints(model)
    )
    return start_generation(runner, 1, now_s=0)


def serving() -> StageRunner:
    runner = idle()
    runner.receive(Submit(1, 1, JOB, ()), 0, 0)
    return runner


def mirrored(runner: StageRunner, twin: StageRunner, from_s: float, until_s: float) -> list[bytes]:
    """The keys of the pages that are sent."""
    keys, now_s = [], from_s
    while (now_s := max(now_s, runner.wake_s)) < until_s:
        for sent in (effect for effect in runner.advance(now_s).effects if isinstance(effect, Pages)):
            keys += sent.keys
            for reply in twin.receive(sent, 0, now_s):
                runner.receive(reply.message, 0, now_s)
    return keys


def test_pages_wait_for_a_twin_that_is_behind_instead_of_overflowing_its_link() -> None:
    runner, twin = serving(), idle()
    runner.store.partner_is_behind = True
    assert mirrored(runner, twin, 0, 1) == []
    runner.store.partner_is_behind = False
    assert len(mirrored(runner, twin, 1, 2)) >= PROMPT_PAGES


def test_after_a_failover_the_twin_is_sent_nothing_that_it_has() -> None:
    runner, twin = serving(), idle()
    before = mirrored(runner, twin, 0, 1)
    assert len(before) >= PROMPT_PAGES
    start_generation(runner, 2, now_s=1).receive(Submit(2, 2, JOB, ()), 0, 1)
    after = mirrored(runner, twin, 1, 1 + 3 * ROUND_S)
    assert after and len({*before, *after}) == len(before) + len(after)


def test_a_twin_that_has_lost_its_pages_asks_for_them() -> None:
    runner = serving()
    lost = mirrored(runner, idle(), 0, 1)
    assert set(lost) <= set(mirrored(runner, idle(), 1, 1 + 2 * ROUND_S))


def test_a_stage_says_that_its_twin_is_synced_only_on_the_twins_own_word() -> None:
    runner, deaf = serving(), idle()
    deaf.store = None
    assert len(mirrored(runner, deaf, 0, 2)) >= PROMPT_PAGES
    backup = runner.store.backup
    assert not backup.is_synced and backup.pages >= PROMPT_PAGES and not backup.copied

    mirrored(runner, idle(), 2, 3 + ROUND_S)
    assert runner.store.backup.is_synced and runner.store.backup.copied == runner.store.backup.pages > 0
