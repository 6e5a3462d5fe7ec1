"""Mixtral, Devstral 2 and Gemma 4 are read in the forms in which they were published."""

import json
import shutil

import gguf
import numpy as np
import pytest
import torch
import transformers
from safetensors.torch import save_file

from relay.backend.interface import Draw, NonFiniteError, Sampling
from relay.backend.reference import whole_model
from relay.backend.tensors import read_floats
from relay.model.checkpoint import TOY, CheckpointError, open_checkpoint
from relay.model.gguf.tokenizer import build_tokenizer
from relay.model.gguf.vocabulary import vocabulary_in
from relay.model.hugging_face import read_config
from tests.model.checkpoints import CONFIGS, CONVERTED, SHAPE, logits_of_both, random_model, worst_error
from tests.model.gguf_writer import copy_gguf, finish
from tests.model.steps import alone, some_tokens

TOKENS = some_tokens(100, vocabulary=101)


def save(folder, tensors, fields):
    save_file(tensors, folder / "model.safetensors")
    (folder / "config.json").write_text(json.dumps(fields))
    shutil.copy(TOY / "tokenizer.json", folder)


def fields_of(name):
    """As their makers write them, before `transformers` has listed each layer."""
    return {"model_type": CONFIGS[name][0], **SHAPE, **CONFIGS[name][1]}


def test_devstral_is_read_in_fp8_with_one_scale_for_a_matrix_beside_its_vision_tower(tmp_path):
    oracle = random_model("devstral", 0.02, hidden_size=96, intermediate_size=96)
    tensors = {f"language_model.{name}": x for name, x in oracle.state_dict().items()}
    for name, weights in [(name, x) for name, x in tensors.items() if "proj" in name]:
        scale = (weights.abs().max() / 448).bfloat16()
        tensors[name] = (weights / scale).to(torch.float8_e4m3fn)
        tensors |= {f"{name}_scale_inv": scale, name.replace("weight", "activation_scale"): scale * 3}
        weights.copy_(tensors[name].float() * scale)
    tensors |= {f"{part}.norm.weight": torch.ones(2) for part in ("vision_tower", "multi_modal_projector")}
    fields = transformers.Mistral3Config(
        text_config=oracle.config.to_dict(), tie_word_embeddings=False
    ).to_dict()
    rounding = {"quant_method": "fp8", "activation_scheme": "static", "weight_block_size": None}
    save(tmp_path, tensors, fields | {"quantization_config": rounding})

    ours, theirs = logits_of_both(tmp_path, oracle, TOKENS)

    assert np.linalg.norm(ours - theirs) < 0.02 * np.linalg.norm(theirs)


def test_mistral_small_3_is_the_plain_mistral_within_its_wrapper(tmp_path):
    oracle = random_model("mistral", sliding_window=None)
    tensors = {f"language_model.{name}": x for name, x in oracle.state_dict().items()}
    tensors["vision_tower.ln_pre.weight"] = torch.ones(2)
    save(tmp_path, tensors, transformers.Mistral3Config(text_config=oracle.config.to_dict()).to_dict())

    assert worst_error(tmp_path, oracle, TOKENS) < 1e-3


def test_a_multimodal_gemma_4_is_read_from_googles_own_fields(tmp_path):
    oracle = random_model("gemma4_moe")
    tensors = {f"model.language_model.{name}": x for name, x in oracle.model.state_dict().items()}
    tensors |= {f"model.{part}.norm.weight": torch.ones(2) for part in ("vision_tower", "embed_vision")}
    text = fields_of("gemma4_moe") | {"use_bidirectional_attention": "vision"}
    save(tmp_path, tensors, {"model_type": "gemma4", "text_config": text, "vision_soft_tokens_per_image": 9})

    assert worst_error(tmp_path, oracle, TOKENS) < 1e-3


@pytest.mark.parametrize(
    ("fields", "named"),
    [
        ({"hidden_size_per_layer_input": 16}, "an embedding for each layer, as E2B"),
        ({"num_kv_shared_layers": 1}, "share their keys and values"),
        ({"use_bidirectional_attention": "all"}, "use_bidirectional_attention"),
        ({"layer_types": ["full_attention", "sliding_attention", "sliding_attention"]}, "last layer"),
        ({"per_layer_config": {"1": {"head_dim": 32}}}, "heads of one shape"),
        ({"per_layer_config": {"2": {"sliding_window": 5}}}, "sliding_window"),
        ({"rope_parameters": {"full_attention": {"rope_type": "yarn"}}}, "yarn"),
    ],
    ids=str,
)
def test_a_gemma_4_with_parts_that_relay_lacks_is_refused_by_name(fields, named):
    with pytest.raises(CheckpointError, match=named):
        read_config(fields_of("gemma4") | fields, ())


