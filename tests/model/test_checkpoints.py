"""Every architecture and format that Relay reads gives the logits that `transformers` does."""

import itertools
import json
import os
import shutil
import subprocess
import sys
from base64 import b64encode
from pathlib import Path

import gguf
import numpy as np
import pytest
import torch
import transformers
from safetensors.torch import save_file

import relay
from relay.agent.host.preflight import check_serving
from relay.backend.formats import to_q8_0
from relay.backend.interface import Rows
from relay.backend.layers import LayerRange
from relay.backend.probe import fingerprint
from relay.backend.reference import whole_model
from relay.backend.tensors import read_floats, read_rows
from relay.model.architectures import ARCHITECTURES
from relay.model.checkpoint import TOY, CheckpointError, open_checkpoint
from relay.model.errors import SUPPORTED
from relay.model.gguf.tokenizer import build_tokenizer
from relay.model.stored import KINDS
from relay.model.token_bytes import token_bytes_of
from relay.options import ServingOptions
from relay.speculation.drafters.distilled.file import default_path, read_drafter
from relay.worker.loading import time_one_layer
from tests.model.checkpoints import (
    CONFIGS,
    CONVERTED,
    CONVERTED_LENGTHS,
    CONVERTED_MODELS,
    IN_GGUF,
    SHAPE,
    change_config,
    logits_of_both,
    random_model,
    worst_error,
)
from tests.model.folders import save_in_fp8, save_in_mxfp4
from tests.model.gguf_writer import PLAIN_TOKENIZER, finish, write_gguf
from tests.model.steps import alone, feed, same_bits, some_tokens
from tests.speculation.drafters import random_drafter
from tools.random_model import write_random_checkpoint

TEXT = "def f(x):\n\n    return x*1234567 + 'café'  # It's ☃\r\n"
PRECISIONS = (torch.float32, torch.float16, torch.bfloat16)
WIDE = {"hidden_size": 256, "intermediate_size": 256, "num_attention_heads": 4, "head_dim": 64}


def relative_errors(path, oracle):
    """Of each row."""
    ours, theirs = logits_of_both(path, oracle, some_tokens(100, vocabulary=101))
    return np.linalg.norm(ours - theirs, axis=1) / np.linalg.norm(theirs, axis=1)


def test_the_toys_logits_are_those_of_transformers(toy):
    tokens = toy.tokenizer().encode(Path(json.decoder.__file__).read_text()).ids[:2000]
    oracle = transformers.AutoModelForCausalLM.from_pretrained(TOY, dtype=torch.float32)

    assert worst_error(TOY, oracle, tokens) < 1e-3


@pytest.mark.parametrize("name", CONFIGS)
def test_a_sharded_folder_gives_the_logits_of_transformers(name, tmp_path):
    oracle = random_model(name)
    for weights, precision in zip(oracle.parameters(), itertools.cycle(PRECISIONS)):
        weights.data = weights.data.to(precision)
    oracle.save_pretrained(tmp_path, max_shard_size="20KB")
    shutil.copy(TOY / "tokenizer.json", tmp_path)

    assert len(list(tmp_path.glob("*.safetensors"))) > 1
    assert worst_error(tmp_path, oracle.float(), some_tokens(200, vocabulary=101)) < 1e-3


@pytest.mark.parametrize("name", IN_GGUF)
def test_a_gguf_file_gives_the_logits_of_transformers(name, tmp_path):
    oracle = random_model(name)
    write_gguf(tmp_path / "small.gguf", oracle)
    checkpoint = open_checkpoint(tmp_path / "small.gguf")

    assert worst_error(checkpoint.path, oracle, some_tokens(200, vocabulary=101)) < 1e-3
    assert (checkpoint.name, checkpoint.chat_templates) == ("small", {"default": "{{ eos_token }}"})
    assert (checkpoint.config.end_of_text, checkpoint.special_tokens) == ((2,), {"eos_token": "t2"})


@pytest.mark.parametrize("name", CONVERTED_MODELS)
def test_a_file_from_llama_cpps_converter_gives_its_logprobs_and_its_head_is_left_aside(name):
    model, tokens = whole_model(open_checkpoint(CONVERTED / f"{name}.gguf")), some_tokens(200, vocabulary=101)

    logits = model.sampler.logits(feed(model, model.open(200, [])[0], 0, tokens))

    logprobs = torch.tensor(logits[np.subtract(CONVERTED_LENGTHS, 1)]).log_softmax(1).numpy()
    assert np.abs(logprobs - np.load(CONVERTED / f"{name}.npy")).max() < 2e-3
    assert model.checkpoint.has_head == name.startswith("qwen")


