"""Fills one step with draft tokens: candidates go best first, while their expected gain reaches the price.

A candidate's *expected gain*, in tokens, is the probability that it and all its ancestors are accepted. It is
discounted if the candidate leaves long after its parent, because the parent's verdict will soon bring the
same token for nothing. It is boosted for slow streams and braked for fast ones, and scaled by its tenant's
weight. When room is short, each draft that a tenant has placed lowers the priority of its next.
"""

import heapq
from typing import Any, NamedTuple

import numpy as np

from relay.backend.kernels.jit import brief, inline, kernel
from relay.speculation.row_weight import row_weight
from relay.speculation.tree.nodes import (
    Node,
    Tree,
    Trees,
    can_grow,
    depth,
    grow,
    likeliest,
    node_at,
    revalue,
    speed,
)

# A heap entry: minus the expected gain (so the best sorts first), the sequence, the parent's slot, the token.
Candidate = tuple[float, int, int, int]

slot_weight = inline(row_weight)


class Rules(NamedTuple):
    """Tuned in journal/draft-budget.md. They are arguments because Numba freezes globals as it compiles."""

    max_depth: int = 192
    max_in_window: int = 48
    max_children: int = 4  # Of one node.
    # A stream pays the price of the load times this power of its relative speed, within these two limits.
    fairness: float = 2.0
    max_boost: float = 8.0
    max_brake: float = 4.0
    haste: float = 0.05  # The tokens that a correct draft gains by leaving one step sooner.
    # How fast a late draft loses its gain. At two, the gain is gone once the draft is late by half the time
    # between its stream's tokens, since its parent's verdict is then near.
    lateness: float = 2.0
    # A stream that weighs more than the mean has this power of the ratio, up to the most. Each further draft
    # gains less, so at a power of one a weight of 4 was only a sixth faster: see journal/tenants.md.
    weight_power: float = 2.0
    max_weight_boost: float = 16.0


class Terms(NamedTuple):
    """The state of the ring as a step is decided."""

    price: float  # The tokens that one more row costs all other streams. At one, no draft can pay.
    load_share: float  # The share of the price that is due to load, and not to queues.
    far_share: float  # See `row_weight`.
    room: int  # How many rows of this step drafts may take.
    step_s: float  # How long the last step took.
    mean_speed: float  # The mean of the ring's streams, in tokens a second.
    now_s: float
    fixed_rows: float = 0.0  # A step's fixed cost, in rows.
    has_drafter: bool = False  # The drafter will probably be run on this step's rows.
    rules: Rules = Rules()
    # The share of the price that is the charge of `relay.ring.drafting.slowdown_guard`.
    floor_share: float = 0.0
    mean_weight: float = 1.0  # Of the streams' tenants, counting each stream.
    read_share: float = 0.0  # See `row_weight`.
    # What the drafter has been timed at, in rows: for a pass, and for each row of it.
    pass_rows: float = 0.0
    query_rows: float = 0.0
    tokens_a_trip: float = 1.0  # Of the average stream.
    is_ahead: bool = False  # The drafter is about to run before this step, and may be asked of any row.
    usual_speed: float = 0.0  # As `mean_speed`, but over the span of each stream's own `speed`.


@brief
def grow_best_first(trees: Trees, terms: Terms) -> int:
    """Send candidates until the room is used up, and return what is left of it.

    Each draft that is sent offers its own candidates in turn.
    """
    heaps = _candidates_by_tenant(trees, terms)
    turns = [(heap[0][0], tenant, 0) for tenant, heap in enumerate(heaps) if heap]
    heapq.heapify(turns)
    room = float(terms.room)
    while turns and room > 0:
        _, tenant, spent = heapq.heappop(turns)
        heap = heaps[tenant]
        _, sequence, parent, token = heapq.heappop(heap)
        tree = trees[sequence]
        if _has_room(tree, node_at(tree, parent), terms.rules):
            room, spent = room - draft_weight(tree, parent, terms), spent + 1
            grow(tree, parent, token, terms.now_s)
            _offer_after(tree, sequence, tree.state[0].stop - 1, terms, heap)
        if heap:
            heapq.heappush(turns, (heap[0][0] * (1 - spent / terms.room), tenant, spent))
    return int(room)


@brief
def grow_chains(trees: Trees, length: int, room: int, now_s: float) -> None:
    """`--speculation fixed:N`: each tree is one chain of its likeliest tokens, however unlikely."""
    for tree in trees.values():
        state = tree.state[0]
        while state.has_root and room > 0:
            leaf = node_at(tree, state.stop - 1)
            if not (leaf.candidates and depth(tree, leaf) < length and can_grow(tree, leaf)):
                break
            grow(tree, state.stop - 1, leaf.tokens[likeliest(leaf)], now_s)
            room -= 1


