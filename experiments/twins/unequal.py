"""How do twins share 100 chats when one stage is slow, and what do seven machines give? In virtual time.

    python -m experiments.twins.unequal even slow:2 slow:4 bursts:4 both:2 lost

A row costs three times a Zen 5's, so the rings are as full as those are with 300. `slow` is for good, and
`bursts` for two seconds in six, at random. `lost` kills a machine, and later brings it back.
`both` has a slow machine in each twin.
"""

import sys
from collections import Counter
from random import Random

import numpy as np

from relay.ring.messages import Cost
from relay.testbed.profile import Profile
from relay.worker.modelled_cost import ModelledCost
from tests.simulator.load import cluster, job
from tests.simulator.twins import gateway, placed
from tools.simulator.models import tiny_checkpoint

STREAMS, LAYERS, PROMPT_TOKENS, ANSWER_TOKENS = 100, 12, 80, (50, 250)
LAYER = Cost(0.010 / 3, 0.0015 / 3)  # With the reading of its KV cache.
RAMP_S, SECONDS = 45, 45


def main(case: str) -> None:
    kind, _, factor = case.partition(":")
    profile = Profile((20, 50, 60, 30), layer_step_ms=1e3 * LAYER.step_s, layer_row_us=1e6 * LAYER.row_s)
    model, rng, slots = tiny_checkpoint(layers=LAYERS), Random(0), []
    sim = cluster(profile=profile, rings=None, poison=False, checkpoint=model, capacity_pages=8000)
    sim.run_until(lambda: len(sim.plans) == 2 and sim.is_whole)
    odd = sim.stage(2, ring=1)
    slow = [odd, sim.stage(1, ring=0)] if kind == "both" else [odd]

    def load_for(seconds: int) -> None:
        for _ in range(seconds * 4):
            is_slow = kind in ("slow", "both") or (
                kind == "bursts" and Random(int(sim.clock.now_s / 2)).random() < 1 / 3
            )
            times = float(factor) if is_slow else 1
            for name in slow:
                sim.workers[name].engine._runner._floor = ModelledCost(
                    Cost(times * LAYER.step_s, times * LAYER.row_s)
                )
            slots[:] = [each for each in slots if not each.ended()]
            for _ in range(min(STREAMS - len(slots), 2)):
                slots.append(
                    sim.submit_job(
                        job(rng, f"t{rng.randrange(40)}", PROMPT_TOKENS, rng.randint(*ANSWER_TOKENS))
                    )
                )
            sim.run_for(0.25)

    def report(seconds: int) -> None:
        began_s, before = sim.clock.now_s, Counter(gateway(sim).admissions)
        load_for(seconds)
        own = [at for each in sim.streams if len(at := [s for s in each.arrivals_s if s > began_s]) > 10]
        speeds, since = [(len(at) - 1) / (at[-1] - at[0]) for at in own], gateway(sim).admissions - before
        stages = [len(plan.stages) for plan in sim.plans.values()]
        print(
            f"{case:9} median {np.median(speeds):.2f}, slowest 1% {np.percentile(speeds, 1):.2f},",
            f"total {sum(map(len, own)) / seconds:.0f}, gap {max(np.diff(at).max() for at in own):.1f} s,",
            f"streams {placed(sim)}, stages {stages}, {dict(since)}",
        )

    if kind == "lost":
        sim.crash(odd)
    load_for(RAMP_S)
    report(SECONDS)
    if kind == "both":
        report(SECONDS)
    if kind == "lost":
        sim.restart(odd)
        report(SECONDS)
        report(SECONDS)


if __name__ == "__main__":
    for each in sys.argv[1:]:
        main(each)
