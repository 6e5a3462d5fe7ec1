"""Speculation stops when it does not pay. Speeds are in virtual time, at the costs of an 8B."""

import time
from functools import partial
from random import Random
from statistics import median

import pytest

from relay.backend.interface import Sampling
from relay.cluster.plan import Peer, Plan, StageSpec
from relay.model.checkpoint import open_checkpoint
from relay.options import ServingOptions
from relay.ring.drafting.slowdown_guard import SlowdownGuard
from relay.ring.interface import Respond
from relay.ring.messages import Commits, Cost, Job, Submit
from relay.speculation.config import SpeculationConfig
from relay.speculation.drafters import draft_model
from relay.speculation.tree import forest
from relay.speculation.tree.forest import Forest
from relay.speculation.tree.nodes import SequenceInfo
from relay.testbed.profile import Profile
from relay.worker.assignment import Assignment
from relay.worker.loading import load, time_one_layer
from relay.worker.modelled_cost import ModelledCost
from relay.worker.process import stopwatch_for
from relay.worker.stage_runner import StageRunner
from tests.simulator.drafters import speed_after_a_long_prompt
from tests.speculation.heads import _write_eagle3
from tools.random_model import write_random_checkpoint
from tools.simulator import Simulation, simulation
from tools.simulator.models import timeless_constraints, toy_checkpoint, unsplit
from tools.simulator.oracle_drafter import Answers

pytestmark = pytest.mark.long

FLOOR, LAYERS = 0.95, 8
HARBOURLINE, LAN = (20, 50, 60, 30), (1, 1, 1, 1)
SHARES_OF_A_STAGE = {"head": 0.17, "sibling": 0.6}


@pytest.fixture
def on_over_off(tmp_path, monkeypatch):
    """The least of the median, the slowest and the total. The drafter runs, but an oracle answers."""
    checkpoint = open_checkpoint(write_random_checkpoint(tmp_path / "model", layers=LAYERS, context=4096))

    def compare(kind, hit_rate, *, streams, tokens, shared=0, own=16, hops=HARBOURLINE, pages=2**14, hard=()):
        layers = 3 if kind == "head" else 1
        draft = write_random_checkpoint(tmp_path / "draft", seed=1, layers=layers, context=4096)
        draft = _write_eagle3(draft, False) if kind == "head" else draft
        rng, answers = Random(0), Answers(Random(0), 64, hit_rate, claim=0.5)
        monkeypatch.setattr(draft_model.TrainedDrafter, "_read_out", lambda *it: answers.choices(it[-1])[:2])
        monkeypatch.setattr(draft_model, "work_in_layers", lambda *_: SHARES_OF_A_STAGE[kind] * LAYERS / 4)
        monkeypatch.setattr(simulation, "ServingOptions", partial(ServingOptions, draft_model=draft))
        start = tuple(rng.choices(range(64), k=shared))
        prompts = [(*start, *rng.choices(range(64), k=own)) for _ in range(streams)]
        jobs = [Job("tenant", prompt, tokens, Sampling(1 + n, 2.0)) for n, prompt in enumerate(prompts)]

        def speeds(mode):
            sim = Simulation(
                profile=Profile(hops_ms=hops, layer_step_ms=10, layer_row_us=1100),
                speculation=SpeculationConfig.parse(mode),
                checkpoint=checkpoint,
                poison=False,
                spares=0,
                capacity_pages=pages,
                disk_bytes=0,
            )
            if shared:
                sim.submit_job(Job("tenant", start, 1, Sampling(0), speculate=False))
                sim.finish()
            began_s, sent = sim.clock.now_s, [sim.submit_job(job, n / streams) for n, job in enumerate(jobs)]
            sim.finish()
            for n, stream in enumerate(sent):
                text = (*stream.job.prompt, *stream.tokens)
                answers.by_seed[1 + n] = [(token + 32 * (n in hard)) % 64 for token in text]
            each = [1 / (stream.arrivals_s[-1] - stream.sent_s) for stream in sent]
            return median(each), min(each), 1 / (max(stream.arrivals_s[-1] for stream in sent) - began_s)

        off = speeds("off")
        return min(ours / theirs for ours, theirs in zip(speeds("adaptive"), off, strict=True))

    return compare