@kernel
def _candidates_by_tenant(trees: Trees, terms: Terms) -> list[list[Candidate]]:
    heaps = [[(0.0, 0, 0, 0) for _ in range(0)] for _ in range(0)]
    places = {key: key for key in range(0)}  # Numba takes the types of empty containers from such lines.
    for sequence, tree in trees.items():
        state = tree.state[0]
        if not state.has_root:
            continue
        if state.tenant not in places:
            places[state.tenant] = len(heaps)
            heaps.append([(0.0, 0, 0, 0) for _ in range(0)])
        heap = heaps[places[state.tenant]]
        revalue(tree)
        boost = _fairness_boost(tree, terms)
        for slot in range(state.root, state.stop):
            node = node_at(tree, slot)
            if node.survival * boost * _best_unsent_probability(node) >= terms.price:  # A cheap first test.
                _offer_after(tree, sequence, slot, terms, heap)
    return heaps


@inline
def _best_unsent_probability(node: Node) -> float:
    best = 0.0
    for rank in range(node.candidates):
        best = best if node.sent[rank] else max(best, node.probabilities[rank])
    return best


@inline
def _fairness_boost(tree: Tree, terms: Terms) -> float:
    """The fairness boost, by which a stream's gains are multiplied: over one if it is slower than the mean.

    It protects the slowest streams when rows are scarce, and keeps predictable streams from taking all
    drafts. It does not apply against the part of the price that is due to waiting prompts. A stream that is
    catching up is spared the slowdown guard's charge.
    """
    relative = speed(tree, terms.mean_speed, terms.now_s) / terms.usual_speed if terms.usual_speed else 1.0
    relative = min(max(relative**terms.rules.fairness, 1 / terms.rules.max_boost), terms.rules.max_brake)
    waived_share = terms.floor_share if tree.state[0].is_catching_up else 0.0
    return 1 / (
        terms.load_share * relative / _weight_boost(tree, terms) + 1 - terms.load_share - waived_share
    )


@inline
def _weight_boost(tree: Tree, terms: Terms) -> float:
    """It counts only against the load, and never the guard's charge, so it puts no stream under the floor."""
    weight, rules = float(tree.state[0].weight / terms.mean_weight), terms.rules
    if weight > 1:
        return min(float(weight**rules.weight_power), rules.max_weight_boost)
    return 1.0 if tree.state[0].is_catching_up else max(weight, 1 / rules.max_boost)


@brief
def usual_speed(trees: Trees, mean_speed: float, now_s: float) -> float:
    total = 0.0
    for tree in trees.values():
        total += speed(tree, mean_speed, now_s)
    return total / len(trees)


@brief
def greatest_boost(trees: Trees, terms: Terms) -> float:
    greatest = 1.0
    for tree in trees.values():
        greatest = max(greatest, _fairness_boost(tree, terms))
    return greatest


@inline
def draft_weight(tree: Tree, position: int, terms: Terms) -> float:
    """A draft that has no row of its sequence beside it in the step pays for reading the KV cache too."""
    is_alone = tree.state[0].fresh == tree.state[0].stop
    return float(slot_weight(position, terms.far_share) + is_alone * position * terms.read_share)


@inline
def gain_after(tree: Tree, parent: Node, terms: Terms) -> float:
    """The expected gain of a child of `parent` that is certain to match."""
    own_speed = speed(tree, terms.mean_speed, terms.now_s)
    boost = _fairness_boost(tree, terms)
    late_s: float = terms.now_s - parent.sent_s - terms.step_s
    timeliness = 1 - terms.rules.lateness * late_s * own_speed
    # However late, a correct draft still gains the tokens that its stream makes in one step.
    least_timeliness = terms.step_s * max(own_speed, terms.mean_speed)
    return float(parent.survival * boost * min(max(timeliness, least_timeliness), 1))


@kernel
def _offer_after(tree: Tree, sequence: int, slot: int, terms: Terms, heap: list[Candidate]) -> None:
    """Push onto `heap` those of this node's unsent candidates that are worth the price."""
    node = node_at(tree, slot)
    gain = gain_after(tree, node, terms) / draft_weight(tree, node.position, terms)
    unasked = terms.has_drafter and (terms.is_ahead or slot >= tree.state[0].fresh) and not node.queried
    for rank in range(node.candidates):
        probability = node.probabilities[rank]
        # An unsure n-gram candidate waits for the drafter's opinion. Waiting loses a step if the candidate is
        # right, and saves a row if it is wrong.
        lost_by_waiting = node.survival * probability * terms.rules.haste
        saved_by_waiting = terms.price * (1 - probability)
        should_wait = unasked and lost_by_waiting < saved_by_waiting
        if gain * probability >= terms.price and not node.sent[rank] and not should_wait:
            candidate: Any = -np.float64(gain * probability), sequence, slot, np.int64(node.tokens[rank])
            heapq.heappush(heap, candidate)


@inline
def _has_room(tree: Tree, parent: Node, rules: Rules) -> bool:
    state = tree.state[0]
    return bool(
        depth(tree, parent) < rules.max_depth
        and parent.children < rules.max_children
        and state.stop - max(state.fresh, state.root + 1) < rules.max_in_window
        and can_grow(tree, parent)
    )