def test_so_is_a_gguf_file_of_a_small_gemma_4(tmp_path):
    fields = {"gemma4.embedding_length_per_layer_input": 16, "gemma4.feed_forward_length": [32, 32, 64]}

    with pytest.raises(CheckpointError, match="as E2B and E4B have"):
        open_checkpoint(copy_gguf(CONVERTED / "gemma4_moe.gguf", tmp_path / "m.gguf", fields))


@pytest.mark.long
@pytest.mark.untimed
@pytest.mark.parametrize(
    ("name", "sizes"),
    [
        ("mixtral", {"num_experts_per_tok": 5, "head_dim": 128}),
        ("devstral", {"head_dim": 128}),
        ("gemma4_moe", {"top_k_experts": 5, "head_dim": 256, "global_head_dim": 512}),
    ],
)
def test_with_heads_of_the_published_widths_each_rounding_is_near_transformers(tmp_path, name, sizes):
    """Every expert is used, since rounding may swap two whose scores are close."""
    oracle = random_model(name, 0.02, hidden_size=256, intermediate_size=256, **sizes)
    for own, gains in oracle.named_parameters():
        gains.data /= 16 if "k_norm" in own else 1  # Gemma 4 has no other divisor of its scores.
    oracle.save_pretrained(tmp_path)
    shutil.copy(TOY / "tokenizer.json", tmp_path)
    theirs = logits_of_both(tmp_path, oracle, TOKENS)[1]

    for rounding, limit in ((None, "auto"), 0.01), ((None, "int8"), 0.03), (("int8", "int8"), 0.06):
        model = whole_model(open_checkpoint(tmp_path).quantized(*rounding))
        error = np.linalg.norm(model.sampler.logits(alone(model, TOKENS)) - theirs) / np.linalg.norm(theirs)
        assert error < limit, rounding


def test_a_cap_does_not_hide_an_infinite_logit():
    sampler = whole_model(open_checkpoint(CONVERTED / "gemma4_moe.gguf")).sampler
    sampler.gains[0] = np.inf

    with pytest.raises(NonFiniteError):
        sampler.sample(np.ones((1, 32), np.float32), [Draw(Sampling(seed=0), 0)])


def test_one_of_mixtrals_first_gguf_files_with_a_tensor_for_each_expert_is_read(tmp_path):
    reader, writer = (
        gguf.GGUFReader(CONVERTED / "mixtral.gguf"),
        gguf.GGUFWriter(tmp_path / "m.gguf", "llama"),
    )
    for name, field in reader.fields.items():
        if name.startswith(("llama.", "tokenizer.")):
            writer.add_key_value(name, field.contents(), *field.types)
    for tensor in reader.tensors:
        for at, part in enumerate(tensor.data if "_exps" in tensor.name else [tensor.data]):
            writer.add_tensor(tensor.name.replace("_exps", f".{at}"), part)
    finish(writer)

    first, later = open_checkpoint(tmp_path / "m.gguf"), open_checkpoint(CONVERTED / "mixtral.gguf")

    assert first.config == later.config
    assert all(np.array_equal(read_floats(first, name), read_floats(later, name)) for name in later.tensors)


def early_gemma_tokenizer():
    """As llama.cpp's converter wrote it: the marks of calls are not special, and no first token is added."""
    fields = {"model": "gemma4", "tokens": ["<bos>", '<|"|>', *'<|">a'], "token_type": [3, 4, *[1] * 5]}
    fields |= {"merges": [], "bos_token_id": 0, "add_bos_token": False}
    return build_tokenizer(vocabulary_in({f"tokenizer.ggml.{name}": x for name, x in fields.items()}))


def test_gemma_4_gets_its_first_token_though_an_early_file_denies_it():
    assert early_gemma_tokenizer().encode("a").tokens == ["<bos>", "a"]
