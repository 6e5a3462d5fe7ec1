"""A row attends to the keys that its indexer chose, and that choice depends on its path alone."""

import json
import shutil

import numpy as np
import pytest
from msgspec.structs import replace

from relay.agent.host.preflight import check_serving
from relay.backend.footprint import slot_bytes
from relay.backend.interface import PAGE_SLOTS
from relay.backend.layers import LayerRange, set_threads
from relay.backend.reference import whole_model
from relay.backend.synthetic import RandomCheckpoint
from relay.errors import UserError
from relay.model.checkpoint import TOY, CheckpointError, open_checkpoint
from relay.model.config import Indexer, Latent
from relay.options import ServingOptions
from relay.worker.loading import time_one_layer
from tests.model.checkpoints import CONVERTED, change_config, logits_of_both, random_model, worst_error
from tests.model.gguf_writer import copy_gguf
from tests.model.shapes import PLAIN
from tests.model.specification import specified
from tests.model.steps import alone, feed, rows_of, run, same_bits, some_tokens

NARROW = replace(
    PLAIN,
    layers=4,
    width=160,
    mlp_width=32,
    heads=2,
    key_heads=1,
    head_width=48,
    rotary_width=16,
    latent=Latent(32, 32, 16),
    context=5000,
)
CACHES = pytest.mark.parametrize("cache", ["auto", "int8"])


def sparse(chosen=20, cache="auto", heads=1, sharing=(1, 3), **changes):
    """One head scores about half of the keys zero, so most choices are among ties."""
    indexer = Indexer(heads, 32, chosen, sharing=sharing)
    return RandomCheckpoint(replace(NARROW, indexer=indexer, **changes), lambda _: "F32").with_cache(cache)


def saved(name, folder, *arguments, **changes):
    (oracle := random_model(name, *arguments, **changes)).save_pretrained(folder)
    shutil.copy(TOY / "tokenizer.json", folder)
    return oracle


@pytest.mark.parametrize("name", ["deepseek_v32", "glm5"])
def test_one_key_more_would_fail_the_comparison_with_transformers(name, tmp_path):
    oracle = saved(name, tmp_path)
    change_config(tmp_path, index_topk=oracle.config.index_topk + 1)

    assert worst_error(tmp_path, oracle, some_tokens(200, vocabulary=101)) > 0.05


@pytest.mark.long
@pytest.mark.untimed
@CACHES
@pytest.mark.parametrize("quantize", [None, "int8"])
@pytest.mark.parametrize("name", ["deepseek_v32", "glm5"])
def test_a_model_in_integers_is_far_nearer_to_transformers_than_dense_attention_is(
    name, quantize, cache, tmp_path
):
    sizes = {"hidden_size": 256, "qk_rope_head_dim": 16, "index_topk": 64, "num_experts_per_tok": 12}
    oracle, tokens = saved(name, tmp_path, 0.03, **sizes, n_group=1, topk_group=1), some_tokens(200)
    model = whole_model(open_checkpoint(tmp_path).quantized(quantize, cache))
    ours = model.sampler.logits(feed(model, model.open(200, [])[0], 0, tokens))
    change_config(tmp_path, index_topk=200)

    dense, true = logits_of_both(tmp_path, oracle, tokens)

    assert np.linalg.norm(ours - true) < min(0.3 * np.linalg.norm(dense - true), 0.1 * np.linalg.norm(true))


@CACHES
@pytest.mark.parametrize("width", [32, 160])
def test_ties_and_shared_choices_have_the_specified_bits(width, cache, processor):
    checkpoint = sparse(cache=cache, width=width, layers=2, sharing=(1,))
    states = np.random.default_rng(0).standard_normal((45, width), np.float32)

    assert same_bits(run(checkpoint, states, processor), specified(checkpoint, states))


@pytest.mark.long
@pytest.mark.untimed
@CACHES
def test_more_chosen_keys_than_a_segment_holds_have_the_specified_bits(cache):
    checkpoint = sparse(520, cache, heads=8, layers=1, sharing=())
    states = np.random.default_rng(0).standard_normal((540, 160), np.float32)
    set_threads(3)

    assert same_bits(run(checkpoint, states), specified(checkpoint, states))