@pytest.mark.parametrize("name", ["deepseek_v3", "minimax_m2", "qwen3_5_moe"])
@pytest.mark.parametrize("block", [(32, 32), (1, 256)], ids=["blocks", "rows"])
def test_a_folder_in_fp8_is_near_transformers(name, block, tmp_path):
    sizes = {
        "hidden_size": 96,
        "intermediate_size": 96,
        "moe_intermediate_size": 96,
        "num_experts_per_tok": 5,
    }
    oracle = random_model(name, 0.02, **sizes, n_routed_experts=5, n_group=1, topk_group=1)
    save_in_fp8(oracle, tmp_path, block)
    oracle.save_pretrained(tmp_path / "exact")
    shutil.copy(TOY / "tokenizer.json", tmp_path / "exact")
    rounded, exact = open_checkpoint(tmp_path), open_checkpoint(tmp_path / "exact")

    assert {tensor.widened_from for tensor in rounded.tensors.values()} == {None, "FP8"}
    for tensor in exact.tensors:
        ours, theirs = read_floats(rounded, tensor), read_floats(exact, tensor)
        assert np.linalg.norm(ours - theirs) <= 0.01 * np.linalg.norm(theirs), tensor
    # Rounded inputs cost a random recurrent model more than that, in whatever type it is stored.
    assert name == "qwen3_5_moe" or relative_errors(tmp_path, oracle).max() < 0.05


@pytest.mark.long
@pytest.mark.untimed
@pytest.mark.parametrize("name", CONFIGS)
def test_a_quantized_folder_has_each_matrix_rounded_once_and_another_fingerprint(name, tmp_path):
    random_model(name, hidden_size=96).to(torch.bfloat16).save_pretrained(tmp_path)
    shutil.copy(TOY / "tokenizer.json", tmp_path)
    stored = open_checkpoint(tmp_path)

    loaded = stored.quantized("q8_0")

    rounded = {name for name, tensor in loaded.tensors.items() if tensor.kind == "Q8_0"}
    assert stored.config.output_name in rounded and not any("ffn_gate_inp" in each for each in rounded)
    for each in rounded:
        floats = read_floats(stored, each)
        assert (read_rows(loaded, each) == to_q8_0(floats.reshape(-1, floats.shape[-1]))).all(), each
    assert fingerprint(loaded).split("-")[0] != fingerprint(stored).split("-")[0]
    assert loaded.digest() == stored.digest()  # So a distilled drafter serves both.


@pytest.mark.parametrize("kind", ["F32", "Q8_0"])
def test_one_of_deepseeks_first_gguf_files_with_its_keys_and_values_in_one_matrix_is_read(kind, tmp_path):
    later = open_checkpoint(CONVERTED / "deepseek_v3.gguf")
    writer, kind = gguf.GGUFWriter(tmp_path / "first.gguf", "deepseek2"), gguf.GGMLQuantizationType[kind]
    fields = gguf.GGUFReader(later.path).fields
    for name, field in fields.items():
        if name.startswith(("deepseek2.", "tokenizer.")) and not name.endswith("_mla"):
            writer.add_key_value(name, fields.get(f"{name}_mla", field).contents(), *field.types)
    for name in later.tensors:
        if name.endswith("attn_k_b.weight"):
            parts = read_floats(later, name).mT, read_floats(later, name.replace("k_b", "v_b"))
            both = gguf.quantize(np.concatenate(parts, 1).reshape(-1, parts[0].shape[2]), kind)
            writer.add_tensor(name.replace("k_b", "kv_b"), both, raw_dtype=kind)
        elif "attn_v_b" not in name:
            writer.add_tensor(name, read_floats(later, name))
    finish(writer)

    first = open_checkpoint(tmp_path / "first.gguf")

    assert first.config == later.config
    for name in ("blk.1.attn_k_b.weight", "blk.1.attn_v_b.weight"):
        assert np.abs(read_floats(first, name) - read_floats(later, name)).max() < 0.006


