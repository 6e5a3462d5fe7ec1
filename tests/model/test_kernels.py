"""The kernels give the bits that their NumPy specification states, on every kind of processor."""

import functools

import gguf
import numpy as np
import pytest
from msgspec.structs import replace

from relay.backend.formats import FORMATS, to_floats
from relay.backend.layers import LayerRange, set_threads
from relay.backend.matrix import Matrix, panels_of
from relay.backend.synthetic import QUANTIZED, RandomCheckpoint, random_rows
from relay.backend.tiles.compiler import NATIVE
from relay.model.config import Experts
from relay.model.stored import KINDS
from tests.model import specification
from tests.model.processors import PROCESSORS
from tests.model.shapes import EVERY_CONFIG, PLAIN, mixed
from tests.model.steps import feed, rows_of, same_bits, some_tokens


def multiply(kind, stored, x, processor=NATIVE, *, rotated=False):
    out = np.empty((len(x), len(stored)), np.float32)
    Matrix.pack(kind, stored, processor, rotated=rotated).multiply(x, out)
    return out


def awkward_inputs(rows, width):
    """With outliers, a row of zeros, and rows whose every input is the largest."""
    x = np.random.default_rng(0).standard_t(2, (rows, width)).astype(np.float32)
    x[0], x[1], x[2] = 0, 3, -3
    return x


@pytest.mark.parametrize("kind", KINDS)
def test_each_type_is_decoded_as_the_gguf_library_decodes_it(kind):
    stored = random_rows(kind, (5, 512), "seed")

    assert np.array_equal(to_floats(kind, stored), gguf.dequantize(stored, gguf.GGMLQuantizationType[kind]))


def awkward_weights(kind):
    stored = random_rows(kind, (75, 512), "seed")
    if kind in FORMATS:  # The largest levels, which would overflow a careless sum in 16 bits.
        fields = stored.reshape(75, -1, KINDS[kind].size_bytes)
        free = np.delete(np.arange(fields.shape[2]), slice(QUANTIZED[kind][0], QUANTIZED[kind][0] + 4))
        fields[0][:, free], fields[1][:, free] = 255, 127
    return stored


@pytest.mark.parametrize("kind", KINDS)
def test_a_product_has_the_specified_bits_in_any_batch(kind, processor):
    stored, x = awkward_weights(kind), awkward_inputs(103, 512)
    expected = specification.product(x, kind, stored)
    set_threads(3)

    for rows in (1, 2, 3, 4, 5, 6, 7, 103):
        assert same_bits(multiply(kind, stored, x[:rows], processor), expected[:rows])


@pytest.mark.long
@pytest.mark.untimed
@pytest.mark.skipif(not NATIVE.has("avx2"), reason="only AVX2's products are ever rough")
@pytest.mark.parametrize("kind", FORMATS)
def test_a_drafters_rough_product_is_near_the_true_one_and_never_overflows(kind):
    stored, x = awkward_weights(kind), awkward_inputs(23, 512)
    weights = to_floats(kind, stored).astype(np.float64)
    x[3:7] = np.sign(weights[3:7])  # Every product then adds to the sum.
    x[5] *= np.arange(512) % 4 < 2
    x[6] *= np.arange(512) % 4 >= 2
    most = np.outer(np.linalg.norm(x, axis=1), np.linalg.norm(weights, axis=1))

    for rows in (1, 2, 3, 4, 5, 6, 7, 8, 23):
        rough = multiply(kind, stored, x[:rows], PROCESSORS["avx2"]._replace(is_rough=True))

        # Inputs of one size are rounded the most coarsely: from 15.4 to 15.
        assert (abs(rough - x[:rows] @ weights.T) <= 0.03 * most[:rows]).all()


