"""Every field and tensor of a model is used, or known to change nothing. Otherwise the model is refused."""

import json
import math
import shutil
from pathlib import Path

import pytest
import torch
import transformers
from msgspec.structs import replace
from safetensors.torch import load_file, save_file

from relay.model.checkpoint import TOY, CheckpointError, open_checkpoint
from relay.model.gguf.header import read_header
from relay.model.hugging_face import read_config
from tests.model.checkpoints import (
    CONFIGS,
    CONVERTED,
    CONVERTED_MODELS,
    SHAPE,
    YARN,
    change_config,
    random_model,
    worst_error,
)
from tests.model.gguf_writer import copy_gguf, write_gguf
from tests.model.steps import some_tokens

PUBLISHED = json.loads((Path(__file__).parent / "published_configs.json").read_text())
USUAL_GAIN = 1 + 0.1 * math.log(YARN["factor"])
TOKENS = some_tokens(100, vocabulary=101)


def saved(name, folder, **fields):
    random_model(name).save_pretrained(folder)
    shutil.copy(TOY / "tokenizer.json", folder)
    change_config(folder, **fields)
    return folder


def change_tensors(folder, changed):
    save_file(
        load_file(folder / "model.safetensors") | changed, folder / "model.safetensors", {"format": "pt"}
    )


def fields_of(name):
    model_type, fields = CONFIGS[name]
    return json.loads(transformers.AutoConfig.for_model(model_type, **SHAPE | fields).to_json_string())


def as_transformers_has_it(fields):
    return json.loads(transformers.AutoConfig.for_model(**json.loads(json.dumps(fields))).to_json_string())


@pytest.mark.parametrize("name", PUBLISHED)
def test_a_published_config_is_read_as_transformers_reads_it(name):
    fields = PUBLISHED[name]
    theirs = as_transformers_has_it(
        fields | {"model_type": fields["model_type"].replace("kimi_k2", "deepseek_v3")}
    )

    assert read_config(fields, ()) == read_config(theirs, ())


@pytest.mark.parametrize("name", CONFIGS)
@pytest.mark.parametrize("within", [None, "rope_parameters"])
def test_a_field_that_nobody_knows_is_refused_by_name(name, within):
    fields = fields_of(name)
    (fields[within] if within else fields)["logit_scale"] = 0.5

    with pytest.raises(
        CheckpointError, match=r"\Athe field '.*logit_scale', set to 0.5, is not supported.*\Z"
    ):
        read_config(fields, ())


@pytest.mark.parametrize("name", CONFIGS)
@pytest.mark.parametrize("absent", ["rms_norm_eps", "rope_parameters", "layer_types", "norm_topk_prob"])
def test_a_field_that_is_left_out_has_the_default_of_transformers(name, absent):
    fields = {field: value for field, value in fields_of(name).items() if field != absent}

    try:
        ours = read_config(fields, ())
    except CheckpointError as error:
        assert "lacks the field" in str(error)
    else:
        assert ours == read_config(as_transformers_has_it(fields), ())


@pytest.mark.parametrize(
    ("name", "fields"),
    [
        ("qwen3", {"is_causal": False}),
        ("qwen3", {"auto_map": {"AutoModelForCausalLM": "mine.Model"}}),
        ("qwen3", {"layer_types": ["full_attention", "sliding_attention"]}),
        ("qwen3", {"quantization_config": {"quant_method": "fp8", "transform_config": {"R1": "hadamard"}}}),
        ("qwen3", {"quantization_config": {"quant_method": "fp8", "weight_block_size": [96, 96]}}),
        ("llama", {"final_logit_softcapping": 30.0}),
        ("llama", {"sliding_window": 23}),
        ("gemma3", {"hidden_activation": "silu"}),
        ("gpt_oss", {"layer_types": ["chunked_attention", "full_attention"]}),
        ("qwen3_5", {"output_gate_type": "sigmoid"}),
        ("qwen3_5", {"hidden_act": "gelu_pytorch_tanh"}),
        ("qwen3_5_moe", {"norm_topk_prob": False}),
        ("minimax_m2", {"attn_type_list": [1, 0]}),
        ("minimax_m2", {"rotary_dim": 4}),
        ("deepseek_v3", {"topk_method": "greedy"}),
        (
            "deepseek_v3",
            {"rope_parameters": YARN | {"mscale": 1, "mscale_all_dim": 1, "attention_factor": 2}},
        ),
    ],
    ids=str,
)
def test_an_option_that_relay_lacks_is_refused(name, fields):
    with pytest.raises(CheckpointError, match="is not supported"):
        read_config(fields_of(name) | fields, ())


@pytest.mark.parametrize(
    ("name", "fields"),
    [
        ("qwen3", {"tie_word_embeddings": True}),  # But it has its own head.
        ("mistral", {"layer_types": ["full_attention", "sliding_attention"]}),
        ("qwen3_moe", {"hidden_act": "gelu_pytorch_tanh"}),
        ("qwen3", {"hidden_act": "gelu_new"}),
        ("qwen3", {"hidden_act": "swish"}),
        ("qwen3_5", {"rope_parameters": YARN | {"partial_rotary_factor": 0.25}}),
        ("deepseek_v3", {"hidden_act": "gelu_pytorch_tanh"}),
    ],
    ids=str,
)
def test_an_option_that_relay_has_gives_the_logits_of_transformers(tmp_path, name, fields):
    oracle = transformers.AutoModelForCausalLM.from_pretrained(saved(name, tmp_path, **fields))

    assert worst_error(tmp_path, oracle, TOKENS) < 1e-3


