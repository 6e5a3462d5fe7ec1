"""Muon, as `torch.optim.Muon` has it, but by blocks, and in whichever precision is quick here.

PyTorch's own always multiplies in bfloat16. Without instructions for that, a step of a real model's drafter
takes many seconds, and twenty minutes teach it almost nothing (journal/distilling.md).
"""

from collections.abc import Sequence

import torch
from torch import Tensor

from relay.speculation.drafters.distilled.training.loss import training_dtype

NEWTON_SCHULZ, ITERATIONS = (3.4445, -4.7750, 2.0315), 5
# A wide matrix is orthogonalised this many rows at a time. That learned more in a step, and the step's cost
# grows with the weights and not with their power of 1.5 (journal/self-chat.md).
BLOCK_ROWS = 128
ADAM_RMS = 0.2  # Updates are scaled to about the size of Adam's.


class Muon:
    def __init__(self, matrices: Sequence[Tensor], weight_decay: float, momentum: float) -> None:
        self._weight_decay, self._momentum, self._dtype = weight_decay, momentum, training_dtype()
        self._means = {matrix: torch.zeros_like(matrix) for matrix in matrices}

    @torch.no_grad()
    def step(self, rate: float) -> None:
        for matrix, mean in self._means.items():
            assert matrix.grad is not None
            mean.lerp_(matrix.grad, 1 - self._momentum)
            update = _orthogonalised(matrix.grad.lerp(mean, self._momentum).to(self._dtype))
            matrix.mul_(1 - rate * self._weight_decay)
            matrix.add_(update, alpha=-rate * ADAM_RMS * max(matrix.shape) ** 0.5)


def _orthogonalised(x: Tensor) -> Tensor:
    if len(x) > x.shape[1]:
        return _orthogonalised(x.T).T
    return torch.cat([_nearest_orthogonal(block) for block in x.chunk(-(-len(x) // BLOCK_ROWS))])


def _nearest_orthogonal(x: Tensor) -> Tensor:
    """About the nearest matrix whose singular values are all one."""
    (a, b, c), x = NEWTON_SCHULZ, x / x.norm().clamp(min=1e-7)
    for _ in range(ITERATIONS):
        gram = x @ x.T
        x = torch.addmm(x, torch.addmm(gram, gram, gram, beta=b, alpha=c), x, beta=a)
    return x
