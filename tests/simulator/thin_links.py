"""Prompts that overfill a thin link, with the real datagram protocol on every hop, in virtual time."""

from random import Random

import numpy as np

from experiments.traced.record import Trace
from experiments.traced.ring import Shares
from experiments.traced.synthetic import coin_flips
from experiments.transports.virtual import PacketRing
from relay.speculation.config import SpeculationConfig
from relay.testbed.profile import load_profile
from relay.testbed.traffic.workload import Request

ARRIVING_S, TOKENS = 10, 48


class _UntilAllHaveBegun(PacketRing):
    def _commit(self, commit, now_s) -> None:
        super()._commit(commit, now_s)
        if len(self.outcome.arrivals) == len(self.outcome.traces):
            self._left = 0


def first_tokens(mode: str, seed: int, streams: int = 100) -> float:
    """Their p99. Every seed has the same requests, and moves their arrivals by under 5 ms."""
    rng, moment, traces = Random(0), Random(seed).random, []
    for number in range(streams):
        at_s, tenant = ARRIVING_S * number / streams + 0.005 * moment(), f"t{int(rng.expovariate(0.25))}"
        request = Request(str(number), at_s, tenant, "", TOKENS, 1, 1, number)
        traces.append(Trace(request, [0] * rng.randrange(100, 1000), [0] * TOKENS, None))
    arguments = load_profile("thin"), SpeculationConfig.parse(mode), Shares(0.7, 0.1)
    outcome = _UntilAllHaveBegun(coin_flips(traces, 0.7), *arguments).run()
    waits_s = [outcome.arrivals[number][0][0] - at_s for number, at_s in outcome.sent_s.items()]
    return float(np.percentile(waits_s, 99))