def test_a_folder_in_mxfp4_keeps_every_weight_and_is_near_transformers(tmp_path):
    oracle = random_model("gpt_oss", 0.02, hidden_size=64, intermediate_size=96, num_experts_per_tok=5)
    save_in_mxfp4(oracle, tmp_path)
    checkpoint, ups = open_checkpoint(tmp_path), oracle.model.layers[1].mlp.experts.gate_up_proj[..., 1::2].mT

    assert checkpoint.tensors["blk.1.ffn_up_exps.weight"].kind == "MXFP4"
    assert np.array_equal(read_floats(checkpoint, "blk.1.ffn_up_exps.weight"), ups.detach().numpy())
    assert relative_errors(tmp_path, oracle).max() < 0.02


def test_a_small_latent_beside_a_large_rotated_key_keeps_its_precision(tmp_path):
    oracle = random_model(
        "deepseek_v3", 0.02, hidden_size=256, num_experts_per_tok=12, n_group=1, topk_group=1
    )
    for attention in (layer.self_attn for layer in oracle.model.layers):  # None of this changes the logits.
        attention.kv_a_layernorm.weight.data /= 100
        attention.kv_b_proj.weight.data *= 100
        attention.kv_a_proj_with_mqa.weight.data[-8:] *= 200
        attention.q_b_proj.weight.data.view(6, 40, -1)[:, -8:] /= 200
    oracle.save_pretrained(tmp_path)
    shutil.copy(TOY / "tokenizer.json", tmp_path)

    assert relative_errors(tmp_path, oracle).max() < 0.01


def test_the_tokenizer_says_what_ends_a_turn_if_the_config_does_not(tmp_path):
    change_config(write_random_checkpoint(tmp_path), eos_token_id=None)
    added = {"3": {"content": "[e~["}, "4": {"content": "<|end|>"}, "5": {"content": "<|call|>"}}
    (tmp_path / "tokenizer_config.json").write_text(
        json.dumps({"eos_token": "[e~[", "added_tokens_decoder": added})
    )

    assert open_checkpoint(tmp_path).config.end_of_text == (0, 3, 5)  # The first is <|endoftext|>.


def test_kimis_folder_is_read_with_its_tiktoken_file(toy, tmp_path):
    random_model("deepseek_v3", vocab_size=4100).save_pretrained(tmp_path)
    change_config(tmp_path, model_type="kimi_k2")
    ranked = enumerate(token_bytes_of(toy.tokenizer(), 4096))
    (tmp_path / "tiktoken.model").write_bytes(b"".join(b"%b %d\n" % (b64encode(x), at) for at, x in ranked))
    added = {"added_tokens_decoder": {"4097": {"content": "<|im_end|>"}}}
    (tmp_path / "tokenizer_config.json").write_text(json.dumps(added))

    tokenizer = open_checkpoint(tmp_path).tokenizer()

    assert tokenizer.encode("return selfishness<|im_end|>").ids == [
        *toy.tokenizer().encode("return selfishness").ids,
        4097,
    ]
    assert tokenizer.decode(tokenizer.encode(TEXT).ids) == TEXT


@pytest.mark.parametrize(
    ("split", "expected"),
    [
        ("gpt-4o", ["get", "HTTPData's", " ", "123", "4", " a漢字", ";\n/"]),
        ("tekken", ["get", "HTTPData", "'s", " ", "1", "2", "3", "4", " a漢字", ";\n/"]),
        ("kimi-k2", ["get", "HTTPData's", " ", "123", "4", " a", "漢字", ";\n", "/"]),
        ("glm4", ["getHTTPData", "'s", " ", "123", "4", " a漢字", ";\n", "/"]),
        ("deepseek-v3", ["getHTTPData", "'s", " ", "123", "4", " a", "漢字", ";\n", "/"]),
    ],
)
def test_each_gguf_tokenizer_splits_a_text_its_own_way(split, expected):
    words = {"model": "gpt2", "pre": split, "tokens": ["a"], "token_type": [1], "bos_token_id": 0}
    text = "".join(expected)

    pieces = build_tokenizer(words).pre_tokenizer.pre_tokenize_str(text)

    assert [text[start:stop] for _, (start, stop) in pieces] == expected


