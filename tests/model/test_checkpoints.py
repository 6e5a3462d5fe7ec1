"""Every architecture and format that Relay reads gives the logits that `transformers` does."""

import itertools
import json
import shutil
import subprocess
import sys
from pathlib import Path

import gguf
import numpy as np
import pytest
import torch
import transformers

import relay
from relay.backend.layers import LayerRange
from relay.backend.reference import whole_model
from relay.model.checkpoint import TOY, CheckpointError, open_checkpoint, write_random_checkpoint
from relay.model.gguf_tokenizer import build_tokenizer
from relay.speculation.heads import default_path, load_heads
from tests.model.steps import feed, some_tokens

TEXT = "def f(x):\n\n    return x*1234567 + 'café'  # It's ☃\r\n"
PRECISIONS = (torch.float32, torch.float16, torch.bfloat16)
SHAPE = {
    "vocab_size": 101,
    "hidden_size": 48,
    "intermediate_size": 80,
    "num_hidden_layers": 2,
    "num_attention_heads": 6,
    "num_key_value_heads": 2,
    "max_position_embeddings": 256,
}
LLAMA3_ROPE = {
    "rope_type": "llama3",
    "rope_theta": 5000.0,
    "factor": 8.0,
    "low_freq_factor": 1.0,
    "high_freq_factor": 4.0,
    "original_max_position_embeddings": 64,
}
CONFIGS = {
    "llama": transformers.LlamaConfig(**SHAPE, tie_word_embeddings=True),
    "llama3": transformers.LlamaConfig(**SHAPE, head_dim=80, rope_parameters=LLAMA3_ROPE),
    "qwen2": transformers.Qwen2Config(**SHAPE),
}


def random_model(name):
    torch.manual_seed(0)
    model = transformers.AutoModelForCausalLM.from_config(CONFIGS[name]).eval()
    for weights in model.parameters():
        weights.data += 0.15 * torch.randn_like(weights)
    return model


def worst_error(path, oracle, tokens):
    model = whole_model(open_checkpoint(path))
    logits = model.sampler.logits(feed(model, model.open(len(tokens), [])[0], 0, tokens))
    with torch.no_grad():
        return np.abs(logits - oracle(torch.tensor([tokens])).logits[0].numpy()).max()


