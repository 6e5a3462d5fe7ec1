"""A row's bits are a function of the tokens on its path, and of nothing else."""

import itertools
import os
import platform
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

import relay
from relay.backend.interface import Draw, Sampling
from relay.backend.layers import LayerRange, set_threads
from relay.backend.probe import shrink
from relay.backend.reference import whole_model
from relay.model.config import Config
from tests.model.shapes import EVERY_CONFIG, PLAIN, mixed
from tests.model.steps import alone, feed, rows_of, same_bits, some_tokens

examples = settings(max_examples=40, deadline=None)
seeds = st.integers(0, 2**32)


def cuts(stop):
    """Ways to cut `range(stop)` into spans."""
    return st.sets(st.integers(1, stop - 1), max_size=12).map(
        lambda at: [*itertools.pairwise([0, *sorted(at), stop])]
    )


@st.composite
def trees(draw):
    """Each slot's back: a straight trunk, then branches."""
    trunk = draw(st.integers(1, 50))
    parent_offsets = draw(st.lists(st.one_of(st.integers(1, 3), st.integers(1, 40)), min_size=1, max_size=40))
    return [1] * trunk + [min(back, trunk + index) for index, back in enumerate(parent_offsets)]


def path_to(parent_offsets, slot):
    return [] if slot < 0 else [*path_to(parent_offsets, slot - parent_offsets[slot]), slot]


@examples
@given(seeds, cuts(90), cuts(8))
def test_bits_do_not_change_with_the_chunks_or_the_split(toy, seed, chunks, split):
    tokens = some_tokens(90, seed, toy.config.vocabulary)
    stages = [LayerRange(toy, range(*layers), 96, poison=True) for layers in split]
    states = stages[0].embed(np.array(tokens, np.int32))
    for stage in stages:
        sequence, _ = stage.open(90, [])
        steps = [(rows_of(*((sequence, slot, 1) for slot in range(a, b))), states[a:b]) for a, b in chunks]
        states = np.concatenate([stage.run(*step) for step in steps])

    assert same_bits(states, alone(whole_model(toy), tokens))


@examples
@given(st.lists(trees(), min_size=1, max_size=4), seeds, st.integers(1, 60))
def test_bits_do_not_change_with_the_batch_or_the_tree(tiny, forest, seed, step_rows):
    model = LayerRange(tiny, range(4), 1024, poison=True)
    tokens, sequences = some_tokens(100, seed), [model.open(100, [])[0] for _ in forest]
    turns = np.random.default_rng(seed).permutation(
        [tree for tree, parent_offsets in enumerate(forest) for _ in parent_offsets]
    )
    counters = [itertools.count() for _ in forest]
    order = [(tree, next(counters[tree])) for tree in turns]

    states = {}
    for start in range(0, len(order), step_rows):
        step = order[start : start + step_rows]
        rows = rows_of(*((sequences[tree], slot, forest[tree][slot]) for tree, slot in step))
        inputs = model.embed(np.array([tokens[tree + slot] for tree, slot in step], np.int32))
        states.update(zip(step, model.run(rows, inputs), strict=True))

    for tree, slot in order[-8:]:
        path = path_to(forest[tree], slot)
        expected = alone(model, [tokens[tree + at] for at in path])
        assert same_bits(np.array([states[tree, at] for at in path]), expected)


@examples
@given(trees(), seeds, st.data())
def test_a_compacted_branch_continues_as_if_it_had_been_a_plain_chain(tiny, parent_offsets, seed, data):
    model = LayerRange(tiny, range(4), 512, poison=True)
    tokens, (sequence, _) = some_tokens(len(parent_offsets), seed), model.open(128, [])
    rows = rows_of(*((sequence, slot, back) for slot, back in enumerate(parent_offsets)))
    model.run(rows, model.embed(np.array(tokens, np.int32)))
    path = path_to(parent_offsets, len(parent_offsets) - data.draw(st.integers(1, len(parent_offsets))))

    model.rewind(sequence, len(path), [slot for position, slot in enumerate(path) if slot != position])
    feed(model, sequence, len(path), [1, 2, 3])

    expected = alone(model, [tokens[slot] for slot in path] + [1, 2, 3])
    assert same_bits(model.recall(sequence, 0, len(path) + 3), expected)


