"""The readout: from the state that the drafter expects to the tokens that the request's noise favours.

It scores only the most frequent tokens, in eight bits, and each row's hinted token. For a vocabulary of
262,000 the model's own readout would cost more than all its layers. Beside the tokens goes the *evidence*
from which calibration tells how likely each is to be the model's.
"""

from collections.abc import Callable, Sequence

import numpy as np

from relay.backend.drafter.constants import (
    EDGE,
    ENTROPY,
    HINTED,
    LIKELIHOOD,
    MARGIN,
    TEMPERATURE,
    UNIT,
    YOUTH,
)
from relay.backend.formats import BLOCK, to_q8_0
from relay.backend.interface import Draw, Floats, Ints
from relay.backend.kernels.gumbel import (
    GREEDY_BELOW,
    THREADED_LOGITS,
    Settings,
    gumbel_of,
    noise_key,
    uniform_lanes,
)
from relay.backend.kernels.jit import inner, kernel
from relay.backend.kernels.maths import ONE_BITS, exp, largest
from relay.backend.kernels.simd import (
    LANES,
    fma,
    if_above,
    lane,
    lane_numbers,
    load,
    max_lanes,
    maximum,
    minimum,
    splat,
    store,
    sum_lanes,
    to_bits,
    to_float,
)
from relay.backend.kernels.thread_pool import Tickets, take_ticket, threads, together
from relay.backend.matrix import Matrix
from relay.backend.sampler import padded, settings, unpack_mask
from relay.backend.tensors import output_gains
from relay.model.checkpoint import Checkpoint
from relay.model.drafter import EVIDENCE, TOP_K

LOGIT_LIMIT = 1e4
REACH = 20.0  # Logits further apart than this are all alike: hopeless.
OUTSIDE_SLOPE = 2.0  # The drafter's cut-off is not quite the model's, so tokens just outside it stay in play.
BISECTIONS = 9
YOUNG_POSITIONS = 256  # With less context than this, the drafter is wrong more often than it thinks.
BATCH_LOGITS = 2**20


