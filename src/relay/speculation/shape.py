"""The sizes of a pair of drafters: what serving and distilling must agree on besides the weights."""

import numpy as np
from msgspec import Struct

from relay.model.config import Config
from relay.speculation.ngram import LONGEST_MATCH

WEIGHT_LIMIT = 0.15  # Of the model's weights, for both heads together.
MAX_FEEDBACK_BYTES = 256
FEEDBACK_STEPS = 127  # Feedback is from -1 to 1, and travels as signed bytes.
TRUTH_RANGE = 5.0  # A normed state is cut to within this of zero, to travel likewise.
HINDSIGHT_SLOTS = 512  # How far back hindsight looks, give or take a page.
MAX_LOG_SHARPNESS = 4.0  # For the softmaxes that choose their own sharpness.
EPSILON = 1e-5

# Matches of like length share their weights. Class zero is no match.
_CLASS_STARTS = [1, 2, 3, 4, 5, 6, 8, 12, 16, 24, 32]
MATCH_CLASS = np.searchsorted(_CLASS_STARTS, np.arange(LONGEST_MATCH + 1), "right").astype(np.int32)
MATCH_CLASSES = int(MATCH_CLASS[-1]) + 1


class Shape(Struct, frozen=True):
    early_layers: int  # The early head reads the output of this many layers.
    early_mlps: tuple[int, ...]  # Their widths, two or more. Attention runs between each and the next.
    joined_heads: int  # How many of the model's key heads make one of the early head's.
    table_width: int
    late_mlp: int
    hindsight: bool = False  # Whether the early head corrects itself by its past errors.


def feedback_bytes(config: Config) -> int:
    """For each row, to add to this many of the last columns of its keys and values in the memory."""
    return min(2 * config.key_width, MAX_FEEDBACK_BYTES)


def truth_bytes(config: Config) -> int:
    """For hindsight, a row's feedback ends with this many of the first columns of its final state."""
    return min(2 * config.key_width, config.width)
