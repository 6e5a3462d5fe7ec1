"""Traces whose hit rate is chosen, not earned. Whatever is measured on them must say so."""

import numpy as np

from experiments.traced.backend import Played
from experiments.traced.record import Trace
from relay.speculation.interface import CANDIDATES, Candidates


def hit_rate(traces: list[Trace]) -> float:
    """Of the drafter's first choice."""
    return float(np.concatenate([trace.choices.tokens[:, 0] == trace.output for trace in traces]).mean())


def coin_flips(traces: list[Trace], rate: float) -> list[Trace]:
    """The same lengths and times. Each position has one draft, right at `rate`.

    No token occurs twice in a request, so the n-gram index has nothing to add.
    """
    rng, made = np.random.default_rng(0), []
    for trace in traces:
        split = len(trace.prompt)
        text = CANDIDATES + rng.permutation(Played.vocabulary - CANDIDATES)[: split + len(trace.output)]
        tokens = np.tile(np.arange(CANDIDATES, dtype=np.int32), (len(trace.output), 1))
        tokens[:, 0] = text[split:] * (rng.random(len(tokens)) < rate)
        choices = Candidates(tokens, np.zeros(tokens.shape, np.float32))
        choices.probabilities[:, 0] = rate
        made.append(Trace(trace.request, text[:split].tolist(), text[split:].tolist(), choices))
    return made


def shifted(traces: list[Trace], change: float) -> list[Trace]:
    """Raise or lower the drafter's hit rate, by mending misses or spoiling hits at random.

    Its probabilities move with it, so it stays as well calibrated as it was.
    """
    rng, rate = np.random.default_rng(0), hit_rate(traces)
    if change > 0:
        return [trace._replace(choices=_mend(trace, change / (1 - rate), rng)) for trace in traces]
    return [trace._replace(choices=_spoil(trace, -change / rate, rng)) for trace in traces]


def _mend(trace: Trace, share: float, rng: np.random.Generator) -> Candidates:
    tokens, probabilities = trace.choices.tokens.copy(), trace.choices.probabilities * (1 - share)
    mended, truth = rng.random(len(tokens)) < share, np.array(trace.output)
    tokens[mended] = np.where(tokens == truth[:, None], tokens[:, :1], tokens)[mended]
    tokens[mended, 0] = truth[mended]
    probabilities[:, 0] += share
    return Candidates(tokens, probabilities)


def _spoil(trace: Trace, share: float, rng: np.random.Generator) -> Candidates:
    tokens, probabilities = trace.choices.tokens.copy(), trace.choices.probabilities.copy()
    tokens[rng.random(len(tokens)) < share, 0] = 0  # End-of-text, which is hardly ever right.
    probabilities[:, 0] *= 1 - share
    return Candidates(tokens, probabilities)
