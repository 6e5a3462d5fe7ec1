"""The loss: how often a drafter and the model draw the same token under the same noise.

With probabilities `p` for the model and `q` for the drafter, both draw token `i` with probability

    p[i] / sum over j of max(p[j], q[j] * p[i] / q[i])

That sum depends on `i` only through its ratio `q[i] / p[i]`. So tokens are binned by ratio, and the
agreement and its gradient take two passes over the vocabulary rather than one for each token.
"""

import numpy as np
from numba import njit

from relay.backend.interface import Floats

AGREEMENT, CROSS_ENTROPY = 2.0, 0.05  # A little cross-entropy finds the tokens that the drafter rules out.
OCTAVES, BIN_BITS = 7, 3  # Bins reach this far on either side of a ratio of one, eight to an octave.
BINS = 2 * OCTAVES << BIN_BITS
FRACTION_BITS, EXPONENT_OF_ONE = 23, 127  # Of a float32, whose leading bits are nearly its logarithm.
TINY = np.float32(1e-20)


@njit(cache=True, fastmath=True, error_model="numpy")
def replace_by_gradient(drafted: Floats, true: Floats) -> Floats:
    """Overwrite each row of probabilities in `drafted` with its logits' gradient. Returns the agreements."""
    agreements, ratios = np.empty(len(true), np.float32), np.empty(true.shape[1], np.float32)
    bins = ratios.view(np.uint32)
    for row in range(len(true)):
        q, p = drafted[row], true[row]
        for token in range(len(p)):
            ratios[token] = min(max(q[token] / (p[token] + TINY), 2.0**-OCTAVES), 2.0**OCTAVES - 1)
        for token in range(len(p)):
            bins[token] = (bins[token] >> FRACTION_BITS - BIN_BITS) - (EXPONENT_OF_ONE - OCTAVES << BIN_BITS)
        masses = np.zeros((BINS, 2), np.float32)
        for token in range(len(p)):
            masses[bins[token], 0] += p[token]
            masses[bins[token], 1] += q[token]
        agreements[row], slopes = _agreement(masses)
        for token in range(len(p)):
            q[token] = q[token] * slopes[bins[token]] - np.float32(CROSS_ENTROPY) * p[token]
    return agreements


@njit(cache=True, fastmath=True, error_model="numpy")
def _agreement(masses: Floats) -> tuple[float, Floats]:
    """Also, for each bin, the loss's slope by a logit over that token's `q`, leaving out the term in `p`."""
    slopes = np.empty(BINS, np.float32)
    agreement = true_below = harm_below = 0.0
    drafted_above = masses[:, 1].sum()
    for at in range(BINS):
        p, q = masses[at, 0], masses[at, 1]
        inverse_ratio = p / (q + TINY) if at else min(p / (q + TINY), 4.0**OCTAVES)
        true_below, drafted_above = true_below + p, max(drafted_above - q, 0.0)
        divisor = max(true_below + drafted_above * inverse_ratio, 1.0)
        agreement += p / divisor
        # Raising a logit takes draws from the bins below its own, and wins some back from those above.
        slopes[at] = AGREEMENT * (harm_below - drafted_above * (inverse_ratio / divisor) ** 2) + CROSS_ENTROPY
        harm_below += p * inverse_ratio / divisor**2
    return agreement, slopes
