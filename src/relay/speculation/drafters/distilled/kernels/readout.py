"""The top-k readout: from the predicted final hidden state to the tokens that the request's noise favours.

It scores only the most frequent tokens, in eight bits, and each row's hinted token. For a vocabulary of
262,000 the whole LM head would cost more than all the model's layers. Beside the tokens go the *signals* from
which calibration tells how likely each is to be the model's.
"""

from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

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
from relay.backend.kernels.products import Matrices, multiply_plain
from relay.backend.kernels.rowwise import add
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
from relay.backend.kernels.thread_pool import Tickets, take_ticket, together
from relay.backend.sampler import padded, settings, unpack_mask
from relay.backend.tensors import output_gains
from relay.model.checkpoint import Checkpoint
from relay.speculation.drafters.distilled.file import SIGNALS, TOP_K
from relay.speculation.drafters.distilled.kernels.constants import (
    EDGE,
    ENTROPY,
    HINTED,
    LIKELIHOOD,
    MARGIN,
    SHORT_CONTEXT,
    TEMPERATURE,
    UNIT,
)
from relay.speculation.drafters.distilled.kernels.parts import pack_dense

LOGIT_LIMIT = 1e4
REACH = 20.0  # Logits further apart than this are all alike: hopeless.
OUTSIDE_SLOPE = 2.0  # The drafter's cut-off is not quite the model's, so tokens just outside it stay in play.
BISECTIONS = 9
SHORT_POSITIONS = 256  # With less context than this, the drafter is wrong more often than it thinks.
# Sixteen tokens are passed over if all are this far below the likeliest, in units of the temperature.
HOPELESS = 11.0


class Columns(NamedTuple):
    """The reduced LM head. A token's column is its rank by frequency, and a spare one is for a rare hint."""

    matrix: Matrices
    gains: Floats  # Of the model's last norm.
    tokens: Ints  # Of each column.
    ranks: Ints  # Of each token.
    spare: int


class ReadoutInputs(NamedTuple):
    """All but the last have an entry for each row."""

    hints: Ints
    hinted_rows: Floats  # Of the LM head.
    settings: Settings
    adjusted: Ints  # Which of the `adjustments` is its own. Past the last if it needs none.
    adjustments: Floats  # To add to the logits, for a bias or a grammar.


class Readout:
    def __init__(self, checkpoint: Checkpoint, tokens: Ints, output_rows: Callable[[Ints], Floats]) -> None:
        ranks, spare = np.full(checkpoint.config.vocabulary, len(tokens), np.int32), len(tokens)
        ranks[tokens] = np.arange(spare)
        tokens, gains = (
            np.pad(tokens, (0, padded(spare + 1) - spare)),
            np.array(output_gains(checkpoint), np.float32),
        )
        self._output_rows, self._rows = output_rows, output_rows(tokens)
        self._matrix = pack_dense(self._rows, rounded=True)
        self.columns = Columns(self._matrix.record, gains, tokens, ranks, spare)

    def rows(self, tokens: Ints) -> Floats:
        """These tokens' rows of the LM head. Unpacking them is slow, so those of frequent tokens are kept."""
        ranks = self.columns.ranks[tokens]
        rows = self._rows.take(ranks, axis=0)
        if (unranked := ranks == self.columns.spare).any():
            rows[unranked] = self._output_rows(tokens[unranked])
        return rows

    def readout_inputs(self, hints: Ints, draws: Sequence[Draw]) -> ReadoutInputs:
        rows = [row for row, draw in enumerate(draws) if draw.sampling.logit_bias or draw.allowed is not None]
        adjusted = np.full(len(draws), len(rows), np.int32)
        adjustments = np.zeros((len(rows), len(self.columns.tokens)), np.float32)
        for number, row in enumerate(rows):
            adjusted[row] = number
            self._adjust(adjustments[number], hints[row], draws[row])
        return ReadoutInputs(
            np.array(hints, np.int32), self.rows(hints), settings(draws), adjusted, adjustments
        )

    def _adjust(self, logits: Floats, hint: int, draw: Draw) -> None:
        _, _, tokens, ranks, spare = self.columns
        if draw.sampling.logit_bias:
            biased, biases = map(np.array, zip(*draw.sampling.logit_bias, strict=True))
            scored = (ranks[biased] < spare) | (biased == hint)
            logits[ranks[biased[scored]]] += biases[scored]
        if draw.allowed is not None:
            np.putmask(logits[:spare], ~unpack_mask(draw.allowed, len(ranks))[tokens[:spare]], -np.inf)