@pytest.mark.parametrize("kind", KINDS)
def test_the_specified_product_is_near_the_true_one(kind):
    stored, x = (
        random_rows(kind, (64, 512), "seed"),
        np.random.default_rng(0).standard_normal((9, 512), np.float32),
    )
    true = x.astype(np.float64) @ to_floats(kind, stored).T

    error = np.linalg.norm(specification.product(x, kind, stored) - true) / np.linalg.norm(true)

    assert error < (0.007 if kind in FORMATS else 1e-6)


@pytest.mark.long
@pytest.mark.untimed
@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("broken", [np.nan, np.inf])
def test_rounding_to_int8_does_not_hide_a_broken_input(kind, broken):
    x = np.ones((2, 256), np.float32)
    x[1, 77] = broken

    finite = np.isfinite(multiply(kind, random_rows(kind, (32, 256), "seed"), x))

    assert finite[0].all() and not finite[1].any()


def hard_to_add(rows, width):
    """Once rotated, each row has a few equal numbers side by side. Their products overflow the soonest."""
    hadamard = functools.reduce(np.kron, [np.array([[1, 1], [1, -1]], np.float32)] * 6)
    rotated = (np.arange(64) < np.arange(1, rows + 1)[:, None]) * np.resize([1, 1, -1], (rows, 1))
    return np.pad(rotated @ hadamard, [(0, 0), (0, width)])[:, :width].astype(np.float32)


@pytest.mark.parametrize("width", [32, 128, 576, 960])
def test_an_int8_product_has_the_specified_bits_in_any_batch(width, processor):
    x = np.vstack([awkward_inputs(79, width), hard_to_add(24, width)])
    x[3:6] *= np.array([[1e-13], [1e-22], [1e12]], np.float32)
    x = np.tile(x, (4, 1))
    stored = np.vstack([awkward_inputs(51, width), hard_to_add(24, width)]).view(np.uint8)
    expected = specification.rotated_product(x, "F32", stored)
    set_threads(3)

    for rows in (*range(1, 14), 17, 103, 412):
        assert same_bits(multiply("F32", stored, x[-rows:], processor, rotated=True), expected[-rows:])


def test_int8_weights_are_packed_alike_on_every_processor(processor):
    stored = random_rows("Q4_0", (40, 352), "seed")

    panels = panels_of("Q4_0", stored, rotated=True, processor=processor)

    assert np.array_equal(panels, panels_of("Q4_0", stored, rotated=True))


@pytest.mark.parametrize("width", [96, 576, 960, 11008])
def test_an_int8_product_is_near_the_true_one_despite_outliers(width):
    stored, x = random_rows("BF16", (64, width), "seed"), awkward_inputs(9, width)[3:]
    true = x.astype(np.float64) @ to_floats("BF16", stored).T

    error = np.linalg.norm(multiply("BF16", stored, x, rotated=True) - true) / np.linalg.norm(true)

    assert error < 0.012


@pytest.mark.parametrize("broken", [np.nan, np.inf, 1e30])
def test_rotation_does_not_hide_a_broken_input_or_weight(broken, processor):
    x = np.ones((2, 320), np.float32)
    x[1, 300] = broken

    finite = np.isfinite(multiply("F32", x.view(np.uint8), x, processor, rotated=True))

    assert finite.tolist() == [[True, False], [False, False]]


def specified(checkpoint, states):
    for layer in range(checkpoint.config.layers):
        states = specification.Layer(checkpoint, layer)(states)
    return states


def run(checkpoint, states, processor=NATIVE):
    model = LayerRange(checkpoint, range(checkpoint.config.layers), len(states) + 16, processor=processor)
    sequence, _ = model.open(len(states), [])
    return model.run(rows_of(*((sequence, slot, 1) for slot in range(len(states)))), states)


@pytest.fixture(scope="module", params=[*EVERY_CONFIG, "unnormalised"])
def example(request):
    checkpoint = mixed(
        EVERY_CONFIG.get(request.param) or replace(PLAIN, layers=1, experts=Experts(3, 2, False))
    )
    states = np.random.default_rng(0).standard_normal((40, 256), np.float32)
    return checkpoint, states, specified(checkpoint, states)