@pytest.mark.long
@pytest.mark.untimed
@CACHES
@pytest.mark.parametrize("trunk", [5, 2030, 4090])
def test_a_branch_among_others_chooses_as_a_plain_chain_does(trunk, cache):
    """The trunks put the branches across the limit on keys, and across the edges of the indexer's tasks."""
    checkpoint, tokens = sparse(cache=cache), some_tokens(trunk + 41)
    whole = whole_model(checkpoint)
    expected = feed(whole, whole.open(len(tokens), [])[0], 0, tokens)
    set_threads(3)
    # Every token of the path has a sibling, which comes first and so would win a tie.
    states = whole.embed(np.array([*tokens[:trunk], *np.repeat(tokens[trunk:-1], 2), tokens[-1]], np.int32))
    path, backs = [*range(trunk), *range(trunk + 1, trunk + 80, 2)], [1] * trunk + [1, 2] * 40

    for layers in (range(2), range(2, 4)):
        stage = LayerRange(checkpoint, layers, 4400, poison=True)
        sequence, _ = stage.open(4400, [])
        states[:-1] = stage.run(rows_of(*((sequence, *each) for each in enumerate(backs))), states[:-1])
        stage.rewind(sequence, len(path), path[trunk:])
        states[-1:] = stage.run(rows_of((sequence, len(path), 1)), states[-1:])

    assert same_bits(states[[*path, -1]], expected)


def test_a_chunk_keeps_its_choice_while_other_steps_run_between_its_layers():
    model, tokens = LayerRange(sparse(), range(4), 512, poison=True), some_tokens(60)
    (sequence, _), x = model.open(60, []), model.embed(np.array(tokens, np.int32))

    for _ in model.run_by_layer(rows_of(*((sequence, slot, 1) for slot in range(60))), x):
        feed(model, model.open(64, [])[0], 0, some_tokens(64, seed=1))

    assert same_bits(x, alone(model, tokens))


@CACHES
def test_pages_carry_the_indexers_keys_and_take_what_was_planned(cache):
    checkpoint, tokens, keys = sparse(cache=cache), some_tokens(70), [b"a", b"b", b"c", b"d"]
    first, second = (LayerRange(checkpoint, range(4), 256, poison=True) for _ in range(2))
    sequence, _ = first.open(70, [])
    expected = feed(first, sequence, 0, tokens)

    second.import_pages(*first.export_pages(first.cache_pages(sequence, 0, keys)))
    sequence, cached = second.open(70, keys)

    assert cached == 64 and same_bits(feed(second, sequence, 64, tokens[64:]), expected[64:])
    in_the_tree_bytes = 8
    assert first.page_bytes == PAGE_SLOTS * (slot_bytes(checkpoint.config, range(4)) - in_the_tree_bytes)


@pytest.mark.parametrize("width", [32, 160])
def test_a_broken_key_of_the_indexer_spoils_the_rows_that_rank_it(width):
    model = LayerRange(sparse(width=width), range(4), 256)
    sequence, _ = model.open(70, [])
    feed(model, sequence, 0, some_tokens(64))

    model.cache.slots.index_keys[model.cache.slots.tables[sequence, 1], -1, :4] = 0xFF

    assert not np.isfinite(feed(model, sequence, 64, [1])).any()


def test_more_stages_than_indexers_are_refused(tmp_path):
    saved("glm5", tmp_path, vocab_size=4096)

    with pytest.raises(UserError, match=r"4 layers in 2 runs .* from 1 to 2"):
        check_serving(open_checkpoint(tmp_path), ServingOptions(), 3, print)


def test_an_early_file_of_glm_5_2_is_refused_until_it_is_told_which_layers_share(tmp_path):
    later, prefix = open_checkpoint(CONVERTED / "glm5.gguf"), "glm-dsa.attention.indexer."
    changes = {f"{prefix}types": None, "glm-dsa.context_length": 2**20}
    early = copy_gguf(later.path, tmp_path / "early.gguf", changes)

    with pytest.raises(CheckpointError, match="index_topk_freq"):
        open_checkpoint(early)
    supplied = {f"{prefix}topk_freq": 2, f"{prefix}skip_topk_offset": 1}
    (tmp_path / "early.fields.json").write_text(json.dumps(supplied))

    assert open_checkpoint(early).config.indexer == later.config.indexer


def test_a_first_layer_without_an_indexer_is_refused():
    with pytest.raises(CheckpointError, match="indexer"):
        sparse(sharing=(0,))


def test_a_worker_prices_a_far_slot_by_the_indexer_alone():
    checkpoint = sparse(sharing=(1, 2), heads=2)
    dense = RandomCheckpoint(replace(checkpoint.config, indexer=None), lambda _: "F32")

    ours, theirs = (time_one_layer(each) for each in (checkpoint, dense))

    assert 0 < ours.far_slot_s * theirs.row_s < theirs.far_slot_s * ours.row_s / 10
