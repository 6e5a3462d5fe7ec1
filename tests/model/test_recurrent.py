"""Recurrent layers and sliding windows keep little of the past, and yet every promise of `Layers`."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from relay.backend.footprint import (
    REWRITTEN_SLOTS,
    layer_slot_bytes,
    least_cache_bytes,
    slot_bytes,
    window_capacity,
)
from relay.backend.interface import PAGE_SLOTS, Rows
from relay.backend.layers import LayerRange, set_threads
from relay.backend.reference import whole_model
from relay.backend.synthetic import RandomCheckpoint
from relay.model.config import DeltaNet, Rope, SlidingWindow
from tests.model.shapes import PLAIN
from tests.model.steps import alone, feed, rows_of, same_bits, some_tokens

SMALL = replace(
    PLAIN,
    layers=3,
    width=32,
    mlp_width=32,
    heads=1,
    key_heads=1,
    head_width=32,
    context=12_000,
    delta_net=DeltaNet(2, 4, 16, 16, taps=4),
    recurrent_layers=(0, 2),
)
WINDOWED = {"delta_net": None, "recurrent_layers": (), "window": SlidingWindow(100, (0, 2), Rope())}
either_kind = pytest.mark.parametrize("kind", [{}, WINDOWED], ids=["recurrent", "windowed"])


def small(capacity_slots=16_384, **changes):
    checkpoint = RandomCheckpoint(replace(SMALL, **changes), lambda _: "F32")
    return LayerRange(checkpoint, range(3), capacity_slots, poison=True)


def straight(model, tokens):
    """The bits of a plain chain, from a model of its own."""
    oracle = whole_model(model.checkpoint)
    return feed(oracle, oracle.open(len(tokens), [])[0], 0, tokens)


def keys_of(tokens):
    return [b"%d" % hash(tuple(tokens[:stop])) for stop in range(PAGE_SLOTS, len(tokens) + 1, PAGE_SLOTS)]


def read(model, tokens, step_rows=200):
    """As a stage reads a prompt. Returns the rows found, the last row's output, and the keys cached."""
    keys, cached = keys_of(tokens[:-1]), []
    sequence, found = model.open(len(tokens), keys)
    for start in range(found, len(tokens), step_rows):
        stop = min(start + step_rows, len(tokens))
        model.settle(sequence, stop - 1)
        outputs = feed(model, sequence, start, tokens[start:stop])
        cached += model.cache_pages(
            sequence, start // PAGE_SLOTS, keys[start // PAGE_SLOTS : stop // PAGE_SLOTS]
        )
    model.close(sequence)
    return found, outputs[-1:], cached


class Drafting:
    """Grows, accepts and rolls back a draft tree at random, as a first stage does."""

    def __init__(self, model, seed, is_honest):
        self.model, self.rng, self.is_honest = model, np.random.default_rng(seed), is_honest
        self.sequence, _ = model.open(model.context, [])
        self.paths, self.outputs, self.root, self.cached = [], [], -1, 0
        self.tokens = []
        self.grow([-1])
        self.root = 0

    def grow(self, parents):
        rows, tokens = [], self.rng.integers(64, size=len(parents))
        for parent, token in zip(parents, tokens, strict=True):
            rows.append((self.sequence, slot := len(self.paths), slot - parent))
            self.paths.append([*(self.paths[parent] if parent >= 0 else ()), slot])
            self.tokens.append(token)
        told = max(self.root, 0) if self.is_honest else self.rng.integers(len(self.paths))
        self.model.settle(self.sequence, told)
        self.outputs += list(self.model.run(rows_of(*rows), self.model.embed(tokens.astype(np.int32))))

    def live(self):
        depth = len(self.paths[self.root])
        return [
            at for at in range(self.root, len(self.paths)) if self.paths[at][depth - 1 : depth] == [self.root]
        ]

    def draft(self, count):
        """Mostly below the newest drafts, so that the tree gets deep."""
        live, parents = self.live(), []
        for slot in range(len(self.paths), len(self.paths) + count):
            parents.append(live[-min(self.rng.geometric(0.6), len(live))])
            live.append(slot)
        self.grow(parents)

    def accept(self):
        self.root = self.rng.choice(self.live())

    def reject(self, back=0):
        """Going `back` is what a lost window does."""
        path = self.paths[self.root]
        path = path[: max(len(path) - back, self.cached * PAGE_SLOTS, 1)]
        self.model.rewind(self.sequence, len(path), [slot for at, slot in enumerate(path) if slot != at])
        self.tokens, self.outputs = ([each[slot] for slot in path] for each in (self.tokens, self.outputs))
        self.paths, self.root = [list(range(at + 1)) for at in range(len(path))], len(path)
        self.grow([len(path) - 1])
        keys = keys_of(self.tokens[:-1])
        self.model.cache_pages(self.sequence, self.cached, keys[self.cached :])
        self.cached = len(keys)

    def is_exact(self):
        path = self.paths[-1]
        expected = straight(self.model, [self.tokens[slot] for slot in path])
        return same_bits(np.array([self.outputs[slot] for slot in path]), expected)


