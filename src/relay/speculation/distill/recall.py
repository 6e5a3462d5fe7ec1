"""How the trained early head looks back: twins of `draft.memory`, `draft.attention` and `draft.hindsight`.

They take a whole lesson at once, so masks stand for what a ring would not yet have told each draft.
"""

from typing import NamedTuple

import torch
from torch import Tensor, nn
from torch.nn import functional

from relay.backend.rotary import rotary_table
from relay.model.config import Config
from relay.speculation.distill.lessons import MAX_LAG, Lesson
from relay.speculation.distill.parts import as_sent, as_stored, filled, linear, normed
from relay.speculation.hindsight import GATE, KNOBS, NOTHING, RECENCY, SHARPEN
from relay.speculation.shape import (
    MAX_LOG_SHARPNESS,
    TRUTH_RANGE,
    Shape,
    feedback_bytes,
    truth_bytes,
)

CHUNK_ROWS = 128  # Rows attend this many at a time, which spares most of the masked scores.
MASKED = -1e4
KNOBS_AT_FIRST = 0.0, 2.8, 0.45, 0.55  # In the order of `GATE`, `SHARPEN`, `NOTHING` and `RECENCY`.


class View(NamedTuple):
    """The memory as one chunk of rows sees it: every row with its feedback, then the latest again without."""

    keys: Tensor  # [joined head, row, column]
    values: Tensor
    mask: Tensor  # For the last rows only. It leaves each draft one version of each.


class Memory(nn.Module):
    def __init__(self, config: Config, shape: Shape) -> None:
        super().__init__()
        self.own = linear(config.width, 2 * config.key_width - config.head_width - 1)
        self.parent = linear(config.width, config.head_width)
        self.feedback_gain = filled(2.0, feedback_bytes(config))
        self._config, self._heads = config, config.key_heads // shape.joined_heads
        self._rotary = torch.from_numpy(rotary_table(config))

    def turn(self, x: Tensor, start: int) -> Tensor:
        """Rotate each head of rows whose positions run from `start`."""
        cos, sin = self._rotary[start : start + len(x), None].to(x.dtype).unbind(2)
        a, b = x.reshape(len(x), -1, 2, self._config.head_width // 2).unbind(2)
        return torch.stack([a * cos - b * sin, b * cos + a * sin], 2).flatten(1)

    def forward(self, lesson: Lesson, feedback: Tensor) -> list[View]:
        early, split = lesson.early.to(feedback.dtype), self._config.key_width - self._config.head_width
        own, parent = self.own(early), functional.pad(self.parent(early), (0, 0, 1, -1))
        blank = torch.zeros_like(own[:, :1])
        noted = torch.cat([own[:, :split], parent, own[:, split:], blank], 1) * lesson.noted[:, None]
        change = torch.cat([(feedback * self.feedback_gain.to(own.dtype))[:, :-1], blank + 1], 1)
        change = functional.pad(change, (noted.shape[1] - change.shape[1], 0)) * lesson.fed[:, None]
        unfed = as_stored(self._split(noted))
        fed = as_stored(unfed + self._split(change))
        views = []
        for start in range(lesson.start, len(early), CHUNK_ROWS):
            first, stop = max(start - MAX_LAG, 0), min(start + CHUNK_ROWS, len(early))
            rows, seen = torch.arange(start, stop)[:, None], torch.arange(first, stop)
            waiting = seen >= rows - lesson.lags[rows - lesson.start]
            mask = torch.cat([waiting, ~waiting | (seen > rows)], 1).to(own.dtype) * MASKED
            keys, values = torch.cat([fed[:, :, :stop], unfed[:, :, first:stop]], 2)
            views.append(View(keys, values, mask))
        return views

    def _split(self, memory: Tensor) -> Tensor:
        """As `[keys or values, joined head, row, column]`, with the keys turned."""
        keys, values = memory.chunk(2, 1)
        return torch.stack([self.turn(keys, 0), values]).view(2, len(memory), self._heads, -1).transpose(1, 2)


class Attention(nn.Module):
    def __init__(self, config: Config, shape: Shape) -> None:
        super().__init__()
        columns = config.heads * config.head_width
        self.query, self.out = linear(config.width, columns), linear(columns, config.width, 0)
        self.gate = linear(config.width, config.heads // shape.joined_heads)

    def forward(self, x: Tensor, memory: Memory, views: list[View], start: int) -> Tensor:
        x = normed(x)
        heads, _, width = views[0].keys.shape
        queries = memory.turn(self.query(x), start).view(len(x), heads, -1, width) * width**-0.5
        mixed = torch.cat(list(map(_attend, queries.permute(1, 2, 0, 3).split(CHUNK_ROWS, 2), views)), 2)
        gates = 2 * self.gate(x).sigmoid().view(len(x), heads, -1, 1)
        change: Tensor = self.out((mixed.permute(2, 0, 1, 3) * gates).flatten(1))
        return change


def _attend(queries: Tensor, view: View) -> Tensor:
    """On a CPU this takes half the time of PyTorch's own masked attention."""
    scores = torch.bmm(queries.flatten(1, 2), view.keys.transpose(1, 2))
    # Adding a constant changes no gradient, so autograd need not copy the scores for it.
    scores.detach().view(*queries.shape[:3], -1)[..., -view.mask.shape[1] :] += view.mask
    return torch.bmm(scores.softmax(-1), view.values).view(queries.shape)


class Hindsight(nn.Module):
    def __init__(self, config: Config) -> None:
        super().__init__()
        self.key = linear(config.width, 2 * config.head_width - 1)
        self.knobs = linear(config.width, KNOBS, 0.1)
        self.knobs.bias = nn.Parameter(torch.tensor(KNOBS_AT_FIRST))
        self.guess_gain, self.error_gain = (filled(value, truth_bytes(config)) for value in (1.0, 0.6))

    def forward(self, lesson: Lesson, features: Tensor) -> Tensor:
        """`features`, corrected."""
        keys, knobs = functional.normalize(self.key(features).float()), self.knobs(features).float()
        rows, columns = torch.arange(len(features)), len(self.error_gain)
        ages = rows[:, None] - rows
        known = (ages > lesson.lags[:, None]) & lesson.drafted & lesson.fed[lesson.start :]
        sharpness = knobs[:, SHARPEN, None].clamp(max=MAX_LOG_SHARPNESS).exp()
        scores = (keys * sharpness) @ as_stored(keys).T - knobs[:, RECENCY, None] * ages.clamp(min=1).log()
        nothing = knobs[:, NOTHING, None] * sharpness
        weights = torch.cat([scores + ~known * MASKED, nothing], 1).softmax(1)[:, :-1]
        final = lesson.final[lesson.start :, :columns].float()
        truth = TRUTH_RANGE * as_sent((final / TRUTH_RANGE).clamp(-1, 1))
        drafts = (features[:, :columns] * self.guess_gain).clamp(-TRUTH_RANGE, TRUTH_RANGE)
        change = weights @ as_stored(truth - as_stored(drafts))
        change = change * self.error_gain * 2 * knobs[:, GATE, None].sigmoid()
        return features + functional.pad(change, (0, features.shape[1] - columns))
