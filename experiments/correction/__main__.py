"""Measure early corrections on `steady`, against the ring as it ships.

    python -m experiments.correction TRACES harbourline,harbourline:30,harbourline:1,lan ARM...

An arm is HEAD.safetensors[+GIFT][:FORGIVEN[:CHANGE]]. GIFT raises the middle head's hit rate, to stand for
longer training. CHANGE shifts the early head's, to stand for the weights that it must give up. With no HEAD
there is no correction. `experiments.correction.fit` makes a head; what it says is recorded beside it.
"""

import multiprocessing
import os
import sys
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import patch

import numpy as np

from experiments.correction import record as middles
from experiments.correction.machines import Correct, CorrectedBudget, CorrectedHead, CorrectingStage
from experiments.correction.pool import Pool, fit_pool, opinions
from experiments.traced.backend import PlayedHead
from experiments.traced.record import Trace, read
from experiments.traced.ring import HOP_OVERHEAD_S, Ring, Shares
from experiments.traced.sweep import shipped_shares
from experiments.traced.synthetic import shifted
from relay.ring.drafter import Drafter
from relay.ring.speculation import Speculation
from relay.ring.stage import Stage
from relay.testbed.profile import Profile, load_profile

FITTED_TRACES = 20  # The last ones. The pool has four numbers to learn.
LAYERS_A_STAGE = 2


class CorrectedRing(Ring):
    """Corrections take the direct way to the head. They are small, and are not charged for bandwidth."""

    def _perform(self, index, effects, now_s) -> None:
        super()._perform(index, effects, now_s)
        profile = self._profile
        for effect in effects:
            if isinstance(effect, Correct):
                delay_ms = profile.delay_ms(profile.sites[index], profile.sites[0])
                delay_ms += self._random.random() * profile.jitter_ms
                self._post(now_s + delay_ms / 1e3 + HOP_OVERHEAD_S, 0, effect.message)


def corrected_ring(
    traces: list[Trace], profile: Profile, shares: Shares, middle: middles.Middle, pool: Pool, forgiven: float
) -> Ring:
    head = PlayedHead(_as_early(traces, middle), "early", middle.guess_share, middle.note_share)
    stages = iter((1, 2))

    def stage(*arguments) -> Stage:
        corrects = (next(stages) + 1) * LAYERS_A_STAGE == middle.layers
        return CorrectingStage(head, *arguments) if corrects else Stage(*arguments)

    def guesser(cache, early_head, pace) -> CorrectedBudget:
        return CorrectedBudget(pool, forgiven, pace, Drafter(early_head, cache))

    with patch.multiple("relay.worker.occupant", Head=CorrectedHead, Stage=stage):
        return CorrectedRing(traces, profile, SimpleNamespace(guesser=guesser), shares)


def _as_early(traces: list[Trace], middle: middles.Middle) -> list[Trace]:
    return [trace._replace(early=said) for trace, said in zip(traces, middle.choices, strict=False)]


def prepare(head: str, traces: list[Trace]) -> tuple[middles.Middle, Pool]:
    file, _, gift = head.partition("+")
    if not (path := Path(file).with_suffix(".npz")).exists():
        middles.record(Path(file), traces, path)
    middle = middles.read(path, traces)
    if gift:
        middle = middle._replace(choices=[t.early for t in shifted(_as_early(traces, middle), float(gift))])
    pool = fit_pool(opinions(traces[-FITTED_TRACES:], middle.choices[-FITTED_TRACES:]))
    rows = opinions(traces[:-FITTED_TRACES], middle.choices[:-FITTED_TRACES])
    ranks = [[_rank(each, token) for each in (early, said, pool(early, said))] for early, said, token in rows]
    early, alone, pooled = np.array(ranks).T
    print(
        f"{Path(head).name}: {middle.weights} weights, {middle.guess_share:.2f} of a layer; {pool}\n"
        f"  first choice right: early {(early == 0).mean():.3f}, middle {(alone == 0).mean():.3f},"
        f" pooled {(pooled == 0).mean():.3f}\n"
        f"  where the early head's is wrong: its second {(early[early > 0] == 1).mean():.3f},"
        f" middle {(alone[early > 0] == 0).mean():.3f}, pooled {(pooled[early > 0] == 0).mean():.3f}"
    )
    return middle, pool


def _rank(chances: dict[int, float], token: int) -> int:
    return sum(chance > chances.get(token, -1) for chance in chances.values())


def run(traces: list[Trace], shares: Shares, prepared: dict, case: str, arm: str) -> dict[str, float]:
    (name, streams), (head, forgiven, change) = f"{case}:".split(":")[:2], f"{arm}::".split(":")[:3]
    traces = shifted(traces, float(change)) if change else traces
    traces, profile = traces[: 20 if streams == "1" else int(streams or len(traces))], load_profile(name)
    if head:
        ring = corrected_ring(traces, profile, shares, *prepared[head], float(forgiven or 0))
    else:
        ring = Ring(traces, profile, Speculation(), shares)
    return ring.run(1 if streams == "1" else None).figures()


def main(folder: Path, cases: list[str], arms: list[str]) -> None:
    traces, shares = read(folder / "steady.npz"), shipped_shares()
    prepared = {head: prepare(head, traces) for head in {arm.split(":")[0] for arm in arms} if head}
    jobs = [(case, arm) for case in cases for arm in ("", *arms)]
    with multiprocessing.Pool(int(os.environ.get("PROCESSES", os.cpu_count()))) as pool:
        results = pool.starmap(run, [(traces, shares, prepared, *job) for job in jobs], chunksize=1)
    for (case, arm), figures in zip(jobs, results, strict=True):
        print(f"{case:16} {Path(arm).name:28}", *(f"{k[:7]} {v:.4g}" for k, v in figures.items()), sep="  ")


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2].split(","), sys.argv[3:])
