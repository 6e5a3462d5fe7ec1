"""How much more a row costs when it must attend over a long context."""

# Up to here a row counts as one, and a stage's measured cost for a row includes its attention.
NEAR_SLOTS = 2048


def row_weight(slot: int, far_share: float) -> float:
    """In ordinary rows. `far_share` is what each slot beyond `NEAR_SLOTS` adds."""
    return 1 + max(slot - NEAR_SLOTS, 0) * far_share
