"""Many streams at once with a sibling, in virtual time, at SmolLM2-1.7B's costs. Hits are coin flips."""

from experiments.siblings.virtual import Machine, speeds_of
from experiments.traced.record import Trace
from experiments.traced.synthetic import coin_flips
from relay.testbed.traffic.workload import Request

PROMPT_TOKENS, TOKENS = 45, 120
SLOWER = Machine(fetch_s=0.0018, row_s=0.00021, pass_fixed=1.2, pass_row=1.2)


def slowest_on_over_off(sibling: str, hit_rate: float, machine: Machine, streams: int = 32) -> float:
    requests = (Request(str(seed), 0, str(seed), "", TOKENS, 0.7, 1, seed) for seed in range(streams))
    traces = coin_flips([Trace(each, [0] * PROMPT_TOKENS, [0] * TOKENS, None) for each in requests], hit_rate)
    on, off = (speeds_of(traces, streams, sibling, machine, mode) for mode in ("adaptive", "off"))
    return on.min() / off.min()