def write_gguf(path, model):
    """As llama.cpp's converter does. The model is left with the weights that quantising made."""
    config = model.config
    writer = gguf.GGUFWriter(path, config.model_type)
    head_width = model.model.layers[0].self_attn.head_dim
    writer.add_block_count(config.num_hidden_layers)
    writer.add_context_length(config.max_position_embeddings)
    writer.add_embedding_length(config.hidden_size)
    writer.add_feed_forward_length(config.intermediate_size)
    writer.add_head_count(config.num_attention_heads)
    writer.add_head_count_kv(config.num_key_value_heads)
    writer.add_key_length(head_width)
    writer.add_layer_norm_rms_eps(config.rms_norm_eps)
    writer.add_rope_freq_base(config.rope_parameters["rope_theta"])
    writer.add_token_list([f"t{token}" for token in range(config.vocab_size)])
    writer.add_eos_token_id(2)
    writer.add_chat_template("{{ eos_token }}")
    if config.rope_parameters["rope_type"] == "llama3":
        plain = config.rope_parameters["rope_theta"] ** -(torch.arange(0, head_width, 2) / head_width)
        writer.add_tensor("rope_freqs.weight", (plain / model.model.rotary_emb.inv_freq).numpy())
    names = gguf.get_tensor_name_map(gguf.MODEL_ARCH.LLAMA, config.num_hidden_layers)
    for name, weights in model.named_parameters():
        values, kind = weights.detach().numpy(), gguf.GGMLQuantizationType.F32
        if config.model_type == "llama" and name.split(".")[-2] in ("q_proj", "k_proj"):
            values = (
                values.reshape(-1, 2, head_width // 2, values.shape[1]).swapaxes(1, 2).reshape(values.shape)
            )
        elif values.ndim == 2 and values.shape[1] % 32 == 0:
            kind = gguf.GGMLQuantizationType.Q4_1
            values = gguf.quantize(values, kind)
            weights.data = torch.from_numpy(gguf.dequantize(values, kind))
        writer.add_tensor(names.get_name(name, (".weight", ".bias")), values, raw_dtype=kind)
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()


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


@pytest.mark.parametrize("name", CONFIGS)
def test_a_gguf_file_gives_the_logits_of_transformers(name, tmp_path):
    oracle = random_model(name)
    write_gguf(tmp_path / "small.gguf", oracle)
    checkpoint = open_checkpoint(tmp_path / "small.gguf")

    assert worst_error(checkpoint.path, oracle, some_tokens(200, vocabulary=101)) < 1e-3
    assert (checkpoint.name, checkpoint.chat_template) == ("small", "{{ eos_token }}")
    assert (checkpoint.config.end_of_text, checkpoint.special_tokens) == ((2,), {"eos_token": "t2"})


def test_one_gguf_files_drafters_do_not_stop_its_neighbour_from_loading(toy, tmp_path):
    for name in ("llama", "qwen2"):
        write_gguf(tmp_path / f"{name}.gguf", random_model(name))
    llama, qwen2 = (open_checkpoint(tmp_path / f"{name}.gguf") for name in ("llama", "qwen2"))

    load_heads(toy).save(llama, default_path(llama))

    assert load_heads(llama) is not None and load_heads(qwen2) is None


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


def change_config(folder, **fields):
    file = folder / "config.json"
    file.write_text(json.dumps(json.loads(file.read_text()) | fields))


@pytest.mark.parametrize(
    "fields",
    [{"model_type": "gemma"}, {"rope_scaling": {"type": "yarn"}}, {"use_sliding_window": True}],
    ids=str,
)
def test_an_unsupported_model_gets_one_line_that_says_what_is_supported(tmp_path, fields):
    change_config(write_random_checkpoint(tmp_path), **fields)

    with pytest.raises(CheckpointError, match=r"\A.* is not supported: Relay runs Llama and Qwen2 .*\Z"):
        open_checkpoint(tmp_path)


@pytest.mark.parametrize("contents", [b"", b"PK\x03\x04", b"GGUF", b"GGUF\x03\0\0\0" + b"\x01" * 30])
def test_a_broken_file_gets_a_message(tmp_path, contents):
    (tmp_path / "model.gguf").write_bytes(contents)

    with pytest.raises(CheckpointError, match=r"model\.gguf"):
        open_checkpoint(tmp_path / "model.gguf")


def test_a_range_reads_only_its_own_layers(tmp_path):
    change_config(write_random_checkpoint(tmp_path, layers=2), num_hidden_layers=3)
    checkpoint = open_checkpoint(tmp_path)

    LayerRange(checkpoint, range(2), 16)
    with pytest.raises(CheckpointError, match=r"cannot read model\.layers\.2"):
        LayerRange(checkpoint, range(2, 3), 16)


def test_the_fingerprint_tells_weights_and_shapes_apart(tmp_path):
    seeds = {"one": 1, "copy": 1, "other": 2, "reshaped": 1}
    folders = [write_random_checkpoint(tmp_path / name, seed) for name, seed in seeds.items()]
    change_config(tmp_path / "reshaped", rope_theta=500)

    one, copy, other, reshaped = (open_checkpoint(folder).fingerprint() for folder in folders)

    assert one == copy and len({one, other, reshaped}) == 3


def test_a_gateway_can_open_a_checkpoint_without_numba():
    script = "import sys, relay.model.checkpoint as c; c.open_checkpoint(); sys.exit('numba' in sys.modules)"

    subprocess.run([sys.executable, "-c", script], cwd=Path(relay.__file__).parents[1], check=True)