class Readout:
    """Its columns are the tokens' ranks, and then a spare one for a hinted token that has no rank."""

    def __init__(self, checkpoint: Checkpoint, tokens: Ints, output_rows: Callable[[Ints], Floats]) -> None:
        self.ranks = np.full(checkpoint.config.vocabulary, len(tokens), np.int32)
        self.ranks[tokens] = np.arange(len(tokens))
        self._gains, self._spare = output_gains(checkpoint), len(tokens)
        self._tokens = np.pad(tokens, (0, padded(len(tokens) + 1) - len(tokens)))
        self._output_rows, self._rows = output_rows, (rows := output_rows(self._tokens))
        kind, stored = ("F32", rows.view(np.uint8)) if rows.shape[1] % BLOCK else ("Q8_0", to_q8_0(rows))
        self._matrix = Matrix.pack(kind, stored)

    def rows(self, tokens: Ints) -> Floats:
        """Of the model's output matrix. Unpacking them is slow, so those of ranked tokens are kept."""
        ranks = self.ranks[tokens]
        rows = self._rows.take(ranks, axis=0)
        if (unranked := ranks == self._spare).any():
            rows[unranked] = self._output_rows(tokens[unranked])
        return rows

    def top_k(
        self, expected: Floats, hinted: Ints, boosts: Floats, draws: Sequence[Draw]
    ) -> tuple[Ints, Floats]:
        """Best first. Each row's hinted token gains its boost; where that is zero, there is none."""
        tokens = np.empty((len(draws), TOP_K), np.int32)
        evidence, hints = np.empty((len(draws), EVIDENCE), np.float32), np.array(hinted, np.int32)
        expected = expected * self._gains
        hint_logits = np.einsum("rc,rc->r", expected, self.rows(hints)) + boosts
        hints[boosts == 0] = len(self.ranks)
        most_rows = max(1, BATCH_LOGITS // len(self._tokens))
        for rows in (slice(start, start + most_rows) for start in range(0, len(draws), most_rows)):
            logits = np.empty((len(draws[rows]), len(self._tokens)), np.float32)
            self._matrix.multiply(expected[rows], logits)
            _place_hints(logits, self._spare, self.ranks, hints[rows], hint_logits[rows])
            self._adjust(logits, hints[rows], draws[rows])
            columns = self._tokens, self._spare, hints[rows]
            _list_rows(logits, columns, settings(draws[rows]), tokens[rows], evidence[rows], threads())
        return tokens, evidence

    def _adjust(self, logits: Floats, hints: Ints, draws: Sequence[Draw]) -> None:
        """Apply each draw's bias and grammar."""
        for row, draw in enumerate(draws):
            if draw.sampling.logit_bias:
                tokens, biases = map(np.array, zip(*draw.sampling.logit_bias, strict=True))
                scored = (self.ranks[tokens] < self._spare) | (tokens == hints[row])
                logits[row, self.ranks[tokens[scored]]] += biases[scored]
            if draw.allowed is not None:
                allowed = unpack_mask(draw.allowed, len(self.ranks))
                np.putmask(logits[row, : self._spare], ~allowed[self._tokens[: self._spare]], -np.inf)


# Each column's token, the spare column, and each row's hinted token: past the vocabulary if there is none.
_Columns = tuple[Ints, int, Ints]


@kernel
def _place_hints(logits: Floats, spare: int, ranks: Ints, hints: Ints, hint_logits: Floats) -> None:
    for row, hint in enumerate(hints):
        logits[row, spare:] = -np.inf
        if hint < len(ranks):
            logits[row, ranks[hint]] = hint_logits[row]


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
def _keep_best(
    logits: Floats, tokens: Ints, setting: np.void, floor: float, best: Ints, scores: Floats
) -> None:
    """Find the columns that score best under the noise.

    The noise takes two logarithms, so it is worked out only where a cheap bound on it could reach the
    shortlist.
    """
    key, heat = noise_key(setting["seed"], setting["position"]), min(setting["temperature"], LOGIT_LIMIT)
    best[:], scores[:] = 0, -np.inf
    for at in range(0, len(logits), LANES):
        logit, uniform = load(logits, at, LANES), uniform_lanes(key, load(tokens, at, LANES))
        # The noise is below -log(uniform), and a float's bits are a lower bound on its logarithm.
        bound = to_float(ONE_BITS - to_bits(uniform)) * (np.log(2.0) / 2**23)
        if max_lanes(fma(bound, heat, logit)) > scores[-1]:
            noisy = fma(gumbel_of(uniform), heat, logit) + minimum(logit - floor, 0.0) * OUTSIDE_SLOPE
            while max_lanes(noisy) > scores[-1]:
                lanes = to_float(lane_numbers())
                chosen = max_lanes(if_above(max_lanes(noisy), noisy, -1.0, lanes))
                _insert(at + int(chosen), lane(noisy, int(chosen)), best, scores)
                noisy = if_above(0.5, (lanes - chosen) * (lanes - chosen), -np.inf, noisy)


@inner
def _insert(column: int, score: float, best: Ints, scores: Floats) -> None:
    place = TOP_K - 1
    while place > 0 and score > scores[place - 1]:
        best[place], scores[place] = best[place - 1], scores[place - 1]
        place -= 1
    best[place], scores[place] = column, score


@inner
def _list_row(
    logits: Floats, tokens: Ints, hint: int, setting: np.void, scratch: Floats, best: Ints, evidence: Floats
) -> None:
    log_total, entropy = _normalise(logits)
    floor = _cut_off(logits, scratch, setting) if setting["temperature"] >= GREEDY_BELOW else -REACH
    scores = scratch[:TOP_K]
    _keep_best(logits, tokens, setting, floor, best, scores)
    for place, column in enumerate(best):
        evidence[MARGIN + place] = max(-REACH, scores[place] - scores[0]) / UNIT
        evidence[LIKELIHOOD + place] = max(-REACH, logits[column] - log_total) / UNIT
        evidence[EDGE + place] = np.tanh((logits[column] - floor) / 2) - 1
        evidence[HINTED + place] = tokens[column] == hint
        best[place] = tokens[column]
    evidence[TEMPERATURE], evidence[ENTROPY] = min(setting["temperature"], UNIT) - 1, entropy / UNIT
    evidence[YOUTH] = YOUNG_POSITIONS / (YOUNG_POSITIONS + setting["position"])


@together
def _list_tasks(
    logits: Floats, columns: _Columns, how: Settings, best: Ints, evidence: Floats, tickets: Tickets
) -> None:
    tokens, (_, spare, hints) = columns[0].copy(), columns
    scratch, row = np.empty(logits.shape[1], np.float32), take_ticket(tickets)
    while row < len(logits):
        tokens[spare] = hints[row] if logits[row, spare] > -np.inf else 0
        _list_row(logits[row], tokens, hints[row], how[row], scratch, best[row], evidence[row])
        row = take_ticket(tickets)


@kernel
def _list_rows(
    logits: Floats, columns: _Columns, how: Settings, best: Ints, evidence: Floats, threads: int
) -> None:
    worthwhile = len(logits) > 1 and logits.size >= THREADED_LOGITS
    _list_tasks(threads if worthwhile else 1, (logits, columns, how, best, evidence, np.zeros(1, np.int64)))
