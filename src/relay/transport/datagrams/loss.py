"""What a path loses, and so how much parity a block needs.

Packets are lost in runs. We count the runs of each length, take them to begin at random, and give a block
the least parity that lets it fail only rarely. So the same loss in bursts gets more parity.
"""

import math
from collections.abc import Sequence

FAILURE_PROBABILITY = 2e-4  # A full ring sends 270 blocks a second, so it waits for a repair every 20 s.
MAX_RUN = 16  # A longer one is an outage or a full queue, and no reason for parity.
_SHORT_SPAN_S, _LONG_SPAN_S = 1.0, 15.0  # One sees loss begin, and the other sees rare loss.
_REPORT_SPAN_S = 3.0
_PRIOR_RUNS, _PRIOR_PACKETS = 0.2, 20.0  # A path of which little is known is taken to lose 1%.


class _Memory:
    """Counts that fade."""

    def __init__(self, span_s: float) -> None:
        self.packets = 0.0
        self.runs: dict[int, float] = {}  # By length.
        self._span_s, self._added_s = span_s, -math.inf

    def add(self, packets: int, runs: Sequence[int], now_s: float) -> None:
        fade, self._added_s = math.exp((self._added_s - now_s) / self._span_s), now_s
        self.packets = self.packets * fade + packets
        self.runs = {length: count * fade for length, count in self.runs.items() if count > 0.01}
        for length in runs:
            self.runs[length] = self.runs.get(length, 0) + 1


class LossMeter:
    def __init__(self) -> None:
        self._short, self._long, self._all = map(_Memory, (_SHORT_SPAN_S, _LONG_SPAN_S, _REPORT_SPAN_S))
        self._parity: dict[int, int] = {}

    @property
    def share(self) -> float:
        """Of the packets of the last few seconds."""
        lost = sum(length * count for length, count in self._all.runs.items())
        return min(lost / max(self._all.packets, 1), 1)

    def observe(self, packets: int, runs: Sequence[int], now_s: float, *, overflowed: bool) -> None:
        """Of so many more packets, runs of these lengths were lost."""
        self._all.add(packets, runs, now_s)
        if not overflowed:
            for memory in (self._short, self._long):
                memory.add(packets, [length for length in runs if length <= MAX_RUN], now_s)
            self._parity = {}

    def forget(self) -> None:
        """What was taken for random loss has turned out to be overflow."""
        self._short, self._long, self._parity = _Memory(_SHORT_SPAN_S), _Memory(_LONG_SPAN_S), {}

    def parity_for(self, shards: int) -> int:
        if shards not in self._parity:
            self._parity[shards] = least_parity(shards, self._run_rates())
        return self._parity[shards]

    def _run_rates(self) -> dict[int, float]:
        packets = self._long.packets + _PRIOR_PACKETS
        rates = {length: count / packets for length, count in self._long.runs.items()}
        rates[1] = rates.get(1, 0) + _PRIOR_RUNS / packets
        for length, count in self._short.runs.items():
            # One run in the last second is most likely chance, and the long memory has it.
            rates[length] = max(rates.get(length, 0), (count - 1) / (self._short.packets + _PRIOR_PACKETS))
        return rates


def least_parity(shards: int, run_rates: dict[int, float]) -> int:
    """`run_rates` has, for each length, the probability that a run of it begins at any one packet."""
    most = shards + MAX_RUN // 2
    # Parity is lost too, and a run that began just before the block may reach into it.
    exposed = shards * (1 + 2 * sum(length * rate for length, rate in run_rates.items()))
    runs = {length: rate * (exposed + length - 1) for length, rate in run_rates.items()}
    probabilities = [math.exp(-sum(runs.values()))]  # Of losing 0, 1, 2... packets, by Panjer's recursion.
    while 1 - sum(probabilities) > FAILURE_PROBABILITY and (lost := len(probabilities)) <= most:
        ways = (
            length * count * probabilities[lost - length] for length, count in runs.items() if length <= lost
        )
        probabilities.append(sum(ways) / lost)
    return len(probabilities) - 1
