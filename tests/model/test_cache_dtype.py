"""What `--kv-cache-dtype int8` changes besides a row's bits."""

import shutil

import numpy as np
import pytest
from msgspec.structs import replace

from relay.agent.host.preflight import check_serving
from relay.backend.footprint import layer_slot_bytes
from relay.backend.layers import LayerRange
from relay.backend.synthetic import RandomCheckpoint
from relay.control.fingerprint import worker_fingerprint
from relay.model.checkpoint import TOY, CheckpointError, open_checkpoint
from relay.model.draft_model import open_draft_model
from relay.options import ServingOptions
from tests.model import specification
from tests.model.shapes import PLAIN
from tests.model.steps import feed, some_tokens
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


@pytest.mark.parametrize(
    ("fields", "cache", "said"),
    [
        ({}, "auto", ["would halve"]),
        ({}, "int8", []),
        ({"head_dim": 24}, "auto", []),
        ({"model_type": "qwen2"}, "auto", []),
        ({"model_type": "qwen2"}, "int8", ["may spoil"]),
    ],
)
def test_start_up_advises_it_only_where_it_suits_and_warns_of_biased_keys(tmp_path, fields, cache, said):
    model, told = open_checkpoint(write_random_checkpoint(tmp_path, layers=1, width=160, **fields)), []

    check_serving(model, ServingOptions(kv_cache_dtype=cache), 1, told.append)

    assert [" ".join(line.split()[2:4]) for line in told if line.startswith("--kv-cache-dtype")] == said
