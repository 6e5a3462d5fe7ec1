"""Picks the rows to run the drafter on. Each such row is a *query*.

A row is worth a query if it is likely to be accepted, and prompt lookup is unsure of the token after it.
"""

from typing import Any, NamedTuple

import numpy as np

from relay.backend.interface import Draw, Ints
from relay.backend.kernels.jit import brief
from relay.speculation.interface import Hints
from relay.speculation.prompt_lookup.ngram import LONGEST_MATCH
from relay.speculation.tree.nodes import Trees, can_grow, doubt, node_at
from relay.speculation.tree.selection import Terms, gain_after, slot_weight

QUERY = np.dtype(
    [
        ("sequence", "i8"),
        ("tenant", "i8"),
        *((name, "i4") for name in ("slot", "position", "hint", "matched")),
    ]
)
Records = Any  # An array of `QUERY`.


class Queries(NamedTuple):
    """The rows for one pass of the drafter."""

    records: Records
    draws: list[Draw]  # For each row, how the token after it will be sampled.
    gain: float  # The tokens that these queries are expected to gain, less their cost.
    offered: int  # How many rows there were to choose from.

    @property
    def sequences(self) -> list[int]:
        return list(self.records["sequence"].tolist())

    @property
    def tenants(self) -> list[int]:
        return list(self.records["tenant"].tolist())

    @property
    def read_slots(self) -> int:
        """Their sequences' lengths, each counted once."""
        return sum(dict(self.records[["sequence", "position"]].tolist()).values())

    @property
    def slots(self) -> Ints:
        return np.array(self.records["slot"])

    @property
    def hints(self) -> Hints:
        return Hints(
            np.array(self.records["hint"]),
            np.array(self.records["matched"]),
            tenants=np.array(self.records["tenant"]),
        )


@brief
def choose_queries(
    trees: Trees, terms: Terms, row_cost: float, least_gain: float, queries: Records
) -> tuple[int, float, int]:
    """Fill `queries` from the rows in reach. Returns their count, their gain, and how many there were."""
    count, whole_gain, offered = 0, 0.0, 0
    for sequence, tree in trees.items():
        state = tree.state[0]
        for slot in range(state.root if terms.is_ahead else state.fresh, state.stop if state.has_root else 0):
            node = node_at(tree, slot)
            if node.queried or not can_grow(tree, node) or count == len(queries):
                continue
            offered += 1
            if_certain = gain_after(tree, node, terms)
            is_alone = not terms.is_ahead or state.fresh == state.stop  # Of its child, as in `draft_weight`.
            weight = slot_weight(node.position, terms.far_share) + is_alone * node.position * terms.read_share
            gain = (if_certain - terms.price * weight) * doubt(node) - row_cost
            if gain > 0 and if_certain >= least_gain * weight:
                query = queries[count]
                query.sequence, query.slot, query.position = sequence, slot, node.position
                query.tenant = state.tenant
                query.hint, query.matched = node.hint, min(node.matched, LONGEST_MATCH)
                count, whole_gain = count + 1, whole_gain + gain
    return count, whole_gain, offered
