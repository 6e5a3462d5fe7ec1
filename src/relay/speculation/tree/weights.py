"""What each stream weighs as drafts are shared out."""

from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple


class Owner(NamedTuple):
    tenant: str
    weight: float


def draft_weights(streams: Sequence[Owner]) -> list[float]:
    """Its tenant's weight. But a tenant with most of the streams counts as having only as many as the rest.

    So no tenant takes all the drafts by its numbers, unless it was given a greater weight than any other.
    """
    if len(counts := Counter([each.tenant for each in streams])) < 2:
        return [each.weight for each in streams]
    largest, own = counts.most_common(1)[0]
    rest = [each.weight for each in streams if each.tenant != largest]
    share, heaviest = min(len(rest) / own, 1), max(rest)
    return [
        weight * share if tenant == largest and weight <= heaviest else weight for tenant, weight in streams
    ]
