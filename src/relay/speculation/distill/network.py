"""The heads as PyTorch modules: twins of `Early` and `Late` that take a whole lesson at once."""

import torch
from torch import Tensor, nn
from torch.nn import functional

from relay.model.config import Config
from relay.speculation.distill.lessons import Lesson
from relay.speculation.distill.parts import Chooser, Mlp, as_sent, filled, linear, normed
from relay.speculation.distill.recall import Attention, Hindsight, Memory
from relay.speculation.shape import (
    MATCH_CLASSES,
    Shape,
    feedback_bytes,
)


class Tables(nn.Module):
    """Weights that are looked up, not run."""

    def __init__(self, config: Config, shape: Shape) -> None:
        super().__init__()
        self.token = nn.Parameter(torch.randn(config.vocabulary, shape.table_width) / 10)
        self.match = filled(0.0, MATCH_CLASSES, config.width)
        self.hint_gain = filled(0.1, MATCH_CLASSES, config.width)
        self.boost = nn.Parameter(torch.linspace(0, 3, MATCH_CLASSES))


class Early(nn.Module):
    def __init__(self, config: Config, shape: Shape) -> None:
        super().__init__()
        width = config.width
        self.tables, self.memory = Tables(config, shape), Memory(config, shape)
        self.widen = linear(shape.table_width, width)
        self.state_gain, self.token_gain, self.boost = (filled(value, width) for value in (1.0, 0.0, 0.0))
        self.mlps = nn.ModuleList(Mlp(width, hidden) for hidden in shape.early_mlps)
        self.attentions = nn.ModuleList(Attention(config, shape) for _ in shape.early_mlps[1:])
        self.hindsight = Hindsight(config) if shape.hindsight else None
        self.chooser = Chooser(width)

    def forward(self, lesson: Lesson, feedback: Tensor, embedding: Tensor) -> tuple[Tensor, Tensor]:
        """Each draft's features, and its hint's boost."""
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
        self.feedback = linear(config.width, feedback_bytes(config), 0.2)
        self.state_gain, self.token_gain = filled(0.5, config.width), filled(0.5, config.width)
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

        The late head makes the same drafts, at `late_rows` only. `embedding` is the model's, normed.
        """
        final, rows = lesson.final.float(), lesson.start + late_rows
        features, boosts = self.early(lesson, as_sent(self.late.feedback(final).tanh()), embedding)
        return features, boosts, self.late(final[rows - 1], embedding[lesson.tokens[rows]])
