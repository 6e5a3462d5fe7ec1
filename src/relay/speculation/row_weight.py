"""How much more than an ordinary row a row costs when it attends over a long context.

The token budget and the draft budget both count rows by this weight. Besides, a step reads a sequence's KV
cache once for all its rows. So each window also weighs `read_share` for each slot before it.
"""

# Up to here a row counts as one, and a stage's measured cost for a row includes its attention.
NEAR_SLOTS = 2048


def row_weight(slot: int, far_share: float) -> float:
    """The cost of a row in this slot, in ordinary rows. Each slot past `NEAR_SLOTS` adds `far_share`."""
    return 1 + max(slot - NEAR_SLOTS, 0) * far_share
