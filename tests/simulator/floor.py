"""Draws a ring and its traffic from a seed, and compares speculation with off there, in virtual time.

    python -m tests.simulator.floor 100:300

Heads and siblings are the real ones, and are charged for every row that they run. Only their answers are an
oracle's, so that a hit rate can be drawn.
"""

import atexit
import functools
import multiprocessing
import os
import shutil
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from random import Random
from statistics import mean, median
from typing import Literal, NamedTuple

from relay.backend.interface import PAGE_SLOTS, Sampling
from relay.model.checkpoint import Checkpoint
from relay.model.draft_model import open_draft_model
from relay.options import ServingOptions
from relay.ring.checks import SPARE_SLOTS
from relay.ring.messages import Job
from relay.speculation.config import SpeculationConfig
from relay.speculation.drafters.draft_model import TrainedDrafter
from relay.speculation.drafters.path_cache import PathCache
from relay.system.processes import NODE_ENVIRONMENT
from relay.testbed.profile import Profile
from relay.worker.loading import Loaded, load
from tests.speculation.heads import _write_eagle3
from tools.random_model import write_random_checkpoint
from tools.simulator import Simulation
from tools.simulator.models import TINY_CHARACTERS, tiny_checkpoint
from tools.simulator.oracle_drafter import Answers, OracleDrafter

FLOOR, PAIRS, LAYERS, VOCABULARY, CONTEXT = 0.95, 3, 8, 64, 4096
HARBOURLINE, LAN = (20, 50, 60, 30), (1, 1, 1, 1)
PROCESSORS, ACCELERATORS = (10, 1100), (2.5, 60)  # A layer's step in ms, and its row in µs: an 8B's, a 70B's.
LAYER_SHARES = {"head": 0.34, "sibling": 1.2}  # An 8B's EAGLE-3 head, and a 1B.


class Case(NamedTuple):
    drafter: Literal["none", "distilled", "head", "sibling"]
    hit_rate: float
    streams: int
    tokens: int  # In each answer.
    own: int = 16  # Tokens of each prompt, after...
    shared: int = 0  # ...these, which are cached.
    hard: int = 0  # This many streams are never guessed...
    looping: int = 0  # ...and this many are given their answers as predictions.
    stages: int = 4
    hops_ms: tuple[int, ...] = HARBOURLINE
    link_mbit_s: float = 1000
    layer_cost: tuple[float, float] = PROCESSORS
    pages: int = 2**14
    arriving_s: float = 1


class Speeds(NamedTuple):
    median: float
    slowest: float  # The slowest 1%, which of so few is the slowest.
    total: float


