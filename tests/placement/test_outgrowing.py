"""Tentative tokens may fill a ring's KV cache before the committed ones do."""

import pytest

from relay.backend.interface import PAGE_SLOTS
from tests.placement.events import PAGES, Table


@pytest.mark.parametrize(
    ("context_pages", "at_once", "later"), [(2 * PAGES, "", "a1 to 1"), (PAGES, ", a1 too_large", "")]
)
def test_a_stream_moves_to_a_larger_ring_unless_it_was_the_context_that_ended(context_pages, at_once, later):
    Table(context=context_pages * PAGE_SLOTS).play(f"""
        ask a1          -> a1 to 0
        token a1        -> a1 200
        mend 1 pages={2 * PAGES}
        out_of_room a1  -> a1 off 0{at_once}
        wait 1          -> {later}
    """)
