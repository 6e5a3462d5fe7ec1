"""The drafter in PyTorch: the same network as `kernels`, run over a whole example at once.

Masks hide what a ring would not yet have told each draft. This is also the kernels' test oracle.
"""

import functools

import numpy as np
import torch
from torch import Tensor
from torch.nn import functional

from relay.backend.drafter_slots import HEAD_WIDTH, attention_heads, correction_key_width
from relay.backend.interface import Ints
from relay.model.config import Config
from relay.speculation.drafters.distilled.file import (
    EPSILON,
    GATE,
    MAX_LOG_SHARPNESS,
    NOTHING,
    RECENCY,
    ROTARY_SPEEDS,
    SHARPEN,
    WINDOW,
    Shape,
)
from relay.speculation.drafters.distilled.training.examples import Example
from relay.speculation.drafters.distilled.training.samples import ROWS

CHUNK_ROWS = 128  # Rows attend this many at a time, which spares most of the masked scores.
MASKED = -1e4
# How each tensor starts, by the last part of its name: filled with a number, or at random on a scale.
FILLS = {"input_scale": 1, "state_gain": 1, "final_scale": 1, "output_gain": 1, "token_gain": 0.2}
FILLS |= {"key_gain": 1, "draft_gain": 1, "error_gain": 0.6}
SCALES = {"widen": 0.7, "note": 0.7, "query": 0.7, "up": 0.7, "code": 0.5, "gate": 0.1, "knobs": 0.1}
KNOBS_AT_FIRST = {GATE: 0.0, SHARPEN: 2.8, NOTHING: 0.45, RECENCY: 0.55}

Weights = dict[str, Tensor]


def initial_weights(config: Config, shape: Shape) -> Weights:
    weights = {}
    for name, size in shape.tensors(config).items():
        kind = name.rpartition(".")[2]
        weights[name] = torch.randn(size) * SCALES.get(kind, 0) / size[-1] ** 0.5 + FILLS.get(kind, 0)
    weights["table.match"][:, config.width :] = 0.1
    weights["table.boost"][:, 0] = torch.linspace(0, 3, len(weights["table.boost"]))
    weights["correction.knobs_bias"][list(KNOBS_AT_FIRST)] = torch.tensor(list(KNOBS_AT_FIRST.values()))
    return weights


def normed(x: Tensor) -> Tensor:
    return functional.rms_norm(x, x.shape[-1:], eps=EPSILON)