@pytest.mark.long
@pytest.mark.untimed
def test_layers_of_mixed_types_have_the_specified_bits(example, processor):
    checkpoint, states, expected = example

    assert same_bits(run(checkpoint, states, processor), expected)


@pytest.mark.long
@pytest.mark.untimed
@pytest.mark.parametrize("name", ["sinks", "hybrid", "latent"])
def test_layers_in_int8_have_the_specified_bits(name):
    checkpoint = mixed(EVERY_CONFIG[name]).quantized("int8")
    states = np.random.default_rng(0).standard_normal((40, 256), np.float32)
    set_threads(3)

    assert same_bits(run(checkpoint, states), specified(checkpoint, states))


@pytest.mark.parametrize("quantize", [None, "int8"])
def test_the_toys_layers_have_the_specified_bits(toy, quantize):
    toy = toy.quantized(quantize)
    model, tokens = LayerRange(toy, range(1), 64), some_tokens(40, vocabulary=4096)

    states = feed(model, model.open(40, [])[0], 0, tokens)

    assert same_bits(states, specification.Layer(toy, 0)(model.embed(np.array(tokens))))


@pytest.mark.parametrize("cache", ["auto", "int8"])
def test_attention_over_several_segments_has_the_specified_bits(cache):
    config = replace(PLAIN, layers=1, width=160, mlp_width=32, heads=1, key_heads=1, head_width=32)
    checkpoint = RandomCheckpoint(replace(config, qkv_bias=True), lambda _: "Q8_0").with_cache(cache)
    states = np.random.default_rng(0).standard_normal((530, 160), np.float32)
    set_threads(3)

    assert same_bits(run(checkpoint, states), specified(checkpoint, states))


@pytest.mark.parametrize("name", EVERY_CONFIG)
@pytest.mark.parametrize("bits", [0x7FC00000, 0xFFFFFFFF, 0x7F800000], ids=hex)
@pytest.mark.long
@pytest.mark.untimed
def test_a_broken_row_stays_broken_and_harms_no_earlier_one(name, bits):
    states = np.random.default_rng(0).standard_normal((4, 256), np.float32)
    states.view(np.uint32)[2, 5] = bits

    finite = np.isfinite(run(mixed(EVERY_CONFIG[name]), states)).all(axis=1)

    assert finite.tolist() == [True, True, False, False]


@pytest.mark.long
@pytest.mark.untimed
@pytest.mark.parametrize(("head_width", "cache"), [(10, "auto"), (24, "auto"), (80, "auto"), (80, "int8")])
@pytest.mark.parametrize("kind", ["alike", "random"])
def test_integer_attention_is_as_specified_at_any_width_and_never_overflows(
    head_width, cache, kind, processor
):
    """Rows that are all alike give even weights to equal values, whose sums are then the largest."""
    config = replace(PLAIN, layers=1, width=160, mlp_width=32, heads=16, key_heads=2, head_width=head_width)
    checkpoint = RandomCheckpoint(config, lambda _: "F32").with_cache(cache)
    states = np.random.default_rng(0).standard_normal((70 if cache == "int8" else 35, 160), np.float32)
    states[:] = states[0] if kind == "alike" else states

    assert same_bits(run(checkpoint, states, processor), specified(checkpoint, states))


@pytest.mark.parametrize("size", [1e-6, 1, 1e6])
def test_integer_attention_is_close_to_the_true_one_despite_an_outlier(size):
    queries, keys, values = np.random.default_rng(0).standard_normal((3, 600, 2, 128), np.float32)
    keys[..., 0], queries[..., 0] = 100, 0.1
    queries, keys, values = (
        queries[0] / np.float32(11 * size),
        keys * np.float32(size),
        values * np.float32(size),
    )

    rounded, true = (specification.attend(queries, keys, values, 0, size) for size in (2, 4))

    assert np.linalg.norm(rounded - true) < 0.01 * np.linalg.norm(true)
