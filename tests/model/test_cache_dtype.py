"""What `--kv-cache-dtype int8` changes besides a row's bits."""

import shutil

import numpy as np
import pytest
from msgspec.structs import replace
from safetensors.numpy import load_file, save_file

from relay.agent.host.preflight import check_serving
from relay.backend.cache.key_balance import check_biases
from relay.backend.footprint import layer_slot_bytes
from relay.backend.layers import LayerRange
from relay.backend.reference import decode_all
from relay.backend.synthetic import RandomCheckpoint
from relay.control.fingerprint import worker_fingerprint
from relay.model.checkpoint import TOY, CheckpointError, open_checkpoint
from relay.model.config import Rope
from relay.model.draft_model import open_draft_model
from relay.options import ServingOptions
from relay.speculation.drafters.distilled.training.split import as_sampled
from tests.model import specification
from tests.model.shapes import PLAIN
from tests.model.steps import feed, rows_of, some_tokens
from tools.random_model import write_random_checkpoint


def test_it_has_another_fingerprint_and_keeps_its_drafters(toy, tmp_path):
    sibling = shutil.copytree(TOY, tmp_path / "sibling")
    served = toy.with_cache("int8")

    assert worker_fingerprint(served).split()[0] == f"weights={toy.digest()}+kv_int8"
    assert served.digest() == toy.digest()
    assert open_draft_model(sibling, served).checkpoint.config.kv_cache_dtype == "int8"


def test_a_slot_takes_half_the_room_but_for_its_scales():
    sizes = [layer_slot_bytes(replace(PLAIN, kv_cache_dtype=each), 0) for each in ("auto", "int8")]

    assert sizes == [4 * (128 + 4), 4 * (64 + 4)]


def test_a_page_of_one_type_is_not_taken_for_the_other(toy):
    plain, narrow = (LayerRange(toy.with_cache(each), range(1), 64) for each in ("auto", "int8"))
    sequence, _ = plain.open(16, [])
    feed(plain, sequence, 0, some_tokens(16))

    with pytest.raises(ValueError, match="are not 1 pages"):
        narrow.import_pages(*plain.export_pages(plain.cache_pages(sequence, 0, [b"key"])))


def test_a_head_of_an_odd_width_is_refused():
    with pytest.raises(CheckpointError, match="multiple of 16"):
        RandomCheckpoint(replace(PLAIN, head_width=24), lambda _: "F32").with_cache("int8")


@pytest.mark.parametrize("size", [1e-6, 1, 1e6])
def test_attention_stays_close_to_the_true_one_despite_an_outlier(size):
    queries, keys, values = np.random.default_rng(0).standard_normal((3, 600, 2, 128), np.float32)
    keys[..., 0], queries[..., 0], size = 30, 0.1, np.float32(size)
    queries, keys, values = queries[0] / (11 * size), keys * size, values * size

    rounded = specification.attend(queries / 128, keys, values, 0, number_bytes=1, piece=128)

    true = specification.attend(queries, keys, values, 0, number_bytes=4)
    assert np.linalg.norm(rounded - true) < 0.06 * np.linalg.norm(true)


class WithOutliers(RandomCheckpoint):
    """Some dimensions of each head's biases or gains are larger, by a factor for queries and one for keys."""

    def __init__(self, dimensions, factors, **options):
        super().__init__(replace(PLAIN, layers=1, context=4096, rope=Rope(1e6), **options), lambda _: "F32")
        self._dimensions, self._factors = dimensions, dict(zip(("attn_q", "attn_k"), factors, strict=True))

    def read_pieces(self, name, count):
        role = name.split(".")[-2][:6] if len(self.tensors[name].shape) == 1 else ""
        for piece in super().read_pieces(name, count):
            floats = np.frombuffer(piece, np.float32) * np.float32(role != "attn_v")  # Its bias hides errors.
            if role in self._factors:
                floats.reshape(-1, PLAIN.head_width)[:, self._dimensions] *= self._factors[role]
            yield floats.view(np.uint8).data

    def tokenizer(self):
        return open_checkpoint().tokenizer()