@pytest.mark.long
@pytest.mark.untimed
@pytest.mark.parametrize("name", IN_GGUF)
def test_a_wide_model_of_all_types_in_three_parts_is_near_transformers(name, tmp_path):
    # Every expert is used, since rounding may swap two whose scores are close. Float32 tests the choosing.
    oracle = random_model(name, 0.02, **WIDE, query_pre_attn_scalar=64, num_experts_per_tok=5)
    write_gguf(tmp_path / "wide.gguf", oracle, list(KINDS), parts=3)

    assert relative_errors(tmp_path / "wide-00002-of-00003.gguf", oracle).max() < 0.05


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.long
@pytest.mark.untimed
def test_a_model_of_each_type_is_near_transformers(kind, tmp_path):
    oracle = random_model("llama", 0.02, **WIDE)
    write_gguf(tmp_path / "wide.gguf", oracle, [kind])

    # Rounding the inputs costs about 0.02 a row with these types' random weights, and with Q6_K's.
    limit = 0.05 if kind in ("Q3_K", "IQ3_S", "IQ4_XS") else 0.04 if KINDS[kind].weights > 1 else 0.01
    assert relative_errors(tmp_path / "wide.gguf", oracle).max() < limit


@pytest.mark.parametrize("kind", ["TQ1_0", "TQ2_0"])
def test_a_type_with_no_kernel_is_widened_and_its_cost_is_told(kind, tmp_path):
    oracle, told = random_model("llama", 0.02, **WIDE), []
    write_gguf(tmp_path / "wide.gguf", oracle, [kind], fields=PLAIN_TOKENIZER)

    check_serving(open_checkpoint(tmp_path / "wide.gguf"), ServingOptions(), 1, told.append)

    assert relative_errors(tmp_path / "wide.gguf", oracle).max() < 0.04
    assert kind in told[0] and "GB more memory" in told[0]


@pytest.mark.long
@pytest.mark.untimed
@pytest.mark.parametrize(("kind", "advises"), [("F16", True), ("Q4_K", False)])
def test_a_gguf_file_of_any_type_is_served_in_int8_under_another_fingerprint(kind, advises, tmp_path):
    write_gguf(tmp_path / "wide.gguf", random_model("llama", 0.02, **WIDE), [kind], fields=PLAIN_TOKENIZER)
    stored, told, told_in_int8 = open_checkpoint(tmp_path / "wide.gguf"), [], []
    loaded, tokens = stored.quantized("int8"), some_tokens(50, vocabulary=101)

    check_serving(stored, ServingOptions(), 1, told.append)
    check_serving(stored, ServingOptions(quantize="int8"), 1, told_in_int8.append)
    true, rounded = (
        model.sampler.logits(alone(model, tokens)) for model in map(whole_model, (stored, loaded))
    )

    assert 0 < np.linalg.norm(rounded - true) < 0.05 * np.linalg.norm(true)
    assert fingerprint(loaded).split("-")[0] != fingerprint(stored).split("-")[0]
    assert any("int8 would" in line for line in told) == advises
    assert not any("int8 would" in line for line in told_in_int8)


def test_a_multimodal_gemma_is_read_from_a_config_as_google_publishes_it(tmp_path):
    text = random_model("gemma3")
    eyes = {"hidden_size": 16, "intermediate_size": 16, "num_hidden_layers": 1, "num_attention_heads": 1}
    both = transformers.Gemma3ForConditionalGeneration(
        transformers.Gemma3Config(text_config=text.config, vision_config=eyes)
    )
    both.model.language_model.load_state_dict(text.model.state_dict())
    both.save_pretrained(tmp_path)
    shutil.copy(TOY / "tokenizer.json", tmp_path)
    published = SHAPE | CONFIGS["gemma3"][1] | {"rope_scaling": {"rope_type": "linear", "factor": 8.0}}
    del published["rope_parameters"]
    (tmp_path / "config.json").write_text(json.dumps({"model_type": "gemma3", "text_config": published}))

    assert worst_error(tmp_path, text, some_tokens(200, vocabulary=101)) < 1e-3


@pytest.mark.parametrize("name", ["qwen3_5", "qwen3_5_moe", "qwen3_next"])
def test_a_state_that_was_zeroed_100_tokens_ago_would_fail_that_comparison(name, tmp_path):
    oracle, tokens = random_model(name), some_tokens(200, vocabulary=101)
    oracle.save_pretrained(tmp_path)
    shutil.copy(TOY / "tokenizer.json", tmp_path)
    model, (_, expected) = whole_model(open_checkpoint(tmp_path)), logits_of_both(tmp_path, oracle, tokens)
    sequence, _ = model.open(200, [])
    feed(model, sequence, 0, tokens[:100])

    model.cache.plan(Rows(*np.empty((3, 0), np.int32))).states[:] = 0
    logits = model.sampler.logits(feed(model, sequence, 100, tokens[100:]))

    assert np.abs(logits[-1] - expected[-1]).max() > 0.05


