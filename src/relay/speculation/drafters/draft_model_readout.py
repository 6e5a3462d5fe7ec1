"""The top-k readout of a draft model: its best tokens under each request's own noise, with their chances."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from relay.backend.interface import Draw, Floats, Ints
from relay.backend.sampler import BATCH_LOGITS, Sampler, draw_tokens, noise, padded

CUT_OFF_MARGIN = 1.0  # A token that `top_p` and its like rule out scores this far below the one drawn.
MAX_TEMPERATURE = 10.0
LOGIT_LIMIT = 1e4


class TopK(NamedTuple):
    tokens: Ints  # Best first.
    chances: Floats


class DraftModelReadout:
    def __init__(self, sampler: Sampler, vocabulary: int) -> None:
        """`vocabulary` is the served model's. Members of a family pad the same tokens to different sizes."""
        self._sampler, self._vocabulary = sampler, vocabulary

    def top_k(self, states: Floats, hinted: Ints, boosts: Floats, draws: Sequence[Draw], count: int) -> TopK:
        """The best `count` tokens for each state. Each row's `hinted` token gains its boost."""
        most_rows, parts = max(1, BATCH_LOGITS // self._vocabulary), []
        for rows in (slice(start, start + most_rows) for start in range(0, len(draws), most_rows)):
            logits = self._logits(states[rows])
            logits[np.arange(len(logits)), hinted[rows]] += boosts[rows]
            parts.append(_take_best(_chances(logits, self._vocabulary, draws[rows]), count))
        return TopK(*map(np.concatenate, zip(*parts, strict=True)))

    def _logits(self, states: Floats) -> Floats:
        """Finite, and `padded` to the served model's vocabulary."""
        own = self._sampler.logits(states)[:, : self._vocabulary]
        logits = np.full((len(own), padded(self._vocabulary)), -LOGIT_LIMIT, np.float32)
        logits[:, : own.shape[1]] = np.fmin(np.fmax(own, -LOGIT_LIMIT), LOGIT_LIMIT)
        return logits


def _chances(logits: Floats, vocabulary: int, draws: Sequence[Draw]) -> Floats:
    """The served model's logits differ from these by about one, so a softmax of the scores is about right."""
    temperatures = np.array([[min(draw.sampling.temperature, MAX_TEMPERATURE)] for draw in draws], np.float32)
    scores = logits[:, :vocabulary] + temperatures * noise(draws, vocabulary)
    drawn, _ = draw_tokens(logits, vocabulary, draws)
    scores -= scores[np.arange(len(draws)), drawn, None]
    weights: Floats = np.exp(np.where(scores > 0, np.float32(-CUT_OFF_MARGIN), scores))
    weights /= weights.sum(axis=1, keepdims=True)
    return weights


def _take_best(chances: Floats, count: int) -> tuple[Ints, Floats]:
    rows = np.arange(len(chances))
    tokens, taken = np.empty((len(rows), count), np.int32), np.empty((len(rows), count), np.float32)
    for place in range(count):
        best = tokens[:, place] = chances.argmax(axis=1)
        taken[:, place], chances[rows, best] = chances[rows, best], -1
    return tokens, taken
