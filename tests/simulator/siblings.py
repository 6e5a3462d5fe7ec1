"""Many streams at once with a sibling, in virtual time, at SmolLM2-1.7B's costs. Hits are coin flips."""

from experiments.siblings.sustained import MACHINES, SustainedRing
from experiments.siblings.virtual import Machine, TimedRing, speeds_of
from experiments.traced.record import Trace
from experiments.traced.synthetic import coin_flips
from relay.testbed.traffic.workload import Request

PROMPT_TOKENS, TOKENS = 45, 120
SLOWER = Machine(fetch_s=0.0018, row_s=0.00021, pass_fixed=1.2, pass_row=1.2)


def _flipped(count: int, prompt_tokens: int, tokens: int, hit_rate: float) -> list[Trace]:
    requests = (Request(str(seed), 0, str(seed), "", tokens, 0.7, 1, seed) for seed in range(count))
    return coin_flips([Trace(each, [0] * prompt_tokens, [0] * tokens, None) for each in requests], hit_rate)


def sustained_on_over_off(streams: int, machine: str, hit_rates: tuple[float, ...]) -> dict[str, float]:
    """Each answer has one of these rates. The sibling hits as often however little it has read."""
    traces = [_flipped(32, 200, 400, hit_rates[seed % len(hit_rates)])[seed] for seed in range(32)]
    on, off = (
        SustainedRing({1: traces}, "chat", streams, MACHINES[machine], mode, 0).figures()
        for mode in ("adaptive", "off")
    )
    return {name: on[name] / off[name] for name in ("median", "slowest", "total")}


def slowest_on_over_off(sibling: str, hit_rate: float, machine: Machine, streams: int = 32) -> float:
    traces = _flipped(streams, PROMPT_TOKENS, TOKENS, hit_rate)
    on, off = (speeds_of(traces, streams, sibling, machine, mode) for mode in ("adaptive", "off"))
    return on.min() / off.min()


def hard_on_over_off(tokens: int, claim: float = 0) -> float:
    """Over so many of its first tokens, beside 15 easy streams. The sibling is never right about it."""
    *easy, _ = _flipped(16, PROMPT_TOKENS, 3 * TOKENS, 0.8)
    traces = [*easy, _flipped(16, PROMPT_TOKENS, TOKENS, 0)[-1]]
    traces[-1].choices.probabilities[:, 0] = claim

    def took_s(mode: str) -> float:
        ring = TimedRing(traces, "135M", Machine(), mode)
        ring.run_in_rounds(len(traces))
        times_s = [at_s for at_s, count in ring.outcome.arrivals[len(easy)] for _ in range(count)]
        return times_s[tokens - 1] - times_s[0]

    return took_s("off") / took_s("adaptive")
