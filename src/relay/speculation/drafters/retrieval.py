"""The drafter of a model that has no other: it proposes what followed the rows that were most like this one.

A row's *sketch* is the sign of each column of the first stage's output. Rows whose sketches differ in few
bits tend to be followed by the same token, even where the text before them differs. Every earlier row of the
path votes for the token after it, and the nearer its sketch, the more its vote counts. Nothing is trained,
and nothing is read but the request's own rows. See journal/retrieval.md.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from relay.backend.drafter_slots import WORD_BITS, sketch_slot_words
from relay.backend.interface import PAGE_SLOTS, Draw, Floats, Ints, Rows
from relay.backend.kernels.gumbel import Settings, noise_key, noise_lanes
from relay.backend.kernels.jit import inline, inner, kernel
from relay.backend.kernels.simd import LANES, Vector, lane, load, splat, store, to_bits, to_float
from relay.backend.kernels.slots import Slots, locate
from relay.backend.kernels.thread_pool import Tickets, take_ticket, threads, together
from relay.backend.layers import LayerRange, kernel_rows
from relay.backend.sampler import settings
from relay.speculation.interface import CANDIDATES, Candidates, Drafter, Hints

WINDOW = 1024  # In slots.
_PLACES = 4096  # Of the hash table in which votes are counted.
_FULL_HEAT = 0.8  # The temperature at which the weights were fitted.
_ROW_OPERATIONS = 500_000  # A query takes about as long as multiplying a row by this many weights.

# From `python -m experiments.retrieval`. One set serves every model. A vote's logarithm is...
_NEARNESS, _RECENCY = -8.7, -0.32  # ...these times its distance over the mean, and the log of its age.
# A token's log-odds against "none of these": times the logs of its votes and of all, its noise, and the log
# of the length of the n-gram match that it followed.
_VOTES, _ALL_VOTES, _NOISE, _MATCH, _BIAS = 1.09, -0.3, 0.44, 0.45, 3.87


class RetrievalDrafter(Drafter):
    """The layers must have been loaded `for_drafter`.

    A slot's memory is its token plus one, and then its sketch. Zero means that it was skipped.
    """

    description = "retrieval, untrained. For more speed, run `relay distill --model MODEL --minutes 20`"

    def __init__(self, layers: LayerRange) -> None:
        self._cache, self._vocabulary = layers.cache, layers.vocabulary
        self._words = sketch_slot_words(layers.checkpoint.config) - 1
        self.draft_share = min(_ROW_OPERATIONS / layers.checkpoint.config.layer_weights, 0.5)

    def note(self, rows: Rows, tokens: Ints, states: Floats) -> None:
        signs = np.zeros((len(states), self._words * WORD_BITS), bool)
        signs[:, : states.shape[1]] = states[:, : signs.shape[1]] > 0
        memory = np.column_stack([tokens + 1, np.packbits(signs, axis=1).view(np.int32)])
        cache, (pages, offsets) = self._cache.slots, np.divmod(rows.slots, PAGE_SLOTS)
        cache.drafter_keys.view(np.int32)[cache.tables[rows.sequences, pages], : 1 + self._words, offsets] = (
            memory
        )

    def skip(self, rows: Rows) -> None:
        cache, (pages, offsets) = self._cache.slots, np.divmod(rows.slots, PAGE_SLOTS)
        cache.drafter_keys[cache.tables[rows.sequences, pages], :, offsets] = 0

    def draft(
        self, rows: Rows, tokens: Ints, states: Floats, hints: Hints, draws: Sequence[Draw]
    ) -> Candidates:
        found = np.zeros((len(draws), CANDIDATES), np.int32), np.zeros((len(draws), CANDIDATES), np.float32)
        asked = _Asked(kernel_rows(rows), np.array(hints[:2], np.int32), settings(draws))
        _draft(self._cache.slots, self._words, self._vocabulary, asked, *found, threads())
        return Candidates(*found)


class _Asked(NamedTuple):
    rows: Rows
    hints: Ints  # Their tokens, and their matches' lengths.
    draws: Settings


class _Ballot(NamedTuple):
    """One thread's scratch space for counting one row's votes."""

    distances: Floats  # By slot, from the start of the window's first page.
    voters: Ints  # The path's slots, latest first...
    followers: Ints  # ...and the token after each.
    tokens: Ints  # By place in the hash table, as are `votes`.
    votes: Floats
    places: Ints  # Those in use.


@inline
def _count_ones(bits: Vector) -> Vector:
    bits = bits - ((bits >> 1) & 0x55555555)
    bits = (bits & 0x33333333) + ((bits >> 2) & 0x33333333)
    return (((bits + (bits >> 4)) & 0x0F0F0F0F) * 0x01010101) >> 24


@inner
def _measure(cache: Slots, words: int, sequence: int, slot: int, first_page: int, out: Floats) -> None:
    """The Hamming distance from this slot's sketch to each other slot's."""
    keys, (own_page, own_offset) = cache.drafter_keys, locate(cache.tables, sequence, slot)
    for index in range(first_page, slot // PAGE_SLOTS + 1):
        start, total = cache.tables[sequence, index] * keys.shape[1] * LANES, splat(0.0, LANES)
        for word in range(1, 1 + words):
            own = to_bits(splat(keys[own_page, word, own_offset], LANES))
            total = total + to_float(_count_ones(to_bits(load(keys, start + word * LANES, LANES)) ^ own))
        store(out, (index - first_page) * LANES, total)


@inner
def _list_voters(cache: Slots, vocabulary: int, sequence: int, slot: int, start: int, ballot: _Ballot) -> int:
    """The row's ancestors from `start` on, with their slots counted from there. Returns how many."""
    count, after = 0, 0
    while slot >= start:
        page, offset = locate(cache.tables, sequence, slot)
        own = int(np.float32(cache.drafter_keys[page, 0, offset]).view(np.int32))
        if own and 0 < after <= vocabulary:  # A twin's pages may hold another drafter's memory.
            ballot.voters[count], ballot.followers[count] = slot - start, after - 1
            count += 1
        slot, after = slot - (cache.parent_offsets[page, offset] if cache.lags[page, offset] else 1), own
    return count


