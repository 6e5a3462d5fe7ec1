"""An hour at full load on twin rings, in virtual time: is anything replaced, raced or moved?

    python -m experiments.twins.soak [MINUTES]

The toy would take hours, so this is a tiny model at the toy's modelled cost, with speculation off and the
lengths of `steady`. One stream in fifty is checked. Virtual time has none of a real machine's hiccups:
for those, run `python -m experiments.twins calm`.
"""

import sys
import tempfile
from itertools import pairwise
from pathlib import Path
from random import Random

from relay.model.checkpoint import open_checkpoint
from relay.model.random_model import write_random_checkpoint
from relay.speculation.config import SpeculationConfig
from relay.testbed.simulator import Simulation
from relay.testbed.simulator.client import Stream

STREAMS = 300


def soak(sim: Simulation, minutes: int) -> None:
    rng, plans = Random(1), sim.plans

    def send() -> Stream:
        return sim.submit(rng.choices(range(1, 64), k=rng.randint(200, 1000)), rng.randint(400, 600))

    streams, ended, longest_s = [send() for _ in range(STREAMS)], 0, 0.0
    for second in range(1, 60 * minutes + 1):
        sim.run_for(1)
        for stream in filter(Stream.ended, streams):
            ended += 1
            assert ended % 50 or stream.tokens == sim.unsplit(stream.job)
            longest_s = max(longest_s, *(b - a for a, b in pairwise(stream.arrivals_s)))
        streams = [send() if stream.ended() else stream for stream in streams]
        sim.streams.clear()
        if second % 300 == 0:
            counts = dict(sim.gateways["gateway-0"].dispatcher.admissions)
            changed = sim.plans != plans
            print(f"{second // 60} min: {counts}, longest gap {longest_s:.2f} s, {changed=}", flush=True)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        model = open_checkpoint(write_random_checkpoint(Path(folder), layers=8, context=2048))
        off = SpeculationConfig("off")
        cluster = Simulation(
            checkpoint=model, speculation=off, standby=True, capacity_pages=75_000, poison=False
        )
        soak(cluster, int(sys.argv[1]) if sys.argv[1:] else 60)
