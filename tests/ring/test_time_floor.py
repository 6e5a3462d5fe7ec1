"""A modelled step overlaps the worker's own work, but its output is never early."""

import asyncio
import time
from functools import partial
from itertools import combinations, pairwise
from random import Random

from relay.backend.interface import Sampling
from relay.cluster.plan import Peer, Plan, StageSpec
from relay.ring.interface import Forward
from relay.ring.messages import Cost, Job, Submit
from relay.speculation.config import SpeculationConfig
from relay.worker.assignment import Assignment
from relay.worker.delay_line import DelayLine
from relay.worker.loading import load
from relay.worker.modelled_cost import ModelledCost
from relay.worker.stage_runner import StageRunner
from tools.simulator.models import timeless_constraints, tiny_checkpoint

LAYER = Cost(0.0025, 0.0002)


def first_stage_of_two(layer: Cost = LAYER) -> StageRunner:
    model = tiny_checkpoint()
    runner = StageRunner(
        partial(load, model, None), SpeculationConfig("off"), ModelledCost(layer), timeless_constraints(model)
    )
    cuts = pairwise((0, 1, model.config.layers))
    stages = tuple(StageSpec(Peer(f"w{first}", first, "", ""), first, stop, layer) for first, stop in cuts)
    assignment = Assignment(Plan(0, 1, 1, stages, 64), 0)
    runner.prepare(assignment.shard)
    runner.assign(assignment, 0)
    return runner


def test_a_worker_that_wakes_late_loses_no_time_and_gains_none() -> None:
    runner, random, free_s, now_s, steps = first_stage_of_two(), Random(0), 0.01, 0.0, 0
    runner.advance(now_s)
    runner.receive(Submit(1, 1, Job("tenant", (1,) * 200, 4, Sampling(seed=1)), ()), 0, now_s := free_s)
    while steps < 4:
        now_s = max(now_s, runner.wake_s) + random.uniform(0, LAYER.step_s / 2)
        effects, not_before_s = runner.advance(now_s)
        for batch in (effect.message for effect in effects if isinstance(effect, Forward)):
            free_s, steps = free_s + LAYER.of(len(batch.windows[0].tokens)), steps + 1
            assert abs(not_before_s - free_s) < 1e-9


def test_a_batch_that_passes_a_chunk_that_has_yet_to_leave_says_so() -> None:
    """It comes back first, and the chunk would otherwise be taken for lost."""
    runner, now_s, leaving = first_stage_of_two(Cost(0.01, 0.004)), 0.0, []
    runner.receive(Submit(1, 1, Job("tenant", (1,) * 400, 4, Sampling(seed=1)), ()), 0, now_s)
    while now_s < 1:
        effects, not_before_s = runner.advance(now_s := max(now_s, runner.wake_s))
        leaving += [(max(now_s, not_before_s), each.message) for each in effects if isinstance(each, Forward)]

    passed = [
        (first, then) for (first_s, first), (then_s, then) in combinations(leaving, 2) if then_s < first_s
    ]
    assert passed and all(then.cleared < first.serial for first, then in passed)


def test_held_effects_leave_in_order_and_never_early() -> None:
    async def run() -> None:
        left: asyncio.Queue[tuple[list[float], float]] = asyncio.Queue()
        line = DelayLine(lambda effects: left.put_nowait((effects, time.monotonic())))

        def emit() -> list[float]:
            random, dues_s = Random(0), [time.monotonic()]
            for _ in range(200):
                dues_s.append(dues_s[-1] + random.uniform(1e-5, 0.001))
                line.put([dues_s[-1]], dues_s[-1])
                time.sleep(random.uniform(0, 0.001))
            return dues_s[1:]

        dues_s, seen = await asyncio.to_thread(emit), []
        while len(seen) < len(dues_s):
            effects, left_s = await asyncio.wait_for(left.get(), 30)
            assert all(due_s <= left_s for due_s in effects)
            seen += effects
        assert seen == dues_s

    asyncio.run(run())


def test_an_effect_that_was_due_at_once_is_not_passed_while_the_loop_is_busy() -> None:
    async def run() -> None:
        left: asyncio.Queue[list[str]] = asyncio.Queue()
        line = DelayLine(left.put_nowait)
        line.put(["first"], 0)
        line.put(["second"], due_s := time.monotonic() + 0.05)
        while time.monotonic() <= due_s:
            pass

        seen = await left.get()
        assert seen + ([] if len(seen) == 2 else await left.get()) == ["first", "second"]

    asyncio.run(run())