def draw(seed: int) -> Case:
    rng = Random(seed)
    streams, tokens = rng.choice((1, 2, 4, 8, 16, 32)), rng.choice((8, 16, 32, 64, 128))
    own, shared = rng.choice((8, 60, 200)), rng.choice((0, 0, 600))
    hard, looping = rng.choice(((0, 0), (0, 0), (0, 0), (1, 0), (streams // 2, 0), (0, streams // 4)))
    just_enough = (shared + streams * (own + tokens + SPARE_SLOTS + PAGE_SLOTS)) // PAGE_SLOTS + 16
    return Case(
        rng.choice(("none", "distilled", "distilled", "head", "head", "sibling", "sibling")),
        rng.choice((0, 0.1, 0.2, 0.3, 0.45, 0.6, 0.8)),
        streams,
        tokens,
        own,
        shared,
        hard,
        looping,
        stages=rng.choice((1, 2, 3, 4, 4, 4)),
        hops_ms=rng.choice((LAN, (20,) * 4, HARBOURLINE, (60,) * 4)),
        link_mbit_s=rng.choice((1000, 1000, 1)),
        layer_cost=rng.choice((PROCESSORS, ACCELERATORS)),
        pages=rng.choice((2**14, just_enough)),
        arriving_s=rng.choice((1, 1, 8)),
    )


class _Distilled(OracleDrafter):
    note_share = 0.04


class _Trained(TrainedDrafter):
    def __init__(self, kind: str, served: Checkpoint, pages: int, answers: Answers) -> None:
        super().__init__(open_draft_model(_draft_model(kind), served), served, pages)
        self.draft_share, self._answers = LAYER_SHARES[kind], answers
        self._paths = PathCache(self._network, self.draft_share)

    def _read_out(self, states, hinted, lengths, paths, draws):
        return self._answers.choices(draws)[:2]


@functools.cache
def _draft_model(kind: str) -> Path:
    folder = Path(tempfile.mkdtemp(prefix="relay-floor-"))
    atexit.register(shutil.rmtree, folder, ignore_errors=True)
    layers = 3 if kind == "head" else 1
    draft = write_random_checkpoint(
        folder, seed=1, layers=layers, context=CONTEXT, characters=TINY_CHARACTERS
    )
    return _write_eagle3(draft, False) if kind == "head" else draft


def _ring(case: Case, mode: str, answers: Answers) -> Simulation:
    model = tiny_checkpoint(CONTEXT, layers=LAYERS)

    def with_drafter(layers: range, loaded: Loaded) -> Loaded:
        if case.drafter in LAYER_SHARES and mode != "off":
            serving = ServingOptions(draft_model=_draft_model(case.drafter))
            loaded = load(model, None, layers, case.pages, serving)
            drafter = loaded.drafter and _Trained(case.drafter, model, case.pages, answers)
        else:
            drafter = loaded.drafter and (_Distilled(answers) if case.drafter == "distilled" else None)
        return loaded._replace(drafter=drafter)

    step_ms, row_us = case.layer_cost
    return Simulation(
        stages=case.stages,
        profile=Profile(case.hops_ms, case.link_mbit_s, layer_step_ms=step_ms, layer_row_us=row_us),
        speculation=SpeculationConfig.parse(mode),
        checkpoint=model,
        after_loading=with_drafter,
        poison=False,
        spares=0,
        capacity_pages=case.pages,
        disk_bytes=0,
    )


def _run(case: Case, mode: str, known: list[list[int]], arrivals: int) -> tuple[Speeds, list[list[int]]]:
    """Returns the streams' tokens too. They are `known` to the drafter."""
    rng, answers = Random(0), Answers(Random(arrivals), VOCABULARY, case.hit_rate, claim=0.5)
    sim, start = _ring(case, mode, answers), tuple(rng.choices(range(VOCABULARY), k=case.shared))
    if start:
        sim.submit_job(Job("tenant", start, 1, Sampling(0), speculate=False))
        sim.finish()
    began_s, streams, moment = sim.clock.now_s, [], Random(arrivals).random
    for number, answer in enumerate(known):
        prompt, shift = (*start, *rng.choices(range(VOCABULARY), k=case.own)), 32 * (number < case.hard)
        answers.by_seed[1 + number] = [(token + shift) % VOCABULARY for token in (*prompt, *answer)]
        prediction = tuple(answer) if number >= case.streams - case.looping else ()
        job = Job("tenant", prompt, case.tokens, Sampling(1 + number, 2.0), prediction=prediction)
        streams.append(sim.submit_job(job, case.arriving_s * (number + moment()) / case.streams))
    sim.finish(limit_s=3600)
    each = [case.tokens / (stream.arrivals_s[-1] - stream.sent_s) for stream in streams]
    total = case.streams * case.tokens / (max(stream.arrivals_s[-1] for stream in streams) - began_s)
    return Speeds(median(each), min(each), total), [stream.tokens for stream in streams]


def one_pair(case: Case, arrivals: int) -> Speeds:
    off, tokens = _run(case, "off", [[]] * case.streams, arrivals)
    on, own_tokens = _run(case, "adaptive", tokens, arrivals)
    if own_tokens != tokens:
        raise RuntimeError(f"speculation changed the tokens of {case}")
    return Speeds(*(ours / theirs for ours, theirs in zip(on, off, strict=True)))


def on_over_off(case: Case) -> Speeds:
    """Each pair is on new rings. Which streams share a batch is luck, and moves one pair by up to a tenth."""
    pairs = [one_pair(case, arrivals) for arrivals in range(PAIRS)]
    return Speeds(*map(mean, zip(*pairs, strict=True)))


def main(seeds: range) -> int:
    os.environ.update(NODE_ENVIRONMENT)
    cases, misses = [draw(seed) for seed in seeds], 0
    with ProcessPoolExecutor(len(os.sched_getaffinity(0)), multiprocessing.get_context("spawn")) as pool:
        for seed, case, ratios in zip(seeds, cases, pool.map(on_over_off, cases), strict=True):
            misses += min(ratios) < FLOOR
            shown = " ".join(f"{name} {ratio:.3f}" for name, ratio in ratios._asdict().items())
            print(seed, shown, f"MISSES: {case}" * (min(ratios) < FLOOR), flush=True)
    print(f"{misses} of {len(seeds)} miss the floor")
    return int(misses > 0)


if __name__ == "__main__":
    sys.exit(main(range(*map(int, sys.argv[1].split(":")))))
