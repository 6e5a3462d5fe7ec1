"""Counts `accepted_prediction_tokens`, for OpenAI's predicted outputs.

The count depends only on the prediction and the output, since what the ring drafts varies with its load.
"""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence

from relay.gateway.fairness import time_sliced

ANCHOR_TOKENS = 3  # After a difference, this many tokens must agree for the prediction to be back in step.

Places = Mapping[tuple[int, ...], Sequence[int]]


async def count_accepted(
    prediction: Sequence[int], outputs: Iterable[Sequence[int]], tenant: str = ""
) -> int:
    """The predicted tokens that appear in an output, each counted once, summed over the outputs."""
    places: defaultdict[tuple[int, ...], list[int]] = defaultdict(list)
    async for place in time_sliced(range(len(prediction)), tenant):
        places[tuple(prediction[place : place + ANCHOR_TOKENS])].append(place)
    return sum([len(await _align(prediction, places, output, tenant)) for output in outputs])


async def _align(prediction: Sequence[int], places: Places, output: Sequence[int], tenant: str) -> set[int]:
    # In one pass: `difflib` is quadratic or worse on repetitive text, which a client can choose.
    accepted: set[int] = set()
    cursor = 0
    async for position, token in time_sliced(enumerate(output), tenant):
        if cursor == len(prediction) or prediction[cursor] != token:
            candidates = places.get(tuple(output[position : position + ANCHOR_TOKENS]))
            if not candidates:
                continue
            cursor = candidates[min(bisect_left(candidates, cursor), len(candidates) - 1)]
        accepted.add(cursor)
        cursor += 1
    return accepted