def test_vllms_attn_factor_multiplies_yarns_gain(tmp_path):
    oracle = random_model("qwen3_yarn", rope_parameters=YARN | {"attention_factor": 0.7 * USUAL_GAIN})
    saved("qwen3_yarn", tmp_path, rope_parameters=YARN | {"attn_factor": 0.7})

    assert worst_error(tmp_path, oracle, TOKENS) < 1e-3


@pytest.mark.parametrize(
    "tensor",
    [
        "model.layers.1.self_attn.q_norm.weight",
        "model.layers.0.self_attn.o_proj.bias",
        "model.layers.0.mlp.up_proj.weight_scale",
        "model.layers.2.input_layernorm.weight",
        "lm_head.bias",
        "language_model.model.norm.weight",
    ],
)
def test_a_tensor_that_nothing_uses_is_refused_by_name(tmp_path, tensor):
    change_tensors(saved("llama", tmp_path), {tensor: torch.ones(48)})

    with pytest.raises(CheckpointError, match=tensor.removeprefix("language_model.")):
        open_checkpoint(tmp_path)


def test_tensors_that_change_nothing_are_left_aside(tmp_path):
    expected = open_checkpoint(saved("llama", tmp_path)).digest()
    names = ["model.layers.0.self_attn.rotary_emb.inv_freq", "model.layers.0.mlp.up_proj.input_scale"]
    names += ["model.visual.blocks.0.norm1.weight", "mtp.norm.weight", "model.layers.2.eh_proj.weight"]

    change_tensors(tmp_path, {name: torch.ones(4) for name in names})

    assert open_checkpoint(tmp_path).digest() == expected


def test_a_convolution_in_mlxs_layout_is_refused(tmp_path):
    tensors = load_file(saved("qwen3_5", tmp_path) / "model.safetensors")
    change_tensors(tmp_path, {name: x.mT.contiguous() for name, x in tensors.items() if "conv1d" in name})

    with pytest.raises(CheckpointError, match="conv1d"):
        open_checkpoint(tmp_path)


def test_a_whole_file_beside_an_index_of_other_shards_is_refused(tmp_path):
    random_model("llama").save_pretrained(tmp_path, max_shard_size="20KB")
    shutil.copytree(saved("llama", tmp_path / "newer"), tmp_path, dirs_exist_ok=True)

    with pytest.raises(CheckpointError, match="two models"):
        open_checkpoint(tmp_path)


@pytest.mark.parametrize("name", CONVERTED_MODELS)
@pytest.mark.parametrize(
    ("field", "value"),
    [
        ("prism.hadamard.version", 1),
        ("{}.attention.causal", False),
        ("{}.attention.scale", 0.5),
        ("{}.rope.scaling.yarn_ext_factor", 0.5),
        ("tokenizer.ggml.add_eos_token", True),
    ],
)
def test_a_gguf_field_that_nothing_uses_is_refused_by_name(tmp_path, name, field, value):
    source = CONVERTED / f"{name}.gguf"
    changed = {field.format(read_header(source).fields["general.architecture"]): value}

    with pytest.raises(CheckpointError, match=field.removeprefix("{}.")):
        open_checkpoint(copy_gguf(source, tmp_path / "m.gguf", changed))


def test_a_gguf_file_may_describe_images_and_list_several_ends_of_turns(tmp_path):
    """As those of Ollama's converter do."""
    fields = {"gemma3.mm.tokens_per_image": 256, "gemma3.vision.block_count": 27}
    fields |= {"tokenizer.ggml.eos_token_ids": [3, 5], "tokenizer.ggml.bos_token_ids": [2]}
    write_gguf(tmp_path / "plain.gguf", random_model("gemma3"))
    plain = open_checkpoint(tmp_path / "plain.gguf").config

    config = open_checkpoint(copy_gguf(tmp_path / "plain.gguf", tmp_path / "m.gguf", fields)).config

    assert config == replace(plain, end_of_text=tuple(sorted({*plain.end_of_text, 3, 5})))


def test_a_qwen_for_a_million_tokens_is_served_as_far_as_its_attention_is_plain():
    fields = PUBLISHED["like Qwen2.5-0.5B"]
    chunks = {"chunk_size": 262_144, "local_size": 8192, "original_max_position_embeddings": 262_144}

    config = read_config(
        fields | {"max_position_embeddings": 1_010_000, "dual_chunk_attention_config": chunks}, ()
    )

    assert config == replace(read_config(fields, ()), context=262_144)


@pytest.mark.parametrize(("written", "gain"), [(USUAL_GAIN, USUAL_GAIN), (1 / USUAL_GAIN, 1.0), (1.3, None)])
def test_a_gguf_files_yarn_attn_factor_is_heeded_or_else_refused(tmp_path, written, gain):
    oracle = random_model("qwen3_yarn", rope_parameters=YARN | {"attention_factor": gain or written})
    scaling = {"type": "yarn", "factor": 8.0, "original_context_length": 32, "yarn_attn_factor": written}
    scaling |= {"yarn_beta_fast": 2.0, "yarn_beta_slow": 0.25}
    write_gguf(
        tmp_path / "m.gguf", oracle, fields={f"qwen3.rope.scaling.{name}": x for name, x in scaling.items()}
    )

    if gain:
        assert worst_error(tmp_path / "m.gguf", oracle, TOKENS) < 1e-3
    else:
        with pytest.raises(CheckpointError, match=r"a yarn_attn_factor of 1\.3"):
            open_checkpoint(tmp_path / "m.gguf")