def test_a_sibling_keeps_up_on_a_ring_with_a_small_cache(on_over_off):
    assert on_over_off("sibling", 0.45, streams=24, tokens=160, own=60, pages=512) >= FLOOR


def test_a_head_keeps_up_over_cached_prompts_and_short_answers(on_over_off):
    assert on_over_off("head", 0.75, streams=16, tokens=24, shared=600, hops=LAN) >= FLOOR


def test_a_sibling_that_is_never_right_keeps_up_over_short_answers():
    on, off = (speed_after_a_long_prompt(mode, 8, hit_rate=0, tokens=16) for mode in ("adaptive", "off"))

    assert on >= FLOOR * off


def test_a_middling_drafter_keeps_up_on_a_busy_ring(on_over_off):
    assert on_over_off("sibling", 0.3, streams=24, tokens=96, own=60, hops=LAN) >= FLOOR


def test_one_stage_stops_tending_trees_for_a_text_that_nothing_predicts(monkeypatch):
    """Virtual time does not charge for that work. So it is counted, and the stopwatch shows 15% of a step."""
    job, commits, commit = Job("tenant", (1, 2, 3), 400, Sampling(1, 2.0)), [], forest._commit
    monkeypatch.setattr(forest, "_commit", lambda *given: commits.append(1) or commit(*given))
    monkeypatch.setattr(
        simulation, "StageRunner", partial(StageRunner, stopwatch=lambda: len(commits) * 0.003)
    )
    counted, count = [], SlowdownGuard.on_commit
    monkeypatch.setattr(SlowdownGuard, "on_commit", lambda *given: counted.append(1) or count(*given))
    sim = Simulation(stages=1, checkpoint=toy_checkpoint())
    stream = sim.submit_job(job)
    sim.finish()

    assert stream.tokens == sim.unsplit(job)
    assert len(commits) < job.max_tokens / 2
    assert len(counted) < job.max_tokens / 2


def test_a_workers_own_stopwatch_stops_the_toys_trees_too(monkeypatch):
    """Nothing is modelled. The ring's clock is this thread's processor time, so a busy machine only helps."""
    model, floor, commits, commit = toy_checkpoint(), ModelledCost(Cost(0, 0)), [], forest._commit
    monkeypatch.setattr(forest, "_commit", lambda *given: commits.append(1) or commit(*given))
    loader, speculation = partial(load, model, None), SpeculationConfig("adaptive")
    runner = StageRunner(
        loader, speculation, floor, timeless_constraints(model), stopwatch=stopwatch_for(floor)
    )
    stage = StageSpec(Peer("w", 0, "", ""), 0, model.config.layers, time_one_layer(model))
    assignment = Assignment(Plan(0, 1, 1, (stage,), 256), 0)
    runner.prepare(assignment.shard)
    runner.assign(assignment, time.thread_time())

    for ticket in range(2):  # The first compiles the kernels, and measures the costs.
        job, tokens = Job("tenant", (1, 2, 3), 400, Sampling(1 + ticket, 2.0)), []
        commits.clear()
        runner.receive(Submit(1, ticket, job, ()), 0, time.thread_time())
        while len(tokens) < job.max_tokens or runner.is_mid_step:
            for effect in runner.advance(time.thread_time()).effects:
                if isinstance(effect, Respond) and isinstance(effect.message, Commits):
                    tokens += [token for each in effect.message.commits for token in each.tokens]

    assert tokens == unsplit(model, job)
    assert len(commits) < job.max_tokens / 2


def test_trees_that_were_left_alone_still_find_the_text_that_they_missed():
    trees, text = Forest(), [1, 2, 3]
    trees.add(0, SequenceInfo("", Sampling(0), text, 3, total=50, limit_slots=200))
    trees.rest()
    trees.commit([(0, token) for token in (7, 8, 9, 4, 7)], now_s=0)

    trees.begin_step({0: 7}, now_s=0)
    trees.grow_chains(length=3, room=3, now_s=0)

    assert trees.drafts()[0].tokens == [8, 9, 4]


def test_a_good_sibling_still_gains_beside_a_small_cache(on_over_off):
    assert on_over_off("sibling", 0.75, streams=24, tokens=160, own=60, pages=512) >= 1.1


def test_a_stream_that_gains_nothing_does_not_pay_for_the_drafts_of_others(on_over_off):
    assert on_over_off("head", 0.8, streams=8, tokens=64, hard=[0]) >= FLOOR
