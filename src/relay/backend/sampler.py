"""The sampler: turns the last layer's output into tokens, by the Gumbel-max trick.

The noise is a hash of the seed, the position and the token, so a token is a pure function of its hidden state
and its `Draw`. Settings apply in vLLM's order: the bias, the penalties, a grammar's mask, `min_tokens`, the
temperature, `min_p`, `top_k`, `top_p`. A grammar that has no mask then reviews the draw.
"""

from collections.abc import Sequence
from functools import partial

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from relay.backend.feedback import encode_feedback
from relay.backend.formats import PANEL
from relay.backend.interface import Draw, Floats, Logprobs, NonFiniteError
from relay.backend.kernels import gumbel
from relay.backend.kernels.rowwise import finite_rows, rms_norm
from relay.backend.kernels.thread_pool import threads
from relay.backend.matrix import Matrix
from relay.backend.memory import reserve
from relay.backend.tensors import output_gains
from relay.backend.tiles.compiler import NATIVE, Processor
from relay.grammar.interface import unpack_mask
from relay.model.checkpoint import Checkpoint

# These bound the memory that sampling takes, whatever the step.
BATCH_LOGITS = 8 * 2**20
BATCH_ROWS = 512


class Sampler:
    """The final norm, the LM head and the draw."""

    def __init__(self, checkpoint: Checkpoint, processor: Processor = NATIVE) -> None:
        self.vocabulary = checkpoint.config.vocabulary
        self.gains = output_gains(checkpoint)
        self.matrix = Matrix.load(checkpoint, checkpoint.config.output_name, processor)
        self._epsilon = checkpoint.config.norm_epsilon
        columns = padded(self.vocabulary)
        self._logits = reserve((max(1, min(BATCH_LOGITS // columns, BATCH_ROWS)), columns), np.float32)

    def logits(self, states: Floats) -> Floats:
        out = np.empty((len(states), self.vocabulary), np.float32)
        self._project(states, out)
        return out

    def sample(self, states: Floats, draws: Sequence[Draw]) -> tuple[list[int], list[Logprobs | None]]:
        assert len(states) == len(draws), (len(states), len(draws))
        tokens: list[int] = []
        logprobs: list[Logprobs | None] = []
        for start in range(0, len(draws), len(self._logits)):
            batch = slice(start, start + len(self._logits))
            logits = self._logits[: len(draws[batch])]
            self._project(states[batch], logits)
            if not (finite := finite_rows(logits, threads())).all():
                raise NonFiniteError((start + np.flatnonzero(~finite)).tolist())
            drawn, reports = draw_tokens(logits, self.vocabulary, draws[batch])
            tokens += drawn
            logprobs += reports
        for row, draw in enumerate(draws):
            if draw.sampling.reports_states and (report := logprobs[row]):
                logprobs[row] = replace(report, state=encode_feedback(states[row : row + 1]))
        return tokens, logprobs

    def _project(self, states: Floats, out: Floats) -> None:
        assert states.shape[1:] == self.gains.shape, states.shape
        normed = np.array(states, np.float32, order="C")
        rms_norm(normed, self.gains, self._epsilon, normed)
        self.matrix.multiply(normed, out)


def padded(vocabulary: int) -> int:
    """How wide a row of logits must be for the kernels."""
    return vocabulary + -vocabulary % PANEL


def draw_tokens(
    logits: Floats, vocabulary: int, draws: Sequence[Draw]
) -> tuple[list[int], list[Logprobs | None]]:
    """Draw from `padded` rows of logits, overwriting them."""
    assert logits.shape == (len(draws), padded(vocabulary)), logits.shape
    untouched = {
        row: logits[row].copy() for row, draw in enumerate(draws) if draw.sampling.logprobs is not None
    }
    adjust(logits, draws)
    allowed = {
        row: mask for row, draw in enumerate(draws) if (mask := allowed_tokens(draw, vocabulary)) is not None
    }
    for row, mask in allowed.items():
        np.putmask(logits[row, :vocabulary], ~mask, -np.inf)
    drawn = np.empty(len(draws), np.int32)
    gumbel.draw(logits, vocabulary, settings(draws), drawn, threads())
    tokens: list[int] = drawn.tolist()
    for row, mask in allowed.items():
        if not mask[tokens[row]]:  # An extreme penalty has sunk every allowed token as low as the rest.
            tokens[row] = int(mask.argmax())
    for row, draw in enumerate(draws):
        if draw.review:
            get_scores = partial(replacement_scores, logits[row, :vocabulary], draw, allowed.get(row))
            tokens[row] = draw.review(tokens[row], get_scores)
    reports: list[Logprobs | None] = [None] * len(draws)
    for row, raw in untouched.items():
        reports[row] = _report(raw, vocabulary, tokens[row], draws[row].sampling.logprobs or 0)
    return tokens, reports


def replacement_scores(scaled: Floats, draw: Draw, allowed: NDArray[np.bool_] | None) -> Floats:
    """For replacing a refused draw. `scaled` is what the kernel left: the logits, over the temperature.

    With `top_p` and its like there is no noise, since only the likeliest usable token is sure to pass them.
    """
    is_noisy = draw.sampling.temperature >= gumbel.GREEDY_BELOW and not draw.sampling.cuts_the_tail
    scores = np.maximum(scaled + noise([draw], len(scaled))[0] if is_noisy else scaled, -gumbel.LOGIT_LIMIT)
    if allowed is not None:
        scores[~allowed] = -np.inf
    return scores


def settings(draws: Sequence[Draw]) -> gumbel.Settings:
    """The draws, as kernels take them."""
    rows = [
        (
            how.seed,
            draw.position,
            how.temperature,
            how.top_p,
            min(how.top_k, 2**31) if how.top_k else 0,
            how.min_p,
        )
        for draw in draws
        for how in [draw.sampling]
    ]
    return np.array(rows, gumbel.SETTINGS)


def noise(draws: Sequence[Draw], vocabulary: int) -> Floats:
    """The Gumbel noise that each draw adds to `logits / temperature` before taking the argmax."""
    out = np.empty((len(draws), padded(vocabulary)), np.float32)
    gumbel.fill_noise(settings(draws), out)
    return out[:, :vocabulary]


def adjust(logits: Floats, draws: Sequence[Draw]) -> None:
    """Apply each draw's bias and penalties to its row."""
    for row, draw in enumerate(draws):
        if draw.sampling.logit_bias:
            tokens, biases = zip(*draw.sampling.logit_bias, strict=True)
            logits[row, list(tokens)] += np.array(biases, np.float32)
        if draw.sampling.penalises:
            _penalise(logits[row], draw)


def allowed_tokens(draw: Draw, vocabulary: int) -> NDArray[np.bool_] | None:
    """Which tokens may be drawn. None if all may."""
    too_soon = draw.position < draw.sampling.stop_from
    if draw.allowed is None and not too_soon and not draw.sampling.allowed_tokens:
        return None
    mask = np.ones(vocabulary, bool) if draw.allowed is None else unpack_mask(draw.allowed, vocabulary)
    if draw.sampling.allowed_tokens:
        mask = np.bincount(draw.sampling.allowed_tokens, minlength=vocabulary) > 0
    if too_soon:
        going_on = mask.copy()
        going_on[list(draw.sampling.stop_tokens)] = False
        return going_on if going_on.any() else mask
    return mask


@np.errstate(all="ignore")  # The draw copes with whatever an extreme penalty leaves.
def _penalise(logits: Floats, draw: Draw) -> None:
    how, output = draw.sampling, np.array(draw.output, np.intp)
    if how.repetition_penalty != 1:
        seen = np.concatenate([np.array(draw.prompt, np.intp), output])
        penalty = np.float32(how.repetition_penalty)
        logits[seen] = np.where(logits[seen] > 0, logits[seen] / penalty, logits[seen] * penalty)
    written, counts = np.unique(output, return_counts=True)
    logits[written] -= (how.frequency_penalty * counts + how.presence_penalty).astype(np.float32)


def _report(logits: Floats, vocabulary: int, token: int, count: int) -> Logprobs:
    gumbel.log_softmax(logits, vocabulary)
    logprobs, count = logits[:vocabulary], min(count, vocabulary)
    # Ties go to the lower token: NumPy's partition orders them differently on different processors.
    close = np.flatnonzero(logprobs >= np.partition(logprobs, -max(count, 1))[-max(count, 1)])
    likeliest = close[np.argsort(-logprobs[close], kind="stable")[:count]]
    return Logprobs(
        float(logprobs[token]), tuple(zip(likeliest.tolist(), logprobs[likeliest].tolist(), strict=True))
    )
