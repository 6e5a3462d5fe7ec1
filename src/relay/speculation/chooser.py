"""The last step of either head: from its features to drafts, each with its chance of being right.

The model's own output matrix gives logits, the request's noise makes a shortlist of them, and a
small network shares the chance out between those tokens and "none of these".
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from relay.backend.interface import Draw, Floats, Ints
from relay.backend.kernels.jit import inner, kernel
from relay.backend.kernels.thread_pool import threads
from relay.backend.sampler import BATCH_LOGITS, Sampler, padded
from relay.speculation.interface import CHOICES, Choices
from relay.speculation.parts import Linear, Tensors, project
from relay.speculation.shape import MAX_LOG_SHARPNESS
from relay.speculation.shortlist import EVIDENCE, MARGIN, SHORTLIST, UNIT, shortlist

# The network gives log-odds for each token, then for none of them, then how much their margins count.
NONE, SHARPNESS = SHORTLIST, SHORTLIST + 1


class Weights(NamedTuple):
    doubts: Linear  # From the features, a few numbers that say how far to trust them.
    hidden: Linear
    hidden_bias: Floats
    odds: Linear
    odds_bias: Floats


class Chooser:
    def __init__(self, tensors: Tensors, sampler: Sampler) -> None:
        self._sampler, self._gain = sampler, tensors["gain"]
        doubts, hidden, odds = (Linear.load(tensors, name) for name in ("doubts", "hidden", "odds"))
        self._weights = Weights(doubts, hidden, tensors["hidden.bias"], odds, tensors["odds.bias"])

    def choose(self, features: Floats, hinted: Ints, boosts: Floats, draws: Sequence[Draw]) -> Choices:
        """Each row's `hinted` token gains its boost. Where that is zero, the token means nothing."""
        assert len(features) == len(draws), (len(features), len(draws))
        tokens, evidence = consider(self._sampler, features * self._gain, hinted, boosts, draws)
        return Choices(*_choose(self._weights, features, tokens, evidence, threads()))


def consider(
    sampler: Sampler, x: Floats, hinted: Ints, boosts: Floats, draws: Sequence[Draw]
) -> tuple[Ints, Floats]:
    """The shortlist and its evidence, were `x` the model's own final state after its norm."""
    most_rows, parts = max(1, BATCH_LOGITS // sampler.vocabulary), []
    for start in range(0, max(len(draws), 1), most_rows):
        batch = slice(start, start + most_rows)
        logits = np.empty((len(draws[batch]), padded(sampler.vocabulary)), np.float32)
        sampler.matrix.multiply(x[batch] * sampler.gains, logits)
        parts.append(shortlist(logits, sampler.vocabulary, hinted[batch], boosts[batch], draws[batch]))
    tokens, evidence = zip(*parts, strict=True)
    return np.concatenate(tokens), np.concatenate(evidence)


@kernel
def _choose(
    weights: Weights, features: Floats, tokens: Ints, evidence: Floats, threads: int
) -> tuple[Ints, Floats]:
    odds = _odds(weights, features, evidence, threads)
    chosen, chances = np.empty((len(odds), CHOICES), np.int32), np.empty((len(odds), CHOICES), np.float32)
    for row in range(len(odds)):
        _share_out(odds[row], evidence[row])
        for choice in range(CHOICES):
            best = 0
            for place in range(SHORTLIST):
                best = place if odds[row, place] > odds[row, best] else best
            chosen[row, choice], chances[row, choice] = tokens[row, best], odds[row, best]
            odds[row, best] = -np.inf
    return chosen, chances


@kernel
def _odds(weights: Weights, features: Floats, evidence: Floats, threads: int) -> Floats:
    doubts = project(weights.doubts, features, threads)
    inputs = np.empty((len(doubts), EVIDENCE + doubts.shape[1]), np.float32)
    for row, at in np.ndindex(inputs.shape):
        inputs[row, at] = evidence[row, at] if at < EVIDENCE else doubts[row, at - EVIDENCE]
    hidden = project(weights.hidden, inputs, threads)
    for row, at in np.ndindex(hidden.shape):
        hidden[row, at] = np.maximum(hidden[row, at] + weights.hidden_bias[at], 0)
    odds = project(weights.odds, hidden, threads)
    for row, at in np.ndindex(odds.shape):
        odds[row, at] += weights.odds_bias[at]
    return odds


@inner
def _share_out(odds: Floats, evidence: Floats) -> None:
    """Turn one row of the network's outputs into a chance for each token, counting its margin too."""
    sharpness, top = UNIT * np.exp(min(odds[SHARPNESS], MAX_LOG_SHARPNESS)), odds[NONE]
    for place in range(SHORTLIST):
        odds[place] += evidence[MARGIN + place] * sharpness
        top = max(top, odds[place])
    total = 0.0
    for place in range(NONE + 1):
        odds[place] = np.exp(odds[place] - top)
        total += odds[place]
    for place in range(SHORTLIST):
        # A peer's broken states must not put a NaN in the scheduler's order.
        odds[place] = odds[place] / total if total > 0 else 0
