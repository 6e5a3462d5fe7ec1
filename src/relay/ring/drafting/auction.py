"""Sells one step's rows: a draft goes if it is worth the price, best first.

A draft's *worth* is the tokens that sending it is expected to gain: its survival, discounted if it leaves
long after its parent, whose verdict would soon bring the same token for nothing. When room is short,
each draft that a tenant has placed counts against its next.
"""

import heapq
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from relay.backend.interface import Ints
from relay.backend.kernels.jit import inline, kernel
from relay.ring.drafting.tree import Node, Tree, can_grow, grow, node_at, revalue, speed

# A sequence that has a root, as the auction needs it. Slots from `window_start` on have not left yet.
BIDDER = np.dtype([(name, "i8") for name in ("sequence", "tenant", "root", "window_start", "slots")])
Bidder = Any  # One such record.
Bid = tuple[float, int, int, int]  # Minus its worth, so that the best sorts first; bidder; parent; token.


class Rules(NamedTuple):
    """From the sweeps in journal/budget.md. Passed in, since a kernel fixes constants as it is compiled."""

    max_depth: int = 192
    max_in_window: int = 48
    max_choices: int = 4  # After one row.
    max_favour: float = 2.0
    haste: float = 0.1  # What leaving a step sooner gains, in tokens.
    lateness: float = 2.0  # The share of its worth that a draft loses for each token's time that it is late.


class Terms(NamedTuple):
    """The terms of one step."""

    price: float
    room: int
    step_s: float
    mean_speed: float  # Tokens a second, of the ring's streams.
    reviewing: bool  # The early head is likely to look at this step's rows.
    now_s: float
    rules: Rules


@kernel
def sell(trees: dict[int, Tree], bidders: NDArray[np.void], terms: Terms) -> Ints:
    """Grow the trees. Returns a row for each draft, in the order of its slot: bidder, parent and token."""
    heaps = _gather(trees, bidders, terms)
    turns = [(heap[0][0], tenant, 0) for tenant, heap in enumerate(heaps) if heap]
    heapq.heapify(turns)
    sold, count = np.empty((terms.room, 3), np.int32), 0
    while turns and count < terms.room:
        _, tenant, spent = heapq.heappop(turns)
        heap = heaps[tenant]
        rank, number, parent, token = heapq.heappop(heap)
        bidder: Bidder = bidders[number]
        tree = trees[bidder.sequence]
        if _has_room(tree, bidder, node_at(tree, parent), terms.rules):
            node = grow(tree, bidder.root, parent, token, bidder.slots, terms.now_s)
            node.weight = -rank / node.survival
            _bid_after(tree, bidder, number, bidder.slots, node.weight, terms, heap)
            bidder.slots += 1
            sold[count, 0], sold[count, 1], sold[count, 2] = number, parent, token
            count, spent = count + 1, spent + 1
        if heap:
            heapq.heappush(turns, (heap[0][0] * (1 - spent / terms.room), tenant, spent))
    return sold[:count]


@kernel
def _gather(trees: dict[int, Tree], bidders: NDArray[np.void], terms: Terms) -> list[list[Bid]]:
    """A heap of bids for each tenant."""
    heaps = [[(0.0, 0, 0, 0) for _ in range(0)] for _ in range(bidders["tenant"].max() + 1)]
    for number in range(len(bidders)):
        bidder: Bidder = bidders[number]
        tree, heap = trees[bidder.sequence], heaps[bidder.tenant]
        revalue(tree, bidder.root, bidder.slots)
        own_speed = speed(tree, terms.now_s) or terms.mean_speed
        for slot in range(bidder.root, bidder.slots):
            node = node_at(tree, slot)
            weight = _weight(node, own_speed, terms)
            if slot >= bidder.window_start:
                node.weight = weight
            if node.survival * weight >= terms.price:
                _bid_after(tree, bidder, number, slot, weight, terms, heap)
    return heaps


@inline
def _weight(parent: Node, own_speed: float, terms: Terms) -> float:
    """The worth of a draft after `parent`, over its survival."""
    # A token matters more to a slow stream. This is what holds up the slowest 1% when rows are dear.
    favour = min(max(terms.mean_speed / own_speed, 1), terms.rules.max_favour) if own_speed else 1.0
    late_s: float = terms.now_s - parent.sent_s - terms.step_s
    least = terms.step_s * max(own_speed, terms.mean_speed)
    return favour * min(max(1 - terms.rules.lateness * late_s * own_speed, least), 1)


@kernel
def _bid_after(
    tree: Tree, bidder: Bidder, number: int, slot: int, weight: float, terms: Terms, heap: list[Bid]
) -> None:
    node = node_at(tree, slot)
    unseen = terms.reviewing and slot >= bidder.window_start
    for choice in range(node.choices):
        chance = node.chances[choice]
        survival = node.survival * chance
        # To let the early head look first loses a step if the draft is right, and saves a row if it is not.
        should_wait = unseen and survival * terms.rules.haste < terms.price * (1 - chance)
        if survival * weight >= terms.price and not node.sent[choice] and not should_wait:
            bid: Any = -np.float64(survival * weight), number, slot, np.int64(node.tokens[choice])
            heapq.heappush(heap, bid)


@inline
def _has_room(tree: Tree, bidder: Bidder, parent: Node, rules: Rules) -> bool:
    return bool(
        parent.position - node_at(tree, bidder.root).position < rules.max_depth
        and parent.children < rules.max_choices
        and bidder.slots - max(bidder.window_start, bidder.root + 1) < rules.max_in_window
        and can_grow(tree, parent, bidder.root, bidder.slots)
    )
