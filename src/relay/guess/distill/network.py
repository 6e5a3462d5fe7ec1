"""The heads as PyTorch modules: twins of `Early` and `Late` that take a whole lesson at once."""

from typing import NamedTuple

import torch
from torch import Tensor, nn
from torch.nn import functional

from relay.guess.chooser import NONE, SHARPNESS
from relay.guess.distill.lessons import MOST_LAG, Lesson
from relay.guess.hindsight import GATE, KNOBS, NOTHING, RECENCY, SHARPEN
from relay.guess.shape import (
    EPSILON,
    FEEDBACK_STEPS,
    MATCH_CLASSES,
    MOST_LOG_SHARPNESS,
    TRUTH_RANGE,
    Shape,
    feedback_bytes,
    truth_bytes,
)
from relay.guess.shortlist import EVIDENCE, MARGIN, SHORTLIST, UNIT
from relay.model.config import Config
from relay.model.rotary import rotary_table

DOUBTS, CHOOSER_WIDTH = 8, 48
CHUNK_ROWS = 128  # Rows attend this many at a time, which spares most of the masked scores.
MASKED = -1e4
KNOBS_AT_FIRST = 0.0, 2.8, 0.45, 0.55  # In the order of `GATE`, `SHARPEN`, `NOTHING` and `RECENCY`.


def normed(x: Tensor) -> Tensor:
    return functional.rms_norm(x, x.shape[-1:], eps=EPSILON)


def _linear(inputs: int, outputs: int, scale: float = 0.7) -> nn.Linear:
    linear = nn.Linear(inputs, outputs, bias=False)
    nn.init.normal_(linear.weight, std=scale / inputs**0.5)
    return linear


def _filled(value: float, *shape: int) -> nn.Parameter:
    return nn.Parameter(torch.full(shape, value))


def _as_sent(feedback: Tensor) -> Tensor:
    """Rounded to bytes. The gradient passes as if it were not."""
    return feedback + ((feedback * FEEDBACK_STEPS).round() / FEEDBACK_STEPS - feedback).detach()


def _as_stored(memory: Tensor) -> Tensor:
    return memory.bfloat16().to(memory.dtype)


class Mlp(nn.Module):
    def __init__(self, width: int, hidden: int) -> None:
        super().__init__()
        self.gate_up, self.down = _linear(width, 2 * hidden), _linear(hidden, width, 0)

    def forward(self, x: Tensor) -> Tensor:
        gate, up = self.gate_up(normed(x)).chunk(2, -1)
        change: Tensor = self.down(functional.silu(gate) * up)
        return change


class Chooser(nn.Module):
    def __init__(self, width: int) -> None:
        super().__init__()
        self.gain = _filled(1.0, width)
        self.doubts = _linear(width, DOUBTS, 0.1)
        self.hidden, self.odds = (
            nn.Linear(EVIDENCE + DOUBTS, CHOOSER_WIDTH),
            nn.Linear(CHOOSER_WIDTH, SHARPNESS + 1),
        )

    def forward(self, features: Tensor, evidence: Tensor) -> Tensor:
        """Log-odds for each token on the shortlist, and then for none of them."""
        odds = self.odds(self.hidden(torch.cat([evidence, self.doubts(features)], 1)).relu())
        sharpness = UNIT * odds[:, SHARPNESS:].clamp(max=MOST_LOG_SHARPNESS).exp()
        listed = odds[:, :SHORTLIST] + evidence[:, MARGIN : MARGIN + SHORTLIST] * sharpness
        return torch.cat([listed, odds[:, NONE, None]], 1)


class View(NamedTuple):
    """The memory as one chunk of rows sees it: every row with its feedback, then the latest again without."""

    keys: Tensor  # [joined head, row, column]
    values: Tensor
    mask: Tensor  # For the last rows only. It leaves each guess one version of each.


