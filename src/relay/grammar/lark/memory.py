"""What the grammar processes of a ring's first or last stage take, and how they share what they are given.

The planner imports this, to set their memory aside.
"""

from typing import NamedTuple

HELPERS = 4
# For all of one helper's states. There are several helpers only if each can have the second.
LEAST_HELPER_BYTES, AMPLE_HELPER_BYTES, MAX_HELPER_BYTES = 64 * 2**20, 128 * 2**20, 512 * 2**20
# Shares of that. A full helper's lexers still grow, and an overfull one needs room between its allocations.
FULL, OVERFULL = 0.6, 0.75
# The parent at its peak, as it indexes the vocabulary. What it then frees covers the pages that helpers copy.
_PARENT_BYTES, _PARENT_BYTES_A_TOKEN = 30 * 10**6, 1900


class Helpers(NamedTuple):
    seats: int  # Zero if there is no room for grammars.
    each_bytes: int


def least_grammar_bytes(vocabulary: int) -> int:
    return _parent_bytes(vocabulary) + LEAST_HELPER_BYTES


def most_grammar_bytes(vocabulary: int) -> int:
    return _parent_bytes(vocabulary) + HELPERS * MAX_HELPER_BYTES


def helpers_within(room_bytes: float, vocabulary: int) -> Helpers:
    left_bytes = int(min(room_bytes, most_grammar_bytes(vocabulary))) - _parent_bytes(vocabulary)
    if left_bytes < LEAST_HELPER_BYTES:
        return Helpers(0, 0)
    seats = min(max(left_bytes // AMPLE_HELPER_BYTES, 1), HELPERS)
    return Helpers(seats, left_bytes // seats)


def _parent_bytes(vocabulary: int) -> int:
    return _PARENT_BYTES + _PARENT_BYTES_A_TOKEN * vocabulary