@pytest.mark.long
@pytest.mark.untimed
@either_kind
@settings(max_examples=30, deadline=None)
@given(st.integers(0, 2**32), st.booleans(), st.sampled_from([512, 16_384]), st.integers(1, 3))
def test_bits_do_not_change_with_trees_rollbacks_wrong_notices_or_a_full_log(
    kind, seed, is_honest, slots, threads
):
    set_threads(threads)
    drafting = Drafting(small(slots, context=512, **kind), seed, is_honest)
    while len(drafting.paths) < 400:
        drafting.draft(drafting.rng.integers(1, 40))
        assert drafting.is_exact()
        if drafting.rng.random() < 0.5:
            drafting.accept()
        if drafting.rng.random() < 0.3:
            drafting.reject(back=drafting.rng.choice([0, 0, 30]))


def test_drafts_of_any_depth_are_exact_and_run_once():
    drafting = Drafting(small(), 0, is_honest=True)
    for _ in range(6):
        for _ in range(20):
            drafting.draft(20)
        assert len(drafting.paths[-1]) - len(drafting.paths[drafting.root]) > 192
        assert drafting.is_exact()
        drafting.accept()
        drafting.reject()

    assert drafting.model.rerun_rows == 0


@pytest.mark.long
@pytest.mark.untimed
def test_ten_thousand_rows_have_the_same_bits_alone_in_chunks_and_run_again():
    model, tokens = small(), some_tokens(10_000)
    expected = alone(model, tokens)
    set_threads(3)
    sequence, _ = model.open(len(tokens), [])

    chunks = [feed(model, sequence, start, tokens[start : start + 700]) for start in range(0, 10_000, 700)]
    model.rewind(sequence, 9_990, [])

    assert same_bits(np.concatenate(chunks), expected)
    assert same_bits(feed(model, sequence, 9_990, tokens[9_990:]), expected[9_990:])
    assert model.rerun_rows == 9_990


@either_kind
@pytest.mark.parametrize("rewritten", [0, 1, 700, REWRITTEN_SLOTS - 1, REWRITTEN_SLOTS])
@pytest.mark.parametrize("length", [5_281, 5_759])
def test_a_turn_that_rewrites_the_end_of_the_last_recomputes_at_most_512_rows(kind, length, rewritten):
    model, turn = small(**kind), some_tokens(length)
    read(model, turn)
    following = turn[: length - rewritten] + some_tokens(50, seed=1)

    found, output, _ = read(model, following)

    assert 0 <= length - rewritten - found <= 512
    assert same_bits(output, straight(model, following)[-1:])


def test_so_does_a_hybrids_second_such_turn_in_a_row_if_the_cache_has_room():
    model, text = small(65_536), some_tokens(8_100)
    read(model, text)
    read(model, text[:4_400] + some_tokens(100, seed=1))

    found, _, _ = read(model, text[:2_500] + some_tokens(100, seed=2))

    assert 2_500 - found <= 512


@either_kind
def test_a_shared_opening_is_kept_once_a_second_text_has_parted_from_it(kind):
    model, opening = small(65_536, **kind), some_tokens(1_000)

    found = [read(model, opening + some_tokens(6_000, seed))[0] for seed in (1, 2, 3)]

    assert found == ([0, 0, 992] if kind else [0, 960, 960])


def test_so_it_is_by_a_hybrid_with_no_room_for_older_snapshots(monkeypatch):
    monkeypatch.setattr("relay.backend.cache.hybrid_cache.IDLE_SHARE", 0)
    model, opening = small(32_768), some_tokens(3_000)

    found = [read(model, opening + some_tokens(6_000, seed))[0] for seed in (1, 2, 3)]

    assert found[1] < 2_880 == found[2]