def test_a_multimodal_qwen_with_stacked_experts_and_a_head_for_drafting_is_read(tmp_path):
    text = random_model("qwen3_5_moe")
    tensors = {name.replace("model.", "model.language_model."): x for name, x in text.state_dict().items()}
    save_file(tensors | {"mtp.fc.weight": torch.ones(2, 2)}, tmp_path / "model.safetensors")
    fields = {"model_type": "qwen3_5_moe", "text_config": text.config.to_dict() | {"eos_token_id": 7}}
    (tmp_path / "config.json").write_text(json.dumps(fields))
    shutil.copy(TOY / "tokenizer.json", tmp_path)

    assert "model.language_model.layers.0.mlp.experts.gate_up_proj" in tensors
    assert worst_error(tmp_path, text, some_tokens(200, vocabulary=101)) < 1e-3
    assert open_checkpoint(tmp_path).config.end_of_text == (0, 7)  # The first is <|endoftext|>.


def test_a_missing_part_and_a_cut_file_are_named(tmp_path):
    write_gguf(tmp_path / "m.gguf", random_model("llama"), parts=2)
    first, second = sorted(tmp_path.iterdir())

    assert open_checkpoint(first).name == open_checkpoint(second).name == "m"
    os.truncate(second, second.stat().st_size - 100)
    with pytest.raises(CheckpointError, match=r"00002\.gguf is cut short"):
        open_checkpoint(first)
    second.unlink()
    with pytest.raises(CheckpointError, match=r"00002\.gguf is missing"):
        open_checkpoint(first)


def test_one_gguf_files_drafters_do_not_stop_its_neighbour_from_loading(tmp_path):
    for name in ("llama", "qwen2"):
        write_gguf(tmp_path / f"{name}.gguf", random_model(name))
    llama, qwen2 = (open_checkpoint(tmp_path / f"{name}.gguf") for name in ("llama", "qwen2"))

    random_drafter(llama, readout_tokens=50).save(default_path(llama))

    assert read_drafter(llama) is not None and read_drafter(qwen2) is None


@pytest.mark.parametrize("split", ["gpt-2", "qwen2"])
def test_a_byte_level_gguf_tokenizer_equals_the_original(toy, split):
    bpe = json.loads(toy.tokenizer().to_str())["model"]
    qwen2 = transformers.Qwen2Tokenizer(bpe["vocab"], [tuple(merge) for merge in bpe["merges"]])
    original = qwen2.backend_tokenizer if split == "qwen2" else toy.tokenizer()
    words = {
        "model": "gpt2",
        "pre": split,
        "tokens": sorted(bpe["vocab"], key=bpe["vocab"].get),
        "token_type": [gguf.TokenType.CONTROL] + [gguf.TokenType.NORMAL] * 4095,
        "merges": [" ".join(merge) for merge in bpe["merges"]],
    }

    tokenizer = build_tokenizer(words)
    tokens = tokenizer.encode(TEXT + "<|endoftext|>").ids

    assert tokens == original.encode(TEXT + "<|endoftext|>").ids
    assert tokenizer.decode(tokens) == TEXT


def test_a_sentencepiece_gguf_tokenizer_merges_by_score_and_falls_back_to_bytes():
    scores = {"<s>": 0, "<0x0A>": 0, "▁": -9, "a": -9, "b": -9, "c": -9, "ab": -2, "bc": -1, "▁a": -3}
    kinds = [gguf.TokenType.CONTROL, gguf.TokenType.BYTE] + [gguf.TokenType.NORMAL] * 7
    words = {"tokens": list(scores), "scores": list(scores.values()), "token_type": kinds, "bos_token_id": 0}

    tokenizer = build_tokenizer({"model": "llama"} | words)
    encoding = tokenizer.encode("abc ab\n")

    assert encoding.tokens == ["<s>", "▁a", "bc", "▁", "ab", "<0x0A>"]
    assert tokenizer.decode(encoding.ids) == "abc ab\n"


