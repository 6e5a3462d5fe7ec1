"""Pruning: a deep network with most of its weights removed beats a shallow one that runs as many.

Training starts dense, and keeps fewer and fewer weights, chosen from all the matrices together. A pruned
weight is only hidden. It goes on learning as it fades, and so may come back (journal/sparse-drafter.md).
"""

import torch
from torch import Tensor

# As shares of the training: when pruning begins, when it reaches its goal, and when the choice is final.
BEGIN, REACH, SETTLE = 0.2, 0.7, 0.9
CHOOSE_EVERY_STEPS = 10
FADE = 0.005  # Of a hidden weight, at each step.
BLEND = 0.02  # Of each squared gradient, into its running mean.


class Pruner:
    """Works on a vector of all the drafter's weights, of which some are `prunable`."""

    def __init__(self, prunable: Tensor, kept: int) -> None:
        self._prunable, self._surplus = prunable, max(int(prunable.sum()) - kept, 0)
        self._squares, self._steps = torch.zeros(len(prunable)), 0
        self.shown = torch.ones(len(prunable))  # Zero where a weight is pruned.

    def before_step(self, gradient: Tensor, done: float) -> None:
        if self._surplus:
            self._squares.lerp_(gradient.square(), BLEND)
            if done >= SETTLE:
                gradient.mul_(self.shown)

    def after_step(self, weights: Tensor, done: float) -> None:
        self._steps += 1
        if self._surplus and done > BEGIN:
            if self._steps % CHOOSE_EVERY_STEPS == 0 and done < SETTLE:
                self._choose(weights, done)
            weights.mul_(1 - FADE + FADE * self.shown)

    def finish(self, weights: Tensor) -> Tensor:
        """The pruned weights. A training of very few steps has not reached its goal yet."""
        if (self.shown == 0).sum() < self._surplus:
            self._choose(weights, 1)
        return weights * self.shown

    def _choose(self, weights: Tensor, done: float) -> None:
        """Hide the weights that matter least. Quickly at first, while there are many to spare."""
        count = int(self._surplus * (1 - max(1 - (done - BEGIN) / (REACH - BEGIN), 0) ** 3))
        saliency = torch.where(self._prunable, weights.square() * self._squares.sqrt(), torch.inf)
        self.shown.fill_(1)[saliency.numpy().argpartition(count)[:count]] = 0