class TorchDrafter:
    def __init__(self, config: Config, shape: Shape, tokens: Ints, weights: Weights, matrix: Tensor) -> None:
        """`tokens` are the readout's, and `matrix` is the model's LM head."""
        self.weights, self._shape, self._matrix = weights, shape, matrix
        self._heads, self._key_width = attention_heads(config), correction_key_width(config)
        self._ranks = torch.full((config.vocabulary,), len(tokens))
        self._ranks[torch.tensor(tokens).long()] = torch.arange(len(tokens))

    def __call__(self, example: Example) -> tuple[Tensor, Tensor]:
        """For each draft, the normed final state that it expects, and its hint's boost."""
        w = self.weights
        inputs = example.first * w["input_scale"]
        inputs = inputs + normed(self._matrix[example.tokens].float()) * w["token_gain"]
        keys, values = self._note(inputs, example.noted)
        x = self._blend(example, inputs[-ROWS:])
        for block in (f"block{number}" for number in range(len(self._shape.mlps))):
            x = x + self._attend(block, normed(x), keys, values)
            x = x + self._mlp(block, normed(x))
        features = normed(x)
        boosts = ((features * w["boost"]).sum(1) + w["table.boost"][example.match, 0]) * (example.match > 0)
        features = features + self._correction(example, features)
        return features * (w["output_gain"] / w["final_scale"]), boosts

    def _blend(self, example: Example, inputs: Tensor) -> Tensor:
        w, shape, ranks = self.weights, self._shape, self._ranks[example.tokens[-ROWS:]]
        code = functional.embedding(ranks.clamp(max=shape.coded_tokens), w["table.code"])
        row, gate = functional.embedding(ranks.clamp(max=shape.wide_tokens), w["table.wide"]).chunk(2, 1)
        match, hint_gain = functional.embedding(example.match, w["table.match"]).chunk(2, 1)
        hint = normed(self._matrix[example.hinted].float()) * hint_gain
        return inputs * (w["state_gain"] + gate) + row + match + hint + functional.linear(code, w["widen"])

    def _mlp(self, name: str, x: Tensor) -> Tensor:
        hidden = functional.linear(x, self.weights[f"{name}.up"], self.weights[f"{name}.up_bias"]).relu()
        return functional.linear(hidden * hidden, self.weights[f"{name}.down"])

    def _note(self, inputs: Tensor, noted: Tensor) -> tuple[Tensor, Tensor]:
        """Keys and values, as `[head, row, column]`."""
        notes = functional.linear(inputs, self.weights["note"]) * noted[:, None]
        halves = notes.view(len(notes), self._heads, 4, HEAD_WIDTH // 2)
        own, for_child, values = halves[:, :, 0], halves[:, :, 1], halves[:, :, 2:].flatten(2)
        from_parent = functional.pad(for_child, (0, 0, 0, 0, 1, -1)) * noted[:, None, None]
        keys = _rotated(torch.cat([own, from_parent], 2), 0)
        return keys.transpose(0, 1).contiguous(), values.transpose(0, 1).contiguous()

    def _attend(self, block: str, x: Tensor, keys: Tensor, values: Tensor) -> Tensor:
        w, context = self.weights, keys.shape[1] - ROWS
        queries = _rotated(functional.linear(x, w[f"{block}.query"]), context) * HEAD_WIDTH**-0.5
        # [chunk, head, the chunk's rows for each of the head's queries, column]
        chunks = queries.view(-1, CHUNK_ROWS, self._heads, 2, HEAD_WIDTH).permute(0, 2, 3, 1, 4).flatten(2, 3)
        found = []
        for number, chunk in enumerate(chunks):
            stop = context + (number + 1) * CHUNK_ROWS
            seen = slice(max(stop - CHUNK_ROWS - WINDOW, 0), stop)
            scores = torch.bmm(chunk, keys[:, seen].transpose(1, 2))
            # Adding a constant changes no gradient, so autograd need not copy the scores for it.
            scores.detach().add_(_window_mask(scores.dtype)[:, seen.start - stop :])
            found.append(torch.bmm(scores.softmax(-1), values[:, seen]).view(-1, CHUNK_ROWS, HEAD_WIDTH))
        gates = 2 * functional.linear(x, w[f"{block}.gate"]).sigmoid()
        gated = torch.cat(found, 1).transpose(0, 1) * gates[..., None]
        return functional.linear(gated.flatten(1), w[f"{block}.out"])

    def _correction(self, example: Example, features: Tensor) -> Tensor:
        w = self.weights
        spread = functional.pad(
            features * w["correction.key_gain"], (0, -features.shape[1] % self._key_width)
        )
        keys = functional.normalize(spread.view(ROWS, -1, self._key_width).sum(1))
        knobs = functional.linear(features, w["correction.knobs"], w["correction.knobs_bias"])
        sharpness = knobs[:, SHARPEN, None].clamp(max=MAX_LOG_SHARPNESS).exp()
        errors = example.final * w["final_scale"] - features * w["correction.draft_gain"]
        keys, errors, (ages, log_ages) = keys.to(knobs.dtype), errors.to(knobs.dtype), _ages(knobs.dtype)
        mask = ((ages <= example.lags[:, None].short()) | ~example.known).to(knobs.dtype) * MASKED
        queries, nothing, found = keys * sharpness, knobs[:, NOTHING, None] * sharpness, []
        for rows in slice(0, ROWS // 2), slice(ROWS // 2, ROWS):
            scores = torch.addmm(mask[rows, : rows.stop], queries[rows], keys[: rows.stop].T)
            scores = torch.addcmul(scores, knobs[rows, RECENCY, None], log_ages[rows, : rows.stop], value=-1)
            found.append(torch.cat([scores, nothing[rows]], 1).softmax(1)[:, :-1] @ errors[: rows.stop])
        return torch.cat(found) * (2 * knobs[:, GATE, None].sigmoid()) * w["correction.error_gain"]


def _rotated(x: Tensor, start: int) -> Tensor:
    """Rows' positions run from `start`. Only their differences matter."""
    cos, sin = _turns(x.dtype)[:, start : start + len(x), None]
    a, b = x.reshape(len(x), -1, 2, len(ROTARY_SPEEDS)).unbind(2)
    return torch.stack([a * cos - b * sin, b * cos + a * sin], 2).view(x.shape)


@functools.cache
def _turns(dtype: torch.dtype) -> Tensor:
    angles = np.outer(np.arange(WINDOW + ROWS), ROTARY_SPEEDS)
    return torch.tensor(np.stack([np.cos(angles), np.sin(angles)]), dtype=dtype)


@functools.cache
def _window_mask(dtype: torch.dtype) -> Tensor:
    ages = torch.arange(WINDOW, WINDOW + CHUNK_ROWS)[:, None] - torch.arange(WINDOW + CHUNK_ROWS)
    return (((ages < 0) | (ages >= WINDOW)).to(dtype) * MASKED).repeat(2, 1)


@functools.cache
def _ages(dtype: torch.dtype) -> tuple[Tensor, Tensor]:
    ages = torch.arange(ROWS)[:, None] - torch.arange(ROWS)
    return ages.short(), ages.clamp(min=1).log().to(dtype)
