"""The pieces that the trained heads are built from: twins of `draft.parts` and `draft.chooser`."""

import torch
from torch import Tensor, nn
from torch.nn import functional

from relay.speculation.chooser import NONE, SHARPNESS
from relay.speculation.shape import (
    EPSILON,
    FEEDBACK_STEPS,
    MAX_LOG_SHARPNESS,
)
from relay.speculation.shortlist import EVIDENCE, MARGIN, SHORTLIST, UNIT

DOUBTS, CHOOSER_WIDTH = 8, 48


def normed(x: Tensor) -> Tensor:
    return functional.rms_norm(x, x.shape[-1:], eps=EPSILON)


def linear(inputs: int, outputs: int, scale: float = 0.7) -> nn.Linear:
    layer = nn.Linear(inputs, outputs, bias=False)
    nn.init.normal_(layer.weight, std=scale / inputs**0.5)
    return layer


def filled(value: float, *shape: int) -> nn.Parameter:
    return nn.Parameter(torch.full(shape, value))


def as_sent(feedback: Tensor) -> Tensor:
    """Rounded to bytes. The gradient passes as if it were not."""
    return feedback + ((feedback * FEEDBACK_STEPS).round() / FEEDBACK_STEPS - feedback).detach()


def as_stored(memory: Tensor) -> Tensor:
    """Rounded as in a `draft.plane`."""
    return memory.bfloat16().to(memory.dtype)


class Mlp(nn.Module):
    def __init__(self, width: int, hidden: int) -> None:
        super().__init__()
        self.gate_up, self.down = linear(width, 2 * hidden), linear(hidden, width, 0)

    def forward(self, x: Tensor) -> Tensor:
        gate, up = self.gate_up(normed(x)).chunk(2, -1)
        change: Tensor = self.down(functional.silu(gate) * up)
        return change


class Chooser(nn.Module):
    def __init__(self, width: int) -> None:
        super().__init__()
        self.gain = filled(1.0, width)
        self.doubts = linear(width, DOUBTS, 0.1)
        self.hidden, self.odds = (
            nn.Linear(EVIDENCE + DOUBTS, CHOOSER_WIDTH),
            nn.Linear(CHOOSER_WIDTH, SHARPNESS + 1),
        )

    def forward(self, features: Tensor, evidence: Tensor) -> Tensor:
        """Log-odds for each token on the shortlist, and then for none of them."""
        odds = self.odds(self.hidden(torch.cat([evidence, self.doubts(features)], 1)).relu())
        sharpness = UNIT * odds[:, SHARPNESS:].clamp(max=MAX_LOG_SHARPNESS).exp()
        listed = odds[:, :SHORTLIST] + evidence[:, MARGIN : MARGIN + SHORTLIST] * sharpness
        return torch.cat([listed, odds[:, NONE, None]], 1)