class Memory(nn.Module):
    def __init__(self, config: Config, shape: Shape) -> None:
        super().__init__()
        self.own = _linear(config.width, 2 * config.key_width - config.head_width - 1)
        self.parent = _linear(config.width, config.head_width)
        self.feedback_gain = _filled(2.0, feedback_bytes(config))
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
        unfed = _as_stored(self._split(noted))
        fed = _as_stored(unfed + self._split(change))
        views = []
        for start in range(lesson.start, len(early), CHUNK_ROWS):
            first, stop = max(start - MOST_LAG, 0), min(start + CHUNK_ROWS, len(early))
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
        self.query, self.out = _linear(config.width, columns), _linear(columns, config.width, 0)
        self.gate = _linear(config.width, config.heads // shape.joined_heads)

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
        self.key = _linear(config.width, 2 * config.head_width - 1)
        self.knobs = _linear(config.width, KNOBS, 0.1)
        self.knobs.bias = nn.Parameter(torch.tensor(KNOBS_AT_FIRST))
        self.guess_gain, self.error_gain = (_filled(value, truth_bytes(config)) for value in (1.0, 0.6))

    def forward(self, lesson: Lesson, features: Tensor) -> Tensor:
        """`features`, corrected."""
        keys, knobs = functional.normalize(self.key(features).float()), self.knobs(features).float()
        rows, columns = torch.arange(len(features)), len(self.error_gain)
        ages = rows[:, None] - rows
        known = (ages > lesson.lags[:, None]) & lesson.guessed & lesson.fed[lesson.start :]
        sharpness = knobs[:, SHARPEN, None].clamp(max=MOST_LOG_SHARPNESS).exp()
        scores = (keys * sharpness) @ _as_stored(keys).T - knobs[:, RECENCY, None] * ages.clamp(min=1).log()
        nothing = knobs[:, NOTHING, None] * sharpness
        weights = torch.cat([scores + ~known * MASKED, nothing], 1).softmax(1)[:, :-1]
        truth = TRUTH_RANGE * _as_sent(
            (lesson.final[lesson.start :, :columns].float() / TRUTH_RANGE).clamp(-1, 1)
        )
        guesses = (features[:, :columns] * self.guess_gain).clamp(-TRUTH_RANGE, TRUTH_RANGE)
        change = weights @ _as_stored(truth - _as_stored(guesses))
        change = change * self.error_gain * 2 * knobs[:, GATE, None].sigmoid()
        return features + functional.pad(change, (0, features.shape[1] - columns))


class Tables(nn.Module):
    """Weights that are looked up, not run."""

    def __init__(self, config: Config, shape: Shape) -> None:
        super().__init__()
        self.token = nn.Parameter(torch.randn(config.vocabulary, shape.table_width) / 10)
        self.match = _filled(0.0, MATCH_CLASSES, config.width)
        self.hint_gain = _filled(0.1, MATCH_CLASSES, config.width)
        self.boost = nn.Parameter(torch.linspace(0, 3, MATCH_CLASSES))


class Early(nn.Module):
    def __init__(self, config: Config, shape: Shape) -> None:
        super().__init__()
        width = config.width
        self.tables, self.memory = Tables(config, shape), Memory(config, shape)
        self.widen = _linear(shape.table_width, width)
        self.state_gain, self.token_gain, self.boost = (_filled(value, width) for value in (1.0, 0.0, 0.0))
        self.mlps = nn.ModuleList(Mlp(width, hidden) for hidden in shape.early_mlps)
        self.attentions = nn.ModuleList(Attention(config, shape) for _ in shape.early_mlps[1:])
        self.hindsight = Hindsight(config) if shape.hindsight else None
        self.chooser = Chooser(width)

    def forward(self, lesson: Lesson, feedback: Tensor, embedding: Tensor) -> tuple[Tensor, Tensor]:
        """Each guess's features, and its hint's boost."""
        tables, tokens, match = self.tables, lesson.tokens[lesson.start :], lesson.match
        views = self.memory(lesson, feedback)
        x = lesson.early[lesson.start :] * self.state_gain + self.widen(
            functional.embedding(tokens, tables.token)
        )
        x = x + embedding[tokens] * self.token_gain + functional.embedding(match, tables.match)
        x = x + embedding[lesson.hinted] * functional.embedding(match, tables.hint_gain)
        x = x + self.mlps[0](x)
        for index, attention in enumerate(self.attentions, 1):
            x = x + attention(x, self.memory, views, lesson.start)
            x = x + self.mlps[index](x)
        features = normed(x)
        boosts = ((features * self.boost).sum(1) + tables.boost[match]) * (match > 0)
        return self.hindsight(lesson, features) if self.hindsight else features, boosts


class Late(nn.Module):
    def __init__(self, config: Config, shape: Shape) -> None:
        super().__init__()
        self.feedback = _linear(config.width, feedback_bytes(config), 0.2)
        self.state_gain, self.token_gain = _filled(0.5, config.width), _filled(0.5, config.width)
        self.mlp, self.chooser = Mlp(config.width, shape.late_mlp), Chooser(config.width)

    def forward(self, final: Tensor, drawn_embedding: Tensor) -> Tensor:
        x = final * self.state_gain + drawn_embedding * self.token_gain
        return normed(x + self.mlp(x))


class Network(nn.Module):
    """Both heads. Its `state_dict` is the file that `load_heads` reads."""

    def __init__(self, config: Config, shape: Shape) -> None:
        super().__init__()
        self.early, self.late = Early(config, shape), Late(config, shape)

    def forward(self, lesson: Lesson, embedding: Tensor, late_rows: Tensor) -> tuple[Tensor, Tensor, Tensor]:
        """The early head's features and boosts, and the late head's features.

        The late head makes the same guesses, at `late_rows` only. `embedding` is the model's, normed.
        """
        final, rows = lesson.final.float(), lesson.start + late_rows
        features, boosts = self.early(lesson, _as_sent(self.late.feedback(final).tanh()), embedding)
        return features, boosts, self.late(final[rows - 1], embedding[lesson.tokens[rows]])
