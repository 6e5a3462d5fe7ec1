"""From a head's logits to a shortlist of tokens that the request's own noise favours.

Beside the tokens goes the *evidence* from which `Chooser` tells how likely each is to be the model's.
"""

from collections.abc import Sequence

import numpy as np

from relay.backend.interface import Draw, Floats, Ints
from relay.backend.kernels.gumbel import GREEDY_BELOW, THREADED_LOGITS, Settings, noise_key, noise_lanes
from relay.backend.kernels.jit import inner, kernel
from relay.backend.kernels.maths import exp, largest
from relay.backend.kernels.simd import (
    LANES,
    if_above,
    load,
    max_lanes,
    maximum,
    minimum,
    splat,
    store,
    sum_lanes,
)
from relay.backend.kernels.thread_pool import Tickets, take_ticket, threads, together
from relay.backend.sampler import adjust, settings

SHORTLIST = 6
# Where each kind of evidence starts in a row. The first four have a column for each token.
MARGIN, LIKELIHOOD, EDGE, HINTED, TEMPERATURE = range(0, 5 * SHORTLIST, SHORTLIST)
ENTROPY, YOUTH, EVIDENCE = range(TEMPERATURE + 1, TEMPERATURE + 4)

LOGIT_LIMIT = 1e4
REACH = 20.0  # Logits further apart than this are all alike: hopeless.
UNIT = 4.0  # Evidence is in these many logits, which keeps it near one.
OUTSIDE_SLOPE = 2.0  # The head's cut-off is not quite the model's, so tokens just outside it stay in play.
BISECTIONS = 12
YOUNG_POSITIONS = 256  # With less context than this, a head is wrong more often than it thinks.


def shortlist(
    logits: Floats, vocabulary: int, hinted: Ints, boosts: Floats, draws: Sequence[Draw]
) -> tuple[Ints, Floats]:
    """`logits` are `padded` rows, and are overwritten. Tokens come best first."""
    tokens = np.zeros((len(draws), SHORTLIST), np.int32)
    evidence = np.empty((len(draws), EVIDENCE), np.float32)
    logits[np.arange(len(draws)), hinted] += boosts
    adjust(logits, draws)
    logits[:, vocabulary:] = -np.inf
    _list_rows(logits, settings(draws), tokens, evidence, threads())
    evidence[:, HINTED:TEMPERATURE] = (tokens == hinted[:, None]) & (boosts != 0)[:, None]
    return np.minimum(tokens, vocabulary - 1), evidence


@inner
def _normalise(logits: Floats) -> tuple[float, float]:
    """Make the logits finite, the largest zero. Returns their softmax's log-normaliser and entropy."""
    for at in range(0, len(logits), LANES):
        store(logits, at, minimum(maximum(load(logits, at, LANES), -LOGIT_LIMIT), LOGIT_LIMIT))
    top = largest(logits, 0, len(logits))
    mass = moment = splat(0.0, LANES)
    for at in range(0, len(logits), LANES):
        logit = load(logits, at, LANES) - top
        store(logits, at, logit)
        weight = exp(logit)
        mass, moment = mass + weight, moment + weight * logit
    log_total = np.log(sum_lanes(mass))
    return log_total, log_total - sum_lanes(moment) / sum_lanes(mass)


@inner
def _sum_above(logits: Floats, weights: Floats, floor: float) -> float:
    total = splat(0.0, LANES)
    for at in range(0, len(logits), LANES):
        total = total + if_above(load(logits, at, LANES), floor, load(weights, at, LANES), 0.0)
    result: float = sum_lanes(total)
    return result


@inner
def _raise_floor(logits: Floats, weights: Floats, floor: float, wanted: float) -> float:
    """About the highest floor above which the weights still sum to `wanted`."""
    ceiling = 0.0
    for _ in range(BISECTIONS):
        middle = (floor + ceiling) / 2
        floor, ceiling = (
            (middle, ceiling) if _sum_above(logits, weights, middle) >= wanted else (floor, middle)
        )
    return floor


@inner
def _cut_off(logits: Floats, weights: Floats, setting: np.void) -> float:
    """The logit below which `min_p`, `top_k` and `top_p` would rule a token out."""
    temperature = setting["temperature"]
    floor: float = -REACH * max(temperature, 1.0)
    if setting["min_p"] > 0:
        floor = max(floor, temperature * np.log(setting["min_p"]))
    if setting["top_k"] > 0:
        weights[:] = 1
        floor = _raise_floor(logits, weights, floor, np.float64(setting["top_k"]))
    if setting["top_p"] < 1:
        for at in range(0, len(logits), LANES):
            store(weights, at, exp(load(logits, at, LANES) * (1 / temperature)))
        floor = _raise_floor(logits, weights, floor, setting["top_p"] * _sum_above(logits, weights, floor))
    return floor


@inner
def _keep_best(scores: Floats, tokens: Ints) -> None:
    kept, bar = 0, np.float32(-np.inf)
    for at in range(0, len(scores), LANES):
        if max_lanes(load(scores, at, LANES)) <= bar:
            continue
        for token in range(at, at + LANES):
            if scores[token] > bar:
                kept = min(kept + 1, SHORTLIST)
                place = kept - 1
                while place > 0 and scores[token] > scores[tokens[place - 1]]:
                    tokens[place] = tokens[place - 1]
                    place -= 1
                tokens[place] = token
                bar = scores[tokens[-1]] if kept == SHORTLIST else bar


@inner
def _list_row(logits: Floats, scores: Floats, setting: np.void, tokens: Ints, evidence: Floats) -> None:
    log_total, entropy = _normalise(logits)
    temperature = min(setting["temperature"], LOGIT_LIMIT)
    floor = _cut_off(logits, scores, setting) if temperature >= GREEDY_BELOW else -REACH
    key = noise_key(setting["seed"], setting["position"])
    for at in range(0, len(logits), LANES):
        logit = load(logits, at, LANES)
        store(
            scores,
            at,
            logit + noise_lanes(key, at) * temperature + minimum(logit - floor, 0.0) * OUTSIDE_SLOPE,
        )
    _keep_best(scores, tokens)
    for place, token in enumerate(tokens):
        evidence[MARGIN + place] = max(scores[token] - scores[tokens[0]], -REACH) / UNIT
        evidence[LIKELIHOOD + place] = max(logits[token] - log_total, -REACH) / UNIT
        evidence[EDGE + place] = np.tanh((logits[token] - floor) / 2) - 1
    evidence[TEMPERATURE], evidence[ENTROPY] = min(temperature, UNIT) - 1, entropy / UNIT
    evidence[YOUTH] = YOUNG_POSITIONS / (YOUNG_POSITIONS + setting["position"])


@together
def _list_tasks(logits: Floats, how: Settings, tokens: Ints, evidence: Floats, tickets: Tickets) -> None:
    scores = np.empty(logits.shape[1], np.float32)
    row = take_ticket(tickets)
    while row < len(logits):
        _list_row(logits[row], scores, how[row], tokens[row], evidence[row])
        row = take_ticket(tickets)


@kernel
def _list_rows(logits: Floats, how: Settings, tokens: Ints, evidence: Floats, threads: int) -> None:
    worthwhile = len(logits) > 1 and logits.size >= THREADED_LOGITS
    _list_tasks(threads if worthwhile else 1, (logits, how, tokens, evidence, np.zeros(1, np.int64)))