def test_a_tokenizer_saved_with_truncation_and_padding_leaves_a_prompt_as_it_is(tmp_path):
    saved = open_checkpoint(write_random_checkpoint(tmp_path)).tokenizer()
    whole = saved.encode("abcdef").ids
    saved.enable_truncation(4)
    saved.enable_padding(length=8)
    saved.save(str(tmp_path / "tokenizer.json"))

    assert open_checkpoint(tmp_path).tokenizer().encode("abcdef").ids == whole


@pytest.mark.parametrize(
    "fields",
    [
        {"model_type": "gemma"},
        {"rope_scaling": {"type": "longrope"}},
        {"quantization_config": {"quant_method": "compressed-tensors", "format": "pack-quantized"}},
        {"use_sliding_window": True},
        {"partial_rotary_factor": 0.5},
        {"model_type": "qwen4_exp"},
    ],
    ids=str,
)
def test_an_unsupported_model_gets_one_line_that_says_what_is_supported(tmp_path, fields):
    change_config(write_random_checkpoint(tmp_path), **fields)

    with pytest.raises(CheckpointError, match=r"\A.* is not supported: Relay runs Llama, Mistral, .*\Z"):
        open_checkpoint(tmp_path)


@pytest.mark.parametrize("contents", [b"", b"PK\x03\x04", b"GGUF", b"GGUF\x03\0\0\0" + b"\x01" * 30])
def test_a_broken_file_gets_a_message(tmp_path, contents):
    (tmp_path / "model.gguf").write_bytes(contents)

    with pytest.raises(CheckpointError, match=r"model\.gguf"):
        open_checkpoint(tmp_path / "model.gguf")


def test_a_folder_that_lacks_a_layer_is_refused_at_once(tmp_path):
    change_config(write_random_checkpoint(tmp_path, layers=2), num_hidden_layers=3)

    with pytest.raises(CheckpointError, match=r"lacks the tensor model\.layers\.2"):
        open_checkpoint(tmp_path)


@pytest.mark.parametrize("name", ["model.gguf", "folder"])
def test_a_range_reads_only_its_own_layers(tmp_path, name):
    original, copy = tmp_path / "original", tmp_path / "copy"
    write_random_checkpoint(original / "folder", layers=3)
    write_gguf(original / "model.gguf", random_model("llama3", num_hidden_layers=3))
    whole = open_checkpoint(original / name)
    (copy / "folder").mkdir(parents=True)
    for file, start, stop in (*whole.header_extents, *whole.extents(range(2))):
        (target := copy / file.relative_to(original)).touch()
        os.truncate(target, file.stat().st_size)
        with target.open("r+b") as stream:
            stream.seek(start)
            stream.write(file.read_bytes()[start:stop])

    with_holes = open_checkpoint(copy / name, whole.digests())

    assert fingerprint(with_holes) == fingerprint(whole) and time_one_layer(with_holes).step_s > 0
    assert same_bits(*(alone(LayerRange(each, range(2), 16), [1, 2, 3]) for each in (whole, with_holes)))
    with pytest.raises(CheckpointError, match=r"blk\.2\..* is damaged"):
        LayerRange(with_holes, range(2, 3), 16)


def test_the_fingerprint_tells_weights_and_shapes_apart(tmp_path):
    seeds = {"one": 1, "copy": 1, "other": 2, "reshaped": 1}
    folders = [write_random_checkpoint(tmp_path / name, seed) for name, seed in seeds.items()]
    change_config(tmp_path / "reshaped", rope_theta=500)

    one, copy, other, reshaped = (fingerprint(open_checkpoint(folder)) for folder in folders)

    assert one == copy and len({one, other, reshaped}) == 3


def test_a_gateway_can_open_a_checkpoint_without_numba():
    script = (
        "import sys, relay.backend.footprint, relay.model.checkpoint as c;"
        "c.open_checkpoint(); sys.exit('numba' in sys.modules)"
    )

    subprocess.run([sys.executable, "-c", script], cwd=Path(relay.__file__).parents[1], check=True)


@pytest.mark.parametrize("architecture", ARCHITECTURES, ids=lambda each: each.gguf_name)
def test_each_architecture_is_tested_here_and_named_in_refusals(architecture):
    assert set(architecture.model_types) & {model_type for model_type, _ in CONFIGS.values()}
    assert architecture.gguf_name.replace("deepseek2", "deepseekv3") in SUPPORTED.lower().replace(
        " ", ""
    ).replace(".", "")