@pytest.mark.long
@pytest.mark.untimed
@pytest.mark.parametrize("name", EVERY_CONFIG)
@settings(max_examples=8, deadline=None)
@given(st.sampled_from([0, 470, 500, 1000]), trees(), seeds, st.integers(1, 60), st.integers(1, 4))
def test_quantized_bits_do_not_change_with_the_batch_tree_split_or_threads(
    name, trunk, branches, seed, step_rows, threads
):
    """The trunks put the branches across the edges of attention's segments."""
    checkpoint, parent_offsets = mixed(EVERY_CONFIG[name]), [1] * trunk + branches
    whole, tokens = whole_model(checkpoint), some_tokens(len(parent_offsets) + 1, seed)
    stages = [LayerRange(checkpoint, range(layer, layer + 1), 2400, poison=True) for layer in range(2)]
    path = path_to(parent_offsets, len(parent_offsets) - 1)
    set_threads(1)
    expected = alone(whole, [tokens[slot] for slot in path] + tokens[-1:])
    set_threads(threads)

    states = whole.embed(np.array(tokens, np.int32)).repeat(2, axis=0)
    for stage in stages:
        sequence, neighbour = (stage.open(len(tokens), [])[0] for _ in range(2))
        rows = [
            row
            for slot, back in enumerate(parent_offsets)
            for row in ((sequence, slot, back), (neighbour, slot, 1))
        ]
        order = sorted(range(len(rows)), key=lambda row: (row // (2 * step_rows), row % 2))
        for start in range(0, len(rows), 2 * step_rows):
            step = order[start : start + 2 * step_rows]
            states[step] = stage.run(rows_of(*(rows[row] for row in step)), states[step])
        stage.rewind(sequence, len(path), [slot for position, slot in enumerate(path) if slot != position])
        states[-2:] = stage.run(rows_of((sequence, len(path), 1)), states[-1:])
        states = stage.decode_rows(stage.encode_rows(states))

    assert same_bits(states[::2][[*path, -1]], expected)
    assert same_bits(stages[1].recall(sequence, 0, len(path) + 1), expected)


def test_slots_that_were_never_written_do_no_harm(tiny):
    model = LayerRange(tiny, range(4), 256, poison=True)
    sequence, _ = model.open(128, [])
    rows = rows_of((sequence, 0, 1), (sequence, 1, 1), (sequence, 70, 69), (sequence, 100, 30))

    states = model.run(rows, model.embed(np.array([5, 6, 7, 8], np.int32)))

    assert same_bits(states, alone(model, [5, 6, 7, 8]))


def states_and_tokens(model, tokens):
    sequence, _ = model.open(len(tokens), [])
    states = feed(model, sequence, 0, tokens)
    model.close(sequence)
    draws = [Draw(Sampling(seed=3, top_p=0.9, logprobs=1), position) for position in range(len(tokens))]
    return states.tobytes(), model.sample(states, draws)


@settings(max_examples=10, deadline=None)
@given(seeds, st.integers(1, 600), st.integers(2, 5))
def test_bits_do_not_change_with_the_thread_count(toy, seed, count, threads):
    model, tokens = whole_model(toy), some_tokens(count, seed, toy.config.vocabulary)
    set_threads(1)
    expected = states_and_tokens(model, tokens)

    set_threads(threads)

    assert states_and_tokens(model, tokens) == expected


def test_two_callers_may_share_the_threads(toy):
    tokens = some_tokens(300)
    expected = states_and_tokens(whole_model(toy), tokens)
    set_threads(3)

    with ThreadPoolExecutor(2) as callers:
        results = list(callers.map(states_and_tokens, [whole_model(toy) for _ in range(6)], [tokens] * 6))

    assert results == [expected] * 6


BUILD_REPORT = """
from relay.model.checkpoint import open_checkpoint
from relay.backend.interface import Sampling
from relay.backend.tiles.compiler import NATIVE
from relay.backend.probe import fingerprint
from relay.backend.reference import decode, whole_model
from tests.model.shapes import EVERY_CONFIG, mixed
toy = open_checkpoint()
print(NATIVE.name, fingerprint(toy))
model = whole_model(toy)
print(decode(model, range(200), Sampling(seed=1, top_p=0.9), 100))
print(model.cache.slots.outputs[:18].tobytes().hex())
print([fingerprint(mixed(config)) for config in EVERY_CONFIG.values()])
"""


def build_report(**environment):
    environment = (
        os.environ
        | {"PYTHONPATH": os.pathsep.join(map(str, Path(relay.__file__).parents[1:3]))}
        | environment
    )
    command = [sys.executable, "-c", BUILD_REPORT]
    return subprocess.run(command, env=environment, capture_output=True, text=True, check=True).stdout.split(
        " ", 1
    )


@pytest.mark.long
@pytest.mark.untimed
@pytest.mark.skipif(platform.machine() != "x86_64", reason="AVX2 is x86's")
def test_an_avx2_build_has_the_bits_of_the_native_one(toy, pytestconfig):
    processor, avx2 = build_report(
        NUMBA_CPU_NAME="haswell",
        NUMBA_CPU_FEATURES="+avx,+avx2,+fma,+f16c,+sse4.2",
        NUMBA_CACHE_DIR=str(pytestconfig.cache.mkdir("avx2-kernels")),
        NPY_DISABLE_CPU_FEATURES="X86_V4 AVX512_ICL AVX512_SPR",
    )

    assert processor == "haswell"
    assert avx2 == build_report()[1]


def test_the_small_models_use_every_option_of_config():
    """Otherwise no test would hold that option's kernel to the specification."""
    options = {field.name: field.default for field in msgspec.structs.fields(Config) if not field.required}
    used = {
        name for config in EVERY_CONFIG.values() for name in options if getattr(config, name) != options[name]
    }

    # Every model has the first two, whatever their values. A head decides no token, and is held to
    # llama.cpp's.
    assert options.keys() - used == {"norm_epsilon", "rope", "head"}


def test_the_probe_applies_an_option_that_names_only_late_layers():
    class WithOption(Config, frozen=True):
        special_layers: tuple[int, ...] = ()

    config = WithOption(**msgspec.structs.asdict(PLAIN) | {"layers": 8, "special_layers": (3, 7)})

    assert shrink(config, ["F32"]).special_layers == (0,)