def test_a_sliding_window_keeps_no_more_for_a_longer_text():
    models = small(**WINDOWED), small(**WINDOWED)

    for model, length in zip(models, (5_000, 11_000), strict=True):
        read(model, some_tokens(length), step_rows=160)

    shorter, longer = (model.cache.attachments.resident * PAGE_SLOTS for model in models)
    assert shorter == longer < REWRITTEN_SLOTS + 400 and models[0].cache.slots.kv.shape[1] == 1


def test_windows_keep_within_what_the_planner_counts_which_is_less_than_full_attention():
    model = small(60_000, **WINDOWED)
    config, tokens = model.checkpoint.config, some_tokens(320)
    for number in range(model.max_sequences):  # Together they fill the cache.
        text = [number // 64, number % 64, *tokens[2:]]
        feed(model, sequence := model.open(320, [])[0], 0, text)
        model.cache_pages(sequence, 0, keys_of(text))

    assert model.cache.attachments.resident * PAGE_SLOTS <= window_capacity(config, 60_000) < 30_000
    assert model.used_pages > 0.9 * model.capacity_pages
    assert 2.9 * layer_slot_bytes(config, 0) < layer_slot_bytes(config, 1)


def test_states_keep_within_what_the_planner_counts_however_many_are_wanted():
    model = small(2_048, context=512, delta_net=DeltaNet(2, 4, 64, 64, taps=4))
    config, cache = model.checkpoint.config, model.cache
    sequences = [model.open(512, [])[0] for _ in range(model.max_sequences + 1)]
    for number, sequence in enumerate(sequences):
        tokens = some_tokens(200, number)
        assert same_bits(feed(model, sequence, 0, tokens), straight(model, tokens))
        model.cache_pages(sequence, 0, keys_of(tokens))

    counted = 2_048 * slot_bytes(config, range(3)) + sum(
        least_cache_bytes(config, layer) for layer in range(3)
    )
    plan = cache.plan(Rows(*np.empty((3, 0), np.int32)))
    assert (
        plan.states.nbytes + plan.log.nbytes + cache.slots.kv.nbytes + cache.slots.outputs.nbytes <= counted
    )


@either_kind
def test_another_machine_resumes_from_exported_pages_only_once_it_has_every_piece(kind):
    (ours, theirs), tokens = (small(**kind), small(**kind)), some_tokens(1_000)
    _, expected, cached = read(ours, tokens)
    keys = keys_of(tokens[:-1])

    theirs.import_pages(*ours.export_pages(keys))
    pieces = theirs.refresh(keys)
    assert len(pieces) > 1 and set(pieces) < set(cached)
    for piece in reversed(pieces):
        sequence, found = theirs.open(len(tokens), keys)
        theirs.close(sequence)
        assert found == 0
        theirs.import_pages(*ours.export_pages([piece]))

    assert theirs.refresh(keys) == []
    found, output, _ = read(theirs, tokens)
    assert found == (992 if kind else 960) and same_bits(output, expected)


@either_kind
def test_a_forgotten_page_takes_its_attachment_with_it(kind):
    model, tokens = small(**kind), some_tokens(500)
    _, _, cached = read(model, tokens)

    model.forget(keys_of(tokens))

    assert model.export_pages(cached) == ([], b"")


def test_a_row_whose_parent_never_ran_is_not_finite():
    model = small()
    sequence, _ = model.open(64, [])

    states = model.run(rows_of((sequence, 0, 1), (sequence, 9, 1)), model.embed(np.array([1, 2], np.int32)))

    assert np.isfinite(states).all(axis=1).tolist() == [True, False]


@either_kind
@pytest.mark.parametrize("capacity_slots", [2400, 16_384])
def test_rows_that_run_between_a_chunks_layers_change_no_bit_of_either(kind, capacity_slots):
    """In the smaller cache, they take every state that they may, and so evict the chunk's snapshots."""
    model, tokens, theirs = small(capacity_slots, **kind), some_tokens(1000), some_tokens(5, seed=1)
    sequence, _ = model.open(len(tokens), [])
    x, others = model.embed(np.array(tokens, np.int32)), []

    for _ in model.run_by_layer(rows_of(*((sequence, slot, 1) for slot in range(len(tokens)))), x):
        while len(others) < min(model.max_sequences - 1, 60):
            feed(model, (other := model.open(8, [])[0]), 0, theirs[:4])
            others.append(other)
    model.cache_pages(sequence, 0, keys_of(tokens))

    assert same_bits(x, straight(model, tokens))
    assert all(same_bits(feed(model, other, 4, theirs[4:]), straight(model, theirs)[4:]) for other in others)
    for each in (sequence, *others):
        model.close(each)
    assert same_bits(read(model, tokens)[1], x[-1:])