@inline
def _vote(ballot: _Ballot, used: int, token: int, distance: float, age: int) -> int:
    """Add one vote for `token`. Returns how many places of the hash table are now in use."""
    place = token % _PLACES
    while ballot.votes[place] and ballot.tokens[place] != token:
        place = (place + 1) % _PLACES
    if not ballot.votes[place]:
        ballot.tokens[place], ballot.places[used] = token, place
        used += 1
    ballot.votes[place] += math.exp(_NEARNESS * min(distance, 2.0) + _RECENCY * math.log(age))
    return used


@inner
def _count_votes(ballot: _Ballot, voters: int, hint: int, matched: int) -> int:
    """Add up the voters' and the hint's votes. Returns how many tokens have any."""
    used, whole = 0, 1.0
    for voter in range(voters):
        whole += ballot.distances[ballot.voters[voter]]
    for voter in range(voters):
        distance = ballot.distances[ballot.voters[voter]] * voters / whole
        used = _vote(ballot, used, ballot.followers[voter], distance, voter + 1)
    # The hint may come from beyond the window: an earlier request of the tenant's, or a prediction.
    return _vote(ballot, used, hint, 1 / (1 + matched), WINDOW) if matched else used


@inner
def _choose(
    ballot: _Ballot, used: int, hint: int, matched: int, draw: np.void, tokens: Ints, probabilities: Floats
) -> None:
    """A softmax over the tokens and "none of these". It leaves the table empty."""
    key, heat = noise_key(draw["seed"], draw["position"]), min(draw["temperature"] / _FULL_HEAT, 1.0)
    all_votes, whole = 0.0, 1.0
    for place in ballot.places[:used]:
        all_votes += ballot.votes[place]
    bias = _BIAS + _ALL_VOTES * math.log(all_votes)
    for place in ballot.places[:used]:
        token = ballot.tokens[place]
        score = (
            bias + _VOTES * math.log(ballot.votes[place]) + _NOISE * heat * lane(noise_lanes(key, token), 0)
        )
        odds = math.exp(score + (_MATCH * math.log1p(matched) if token == hint else 0))
        whole, ballot.votes[place] = whole + odds, 0
        _insert(token, odds, tokens, probabilities)
    for rank in range(len(tokens)):
        probabilities[rank] /= whole


@inline
def _insert(token: int, odds: float, tokens: Ints, best: Floats) -> None:
    for rank in range(len(tokens)):
        if odds > best[rank]:
            token, tokens[rank] = tokens[rank], token
            odds, best[rank] = best[rank], odds


@together
def _draft_tasks(
    cache: Slots,
    words: int,
    vocabulary: int,
    asked: _Asked,
    tokens: Ints,
    probabilities: Floats,
    tickets: Tickets,
) -> None:
    ints, floats = np.zeros((4, _PLACES), np.int32), np.zeros((2, _PLACES), np.float32)
    ballot, row = _Ballot(floats[0], ints[0], ints[1], ints[2], floats[1], ints[3]), take_ticket(tickets)
    while row < len(tokens):
        sequence, slot = asked.rows.sequences[row], asked.rows.slots[row]
        first_page, hint, matched = (
            max(slot - WINDOW, 0) // PAGE_SLOTS,
            asked.hints[0, row],
            asked.hints[1, row],
        )
        _measure(cache, words, sequence, slot, first_page, ballot.distances)
        voters = _list_voters(cache, vocabulary, sequence, slot, first_page * PAGE_SLOTS, ballot)
        used = _count_votes(ballot, voters, hint, matched)
        _choose(ballot, used, hint, matched, asked.draws[row], tokens[row], probabilities[row])
        row = take_ticket(tickets)


@kernel
def _draft(
    cache: Slots,
    words: int,
    vocabulary: int,
    asked: _Asked,
    tokens: Ints,
    probabilities: Floats,
    threads: int,
) -> None:
    _draft_tasks(
        min(threads, len(tokens)),
        (cache, words, vocabulary, asked, tokens, probabilities, np.zeros(1, np.int64)),
    )
