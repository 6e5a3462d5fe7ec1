"""What the drafter's kernels and their twin in PyTorch must agree on, besides the weights' shapes."""

import numpy as np

from relay.model.drafter import HEAD_WIDTH, TOP_K

EPSILON = 1e-5
MAX_LOG_SHARPNESS = 4.0  # For the softmaxes that choose their own sharpness.
# In radians a position. Each half of a head is rotated by itself, as two runs of this many columns.
ROTARY_SPEEDS = 10_000.0 ** -np.linspace(0, 1, HEAD_WIDTH // 4, endpoint=False)

# The knobs that each row sets for its residual correction.
GATE = 0  # The log-odds of how much of the correction to take.
SHARPEN = 1  # The logarithm of the score of a key that is just like its own.
NOTHING = 2  # How alike a key must be to weigh as much as making no correction.
RECENCY = 3  # A key's weight falls as its age to this power.

# Where each kind of evidence starts in a row of calibration's input. The first four have a column a token.
MARGIN, LIKELIHOOD, EDGE, HINTED, TEMPERATURE = range(0, 5 * TOP_K, TOP_K)
ENTROPY, YOUTH = TEMPERATURE + 1, TEMPERATURE + 2
UNIT = 4.0  # Evidence is in these many logits, which keeps it near one.
# Calibration gives log-odds for each token, then for none of them, then how much their margins count.
NONE, SHARPNESS = TOP_K, TOP_K + 1
