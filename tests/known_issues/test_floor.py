"""Where speculation is below 0.95 of off. Speeds are in virtual time, at the costs of an 8B."""

from collections import Counter
from functools import partial
from random import Random
from statistics import median

import pytest

from relay.backend.interface import Sampling
from relay.model.checkpoint import open_checkpoint
from relay.options import ServingOptions
from relay.ring.messages import Job
from relay.speculation.config import SpeculationConfig
from relay.speculation.drafters import draft_model
from relay.speculation.tree.forest import Forest
from relay.testbed.profile import Profile
from tests.known_issues.marks import known_issue
from tests.simulator.test_never_slower import speed_after_a_long_prompt
from tests.speculation.heads import _write_eagle3
from tools.random_model import write_random_checkpoint
from tools.simulator import Simulation, simulation
from tools.simulator.models import toy_checkpoint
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


def calls(monkeypatch, kind: type, method: str, job: Job) -> Counter[str]:
    """How often a ring of one stage calls the method, with speculation on and off."""
    counts, real = Counter[str](), getattr(kind, method)
    monkeypatch.setattr(kind, method, lambda *given: counts.update([mode]) or real(*given))
    for mode in ("off", "adaptive"):
        sim = Simulation(stages=1, checkpoint=toy_checkpoint(), speculation=SpeculationConfig.parse(mode))
        sim.submit_job(job)
        sim.finish()
    return counts


@known_issue("F3")
def test_a_sibling_keeps_up_on_a_ring_with_a_small_cache(on_over_off):
    assert on_over_off("sibling", 0.45, streams=24, tokens=160, own=60, pages=512) >= FLOOR


def test_a_stream_that_gains_nothing_does_not_pay_for_the_drafts_of_others(on_over_off):
    assert on_over_off("head", 0.8, streams=8, tokens=64, hard=[0]) >= FLOOR


@known_issue("F6")
def test_a_head_keeps_up_over_cached_prompts_and_short_answers(on_over_off):
    assert on_over_off("head", 0.75, streams=16, tokens=24, shared=600, hops=LAN) >= FLOOR


@known_issue("F6")
def test_a_sibling_that_is_never_right_keeps_up_over_short_answers():
    on, off = (speed_after_a_long_prompt(mode, 8, hit_rate=0, tokens=16) for mode in ("adaptive", "off"))

    assert on >= FLOOR * off


@known_issue("F7")
def test_a_middling_drafter_keeps_up_on_a_busy_ring(on_over_off):
    assert on_over_off("sibling", 0.3, streams=24, tokens=96, own=60, hops=LAN) >= FLOOR


@known_issue("F8")
def test_one_stage_stops_tending_trees_for_a_text_that_nothing_predicts(monkeypatch):
    """Virtual time does not charge for that work, so it is counted."""
    job = Job("tenant", (1, 2, 3), 400, Sampling(1, 2.0))

    assert calls(monkeypatch, Forest, "commit", job)["adaptive"] < job.max_tokens / 2
