"""The sampling noise, and the draw of one token from a row of logits.

The noise is a pure function of (seed, position, token). No logits, however broken, give a token
outside the vocabulary or a loop without end.
"""

import numpy as np
from numpy.typing import NDArray

from relay.backend.interface import Floats, Ints
from relay.backend.kernels.jit import inline, inner, kernel
from relay.backend.kernels.maths import ONE_BITS, exp, largest, log
from relay.backend.kernels.simd import (
    LANES,
    Vector,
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

SETTINGS = np.dtype(
    [
        ("seed", "u8"),
        ("position", "u8"),
        ("temperature", "f8"),
        ("top_p", "f8"),
        ("top_k", "i8"),
        ("min_p", "f8"),
    ]
)
Settings = NDArray[np.void]

GREEDY_BELOW = 1e-5  # A lower temperature means argmax, as in vLLM.
LOGIT_LIMIT = 1e30
BISECTIONS = 300  # Enough to separate any two floats.
LEAST_NOISE = -3.0  # So the likeliest token's noisy score is above this.
THREADED_LOGITS = 80_000
# To a drafter, a token that `top_p` and its like rule out is this far below the drawn one...
CUT_OFF_MARGIN = 1.5
HOPELESS = 11.0  # ...and one this many temperatures below the likeliest is not worth its noise.
DRAFT_ERROR = 0.7  # About how far out a drafter's logits are: journal/one-readout.md.


@inline
def _splitmix(x: np.uint64) -> np.uint64:
    x += np.uint64(0x9E3779B97F4A7C15)
    x = (x ^ (x >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    x = (x ^ (x >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return x ^ (x >> np.uint64(31))


@inline
def noise_key(seed: np.uint64, position: int) -> np.uint64:
    return _splitmix(_splitmix(np.uint64(seed)) ^ np.uint64(position))


@inline
def _scramble(x: Vector) -> Vector:
    """Wellons' `lowbias32`."""
    x = (x ^ (x >> 16)) * 0x7FEB352D
    x = (x ^ (x >> 15)) * 0x846CA68B
    return x ^ (x >> 16)


@inline
def noise_lanes(key: np.uint64, first_token: int) -> Vector:
    """Gumbel noise for `LANES` tokens in a row."""
    return gumbel_of(uniform_lanes(key, lane_numbers() + first_token))


@inline
def uniform_lanes(key: np.uint64, tokens: Vector) -> Vector:
    bits = _scramble(_scramble(tokens ^ key) + (key >> np.uint64(32)))
    return (to_float(bits >> 1) + 0.5) * 2.0**-31


@inline
def gumbel_of(u: Vector) -> Vector:
    # Rare tokens win when u is tiny, where 1 - u would round it away.
    series = fma(fma(u, 1 / 3, 0.5), u, 1.0) * u
    exponential = if_above(u, 2.0**-7, 0.0 - log(maximum(1.0 - u, 2.0**-25)), series)
    return 0.0 - log(exponential)


@inline
def _most_noise(u: Vector) -> Vector:
    """The noise is below `-log(u)`, and a float's bits are never above its logarithm to the base two."""
    return to_float(ONE_BITS - to_bits(u)) * (0.7 / 2**23) + 0.01


@kernel
def fill_noise(settings: Settings, out: Floats) -> None:
    """`out` is whole vectors wide."""
    for row in range(len(out)):
        key = noise_key(settings[row]["seed"], settings[row]["position"])
        for token in range(0, out.shape[1], LANES):
            store(out, row * out.shape[1] + token, noise_lanes(key, token))


@inner
def _clean(logits: Floats, vocabulary: int) -> float:
    """Make the logits finite and the padding impossible, and return the largest."""
    for at in range(0, len(logits), LANES):
        store(logits, at, minimum(maximum(load(logits, at, LANES), -LOGIT_LIMIT), LOGIT_LIMIT))
    for at in range(vocabulary, len(logits)):
        logits[at] = -np.inf
    return largest(logits, 0, len(logits))


@inner
def _count_above(scores: Floats, floor: float) -> float:
    count = splat(0.0, LANES)
    for at in range(0, len(scores), LANES):
        count = count + if_above(load(scores, at, LANES), floor, 1.0, 0.0)
    result: float = sum_lanes(count)
    return result


@inner
def _mass_above(scores: Floats, floor: float, shift: float) -> float:
    mass = splat(0.0, LANES)
    for at in range(0, len(scores), LANES):
        score = load(scores, at, LANES)
        mass = mass + if_above(score, floor, exp(score - shift), 0.0)
    result: float = sum_lanes(mass)
    return result


@inner
def _top_k_floor(scores: Floats, floor: float, k: int) -> float:
    """Raise `floor` until only the `k` likeliest, and their ties, are above it."""
    ceiling = 0.0
    for _ in range(BISECTIONS):
        middle = np.float64(np.float32((floor + ceiling) / 2))
        if not floor < middle < ceiling:
            break
        count = _count_above(scores, middle)
        if count == k:
            return middle
        floor, ceiling = (middle, ceiling) if count > k else (floor, middle)
    return floor


@inner
def _best_above(scores: Floats, noisy: Floats, floor: float) -> int:
    """Among the tokens that score above `floor`, the first with the best noisy score."""
    best, tokens = splat(-np.inf, LANES), splat(0.0, LANES)
    for at in range(0, len(scores), LANES):
        value = if_above(load(scores, at, LANES), floor, load(noisy, at, LANES), -np.inf)
        tokens = if_above(value, best, to_float(lane_numbers() + at), tokens)
        best = maximum(value, best)
    return int(-max_lanes(if_above(max_lanes(best), best, -np.inf, 0.0 - tokens)))


@inner
def _draw_one(scores: Floats, noisy: Floats, vocabulary: int, ids: Ints, setting: np.void) -> int:
    """`ids` are the tokens that the scores are of, as in a drafter's shortlist. Empty if they are of all."""
    top = _clean(scores, vocabulary)
    if not setting["temperature"] >= GREEDY_BELOW:
        return _best_above(scores, scores, -np.inf)
    key, sharpness = noise_key(setting["seed"], setting["position"]), 1 / setting["temperature"]
    for at in range(0, len(scores), LANES):
        score = (load(scores, at, LANES) - top) * sharpness
        store(scores, at, score)
        tokens = load(ids, at, LANES) if len(ids) else lane_numbers() + at
        u = uniform_lanes(key, tokens)
        # Few vectors have a token that can beat the likeliest, which no setting rules out. The others are
        # spared two logarithms, unless they may hold a drafter's runners-up.
        is_out = not len(ids) and max_lanes(maximum(score + _most_noise(u), -np.inf)) < LEAST_NOISE
        store(noisy, at, splat(-np.inf, LANES) if is_out else score + gumbel_of(u))
    floor = -128.0  # The noise spans less than this, so nothing lower can win.
    if setting["min_p"] > 0:
        floor = min(np.float64(lane(log(splat(max(setting["min_p"], 1e-37), LANES)), 0)), -1e-30)
    if 0 < setting["top_k"] < vocabulary:
        floor = _top_k_floor(scores, floor, setting["top_k"])
    token = _best_above(scores, noisy, floor)
    if setting["top_p"] < 1:
        # If the winner is outside the nucleus, so is everything no likelier. That needs no sort.
        nucleus = setting["top_p"] * _mass_above(scores, floor, 0.0)
        while scores[token] < 0 and _mass_above(scores, np.float64(scores[token]), 0.0) >= nucleus:
            token = _best_above(scores, noisy, np.float64(scores[token]))
    return token


@together
def _draw_tasks(logits: Floats, vocabulary: int, settings: Settings, tokens: Ints, tickets: Tickets) -> None:
    noisy, no_ids = np.empty(logits.shape[1], np.float32), np.empty(0, np.int32)
    row = take_ticket(tickets)
    while row < len(logits):
        tokens[row] = _draw_one(logits[row], noisy, vocabulary, no_ids, settings[row])
        row = take_ticket(tickets)


@kernel
def draw(logits: Floats, vocabulary: int, settings: Settings, tokens: Ints, threads: int) -> None:
    """Draw a token from each row of `logits`, which are padded to whole vectors and are overwritten."""
    worthwhile = len(logits) > 1 and logits.size >= THREADED_LOGITS
    _draw_tasks(threads if worthwhile else 1, (logits, vocabulary, settings, tokens, np.zeros(1, np.int64)))


@inner
def _drop_hopeless(logits: Floats, count: int, ids: Ints, temperature: float, kept: Ints) -> int:
    """Move the vectors that matter to the front, with their ids in `kept`. Returns their length."""
    floor, length = _clean(logits, count) - HOPELESS * max(temperature, 1.0), 0
    for at in range(0, len(logits), LANES):
        logit = load(logits, at, LANES)
        store(logits, length, logit)
        store(kept, length, load(ids, at, LANES))
        length += LANES * (not max_lanes(logit) < floor)  # A branch could not be predicted.
    return length


@inner
def _rank_one(
    scores: Floats, noisy: Floats, ids: Ints, setting: np.void, tokens: Ints, probabilities: Floats
) -> None:
    """A softmax of the noisy logits, in units of their error, gives each token's probability."""
    place, scale = _draw_one(scores, noisy, len(scores), ids, setting), 1 / DRAFT_ERROR
    if setting["temperature"] >= GREEDY_BELOW:
        scale *= min(setting["temperature"], 10.0)
    else:
        noisy = scores
    drawn = noisy[place]
    for at in range(0, len(scores), LANES):
        behind = (load(noisy, at, LANES) - drawn) * scale
        store(scores, at, if_above(behind, 0.0, -CUT_OFF_MARGIN, behind))
    total = _mass_above(scores, -np.inf, 0.0)
    for rank in range(len(tokens)):
        tokens[rank], probabilities[rank] = ids[place], np.exp(scores[place]) / total
        scores[place] = -np.inf
        place = _best_above(scores, scores, -np.inf)


@together
def _rank_tasks(
    logits: Floats,
    count: int,
    ids: Ints,
    settings: Settings,
    tokens: Ints,
    probabilities: Floats,
    tickets: Tickets,
) -> None:
    noisy, kept, row = np.empty(len(ids), np.float32), np.empty_like(ids), take_ticket(tickets)
    while row < len(logits):
        length = _drop_hopeless(logits[row], count, ids, settings[row]["temperature"], kept)
        _rank_one(logits[row, :length], noisy[:length], kept, settings[row], tokens[row], probabilities[row])
        row = take_ticket(tickets)


@kernel
def rank(
    logits: Floats,
    count: int,
    ids: Ints,
    settings: Settings,
    tokens: Ints,
    probabilities: Floats,
    threads: int,
) -> None:
    """For a drafter: the token that `draw` would give from the `count` of `ids`, and then the runners-up."""
    arguments = logits, count, ids, settings, tokens, probabilities, np.zeros(1, np.int64)
    _rank_tasks(min(threads, len(logits)) if logits.size >= THREADED_LOGITS else 1, arguments)


@kernel
def log_softmax(logits: Floats, vocabulary: int) -> None:
    """In place, on one padded row."""
    top = _clean(logits, vocabulary)
    log_total = log(splat(_mass_above(logits, -np.inf, np.float64(top)), LANES))
    for at in range(0, len(logits), LANES):
        store(logits, at, load(logits, at, LANES) - top - log_total)