def error_of_8_bits(checkpoint):
    """In what the layer adds to the last rows, which see several segments."""
    states, changes = np.random.default_rng(0).standard_normal((2100, PLAIN.width), np.float32) / 1000, []
    for cache in ("auto", "int8"):
        model = LayerRange(checkpoint.with_cache(cache), range(1), 4096)
        sequence, _ = model.open(len(states), [])
        rows = rows_of(*((sequence, slot, 1) for slot in range(len(states))))
        changes.append(model.run(rows, states)[-200:])
    return np.linalg.norm(changes[1] - changes[0]) / np.linalg.norm(changes[0])


@pytest.mark.long
@pytest.mark.untimed
@pytest.mark.parametrize(
    ("factors", "options"),
    [
        ((30, 400), {"qkv_bias": True}),
        ((1, 400), {"qkv_bias": True, "sinks": True}),
        ((30, 400), {"qkv_bias": True, "rotary_width": 16}),
        ((30, 400), {"qkv_bias": True, "rotary_width": 32, "rotary_gain": 1.3}),
        ((1 / 50, 50), {"qk_norm": True}),
    ],
)
def test_large_biases_and_gains_of_keys_do_not_spoil_attention(factors, options):
    half = options["rotary_width"] // 2 if "rotary_gain" in options else 32
    checkpoint = WithOutliers(
        [half - 2, half - 1, 2 * half - 2, 2 * half - 1], factors, **options
    )  # Turned least.

    check_biases(checkpoint.with_cache("int8"))

    assert error_of_8_bits(checkpoint) < 0.07  # With no outliers it is 0.06.


def test_biases_that_turn_too_fast_to_be_taken_out_are_refused():
    checkpoint = WithOutliers([0, 1, 32, 33], (30, 400), qkv_bias=True, vocabulary=4096)

    with pytest.raises(CheckpointError, match="too large for 8 bits"):
        check_serving(checkpoint, ServingOptions(kv_cache_dtype="int8"), 1, print)


def test_the_reference_refuses_them_too(tmp_path):
    file = write_random_checkpoint(tmp_path, layers=1, model_type="qwen2") / "model.safetensors"
    save_file({name: x * (100 if name.endswith("bias") else 1) for name, x in load_file(file).items()}, file)

    with pytest.raises(CheckpointError, match="too large for 8 bits"):
        list(decode_all(tmp_path, [], kv_cache_dtype="int8"))


@pytest.mark.parametrize(("family", "cache"), [("llama", "int8"), ("qwen2", "auto")])
def test_relay_itself_chooses_it_for_no_sibling_or_teacher_whose_keys_have_biases(tmp_path, family, cache):
    small = open_checkpoint(write_random_checkpoint(tmp_path, layers=1, model_type=family))
    served = open_checkpoint(write_random_checkpoint(tmp_path / "served", layers=2)).with_cache("int8")
    large = RandomCheckpoint(replace(small.config, vocabulary=2**20), lambda _: "F32")

    assert open_draft_model(tmp_path, served).checkpoint.config.kv_cache_dtype == cache
    assert as_sampled(large).config.kv_cache_dtype == cache


@pytest.mark.parametrize(
    ("fields", "cache", "said"),
    [
        ({}, "auto", ["would halve"]),
        ({}, "int8", []),
        ({"head_dim": 24}, "auto", []),
        ({"model_type": "qwen2"}, "auto", []),
        ({"model_type": "qwen2"}, "int8", []),
    ],
)
def test_start_up_advises_it_only_where_it_suits(tmp_path, fields, cache, said):
    model, told = open_checkpoint(write_random_checkpoint(tmp_path, layers=1, width=160, **fields)), []

    check_serving(model, ServingOptions(kv_cache_dtype=cache), 1, told.append)

    assert [" ".join(line.split()[2:4]) for line in told if line.startswith("--kv-cache-dtype")] == said
