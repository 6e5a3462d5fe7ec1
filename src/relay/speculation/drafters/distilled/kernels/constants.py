"""What the drafter's kernels and its PyTorch version must agree on, besides the weights' shapes."""

import numpy as np

from relay.backend.drafter_slots import HEAD_WIDTH
from relay.speculation.drafters.distilled.file import TOP_K

EPSILON = 1e-5
MAX_LOG_SHARPNESS = 4.0  # For the softmaxes that choose their own sharpness.
# In radians a position. Each half of a head is rotated by itself, as two runs of this many columns.
ROTARY_SPEEDS = 10_000.0 ** -np.linspace(0, 1, HEAD_WIDTH // 4, endpoint=False)

# The *knobs*: four numbers that the network outputs for each row, to steer its residual correction.
GATE = 0  # The log-odds of how much of the correction to take.
SHARPEN = 1  # The logarithm of the score of a key that is just like its own.
NOTHING = 2  # How alike a key must be to weigh as much as making no correction.
RECENCY = 3  # A key's weight falls as its age to this power.

# The columns of calibration's input, its *signals*. The first four have a column for each top-k token: its
# noisy score less the best's, its logprob, how near it is to the sampling cut-off, and whether it is the
# hint.
MARGIN, LIKELIHOOD, EDGE, HINTED, TEMPERATURE = range(0, 5 * TOP_K, TOP_K)
ENTROPY, SHORT_CONTEXT = TEMPERATURE + 1, TEMPERATURE + 2
UNIT = 4.0  # Signals are in units of this many logits, which keeps them near one.
# Calibration gives log-odds for each token, then for none of them, then how much their margins count.
NONE, SHARPNESS = TOP_K, TOP_K + 1