@kernel
def top_k(
    columns: Columns,
    readout_inputs: ReadoutInputs,
    first: int,
    expected: Floats,
    boosts: Floats,
    threads: int,
) -> tuple[Ints, Floats]:
    """The top k tokens, best first, and their signals, for the rows of `readout_inputs` from `first` on.

    Each row's hinted token gains its boost. A boost of zero means that there is no hint.
    """
    count, gained = len(expected), expected * columns.gains
    hints = np.full(count, len(columns.ranks), np.int32)  # Past the vocabulary where there is none.
    logits = np.empty((count, len(columns.tokens)), np.float32)
    multiply_plain(columns.matrix, gained, logits, threads)
    for row in range(count):
        logits[row, columns.spare :] = -np.inf
        if boosts[row] != 0:
            hints[row] = readout_inputs.hints[first + row]
            logit = (gained[row] * readout_inputs.hinted_rows[first + row]).sum()
            logits[row, columns.ranks[hints[row]]] = logit + boosts[row]
        number = readout_inputs.adjusted[first + row]
        if number < len(readout_inputs.adjustments):
            add(logits[row : row + 1], readout_inputs.adjustments[number : number + 1])
    best, signals = np.empty((count, TOP_K), np.int32), np.empty((count, SIGNALS), np.float32)
    threads = threads if count > 1 and logits.size >= THREADED_LOGITS else 1
    _list_tasks(
        threads,
        (logits, columns, hints, readout_inputs.settings[first:], best, signals, np.zeros(1, np.int64)),
    )
    return best, signals


@inner
def _drop_hopeless(logits: Floats, tokens: Ints, temperature: float, kept_tokens: Ints) -> int:
    """Move the vectors that matter to the front, finite, the largest at zero. Returns their length."""
    top = min(max(largest(logits, 0, len(logits)), -LOGIT_LIMIT), LOGIT_LIMIT)
    floor, length = -HOPELESS * max(temperature, 1.0), 0
    for at in range(0, len(logits), LANES):
        logit = minimum(maximum(load(logits, at, LANES), -LOGIT_LIMIT), LOGIT_LIMIT) - top
        store(logits, length, logit)
        store(kept_tokens, length, load(tokens, at, LANES))
        length += LANES * ((max_lanes(logit) > floor) | (at == 0))  # A branch could not be predicted.
    return length


@inner
def _log_total_and_entropy(logits: Floats) -> tuple[float, float]:
    mass = moment = splat(0.0, LANES)
    for at in range(0, len(logits), LANES):
        logit = load(logits, at, LANES)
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

    The noise takes two logarithms, so it is computed only where a cheap bound on it could reach the top k.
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
    logits: Floats, tokens: Ints, hint: int, setting: np.void, scratch: Floats, best: Ints, signals: Floats
) -> None:
    log_total, entropy = _log_total_and_entropy(logits)
    floor = _cut_off(logits, scratch, setting) if setting["temperature"] >= GREEDY_BELOW else -REACH
    scores = scratch[:TOP_K]
    _keep_best(logits, tokens, setting, floor, best, scores)
    for place, column in enumerate(best):
        signals[MARGIN + place] = max(-REACH, scores[place] - scores[0]) / UNIT
        signals[LIKELIHOOD + place] = max(-REACH, logits[column] - log_total) / UNIT
        signals[EDGE + place] = np.tanh((logits[column] - floor) / 2) - 1
        signals[HINTED + place] = tokens[column] == hint
        best[place] = tokens[column]
    signals[TEMPERATURE], signals[ENTROPY] = min(setting["temperature"], UNIT) - 1, entropy / UNIT
    signals[SHORT_CONTEXT] = SHORT_POSITIONS / (SHORT_POSITIONS + setting["position"])


@together
def _list_tasks(
    logits: Floats,
    columns: Columns,
    hints: Ints,
    how: Settings,
    best: Ints,
    signals: Floats,
    tickets: Tickets,
) -> None:
    tokens, kept = columns.tokens.copy(), np.empty_like(columns.tokens)
    scratch, row = np.empty(logits.shape[1], np.float32), take_ticket(tickets)
    while row < len(logits):
        tokens[columns.spare] = hints[row] if logits[row, columns.spare] > -np.inf else 0
        length = _drop_hopeless(logits[row], tokens, how[row]["temperature"], kept)
        _list_row(logits[row, :length], kept, hints[row], how[row], scratch[:length], best[row], signals[row])
        row = take_ticket(tickets)
