"""Models' files as people publish and edit them are served, or refused in words that name the cause."""

import json
import shutil
from pathlib import Path

import gguf
import numpy as np
import pytest
import torch
from safetensors.torch import load_file, save_file

from relay.model.checkpoint import TOY, CheckpointError, open_checkpoint
from relay.model.gguf.header import read_header
from relay.model.gguf.tokenizer import GPT2_SPLITS, SPLITS, SYNONYMS, build_tokenizer
from relay.model.gguf.vocabulary import vocabulary_in
from relay.model.hugging_face import read_config
from tests.model.checkpoints import change_config, random_model
from tests.model.folders import save_in_fp8
from tests.model.gguf_writer import PLAIN_TOKENIZER, copy_gguf, finish, write_gguf

TOYS_FIELDS = json.loads((TOY / "config.json").read_text())
ADVISED = {"type": "yarn", "factor": 4.0, "original_max_position_embeddings": 512}
OLD_STYLE = {"rope_parameters": None, "rope_theta": 1e5, "max_position_embeddings": 640}


@pytest.fixture(scope="module")
def sound(tmp_path_factory) -> Path:
    path = tmp_path_factory.mktemp("gguf") / "m-F32.gguf"
    write_gguf(path, random_model("llama"), fields=PLAIN_TOKENIZER)
    return path


@pytest.mark.parametrize(
    ("yarn", "context"),
    [(ADVISED, 2048), ({"type": "yarn", "factor": 4}, 2560), (ADVISED | {"factor": 1.1}, 640)],
)
def test_yarn_stretches_the_context_and_never_shortens_it(yarn, context):
    config = read_config(TOYS_FIELDS | OLD_STYLE | {"rope_scaling": yarn}, ())

    assert (config.context, config.as_stated().context) == (context, 640)


def test_yarn_beside_other_rope_parameters_is_refused_with_where_to_put_it():
    with pytest.raises(CheckpointError, match="Move its fields into rope_parameters"):
        read_config(TOYS_FIELDS | {"rope_scaling": ADVISED}, ())


def write_importances(path: Path) -> None:
    writer = gguf.GGUFWriter(path, "llama")
    writer.add_type("imatrix")
    writer.add_tensor("blk.0.attn_q.weight.in_sum2", np.ones(8, np.float32))
    finish(writer)


@pytest.mark.parametrize("within", ["", "Q4_K_M"])
def test_a_folders_one_gguf_model_is_found_among_what_repositories_ship(sound, tmp_path, within):
    (tmp_path / within).mkdir(exist_ok=True)
    model = Path(shutil.copy(sound, tmp_path / within))
    shutil.copy(TOY / "config.json", tmp_path)
    shutil.copy(sound, model.with_name("mtp-m-F32.gguf"))
    model.with_name(f"._{model.name}").write_bytes(b"\0\5\26\7")
    write_importances(tmp_path / "m.gguf")

    assert open_checkpoint(tmp_path).path == model


def test_each_other_name_of_a_split_names_one_that_relay_has():
    assert set(SYNONYMS.values()) <= {*SPLITS, *GPT2_SPLITS}
    assert not SYNONYMS.keys() & {*SPLITS, *GPT2_SPLITS}


@pytest.mark.parametrize(
    "label",
    [
        {"quant_method": "fbgemm_fp8", "activation_scale_ub": 1200.0},
        {"quant_method": "modelopt", "quant_algo": "FP8", "producer": {"name": "modelopt"}},
        {"quant_method": "compressed-tensors", "format": "naive-quantized"},
        {"format": "float-quantized", "sparsity_config": {"format": "dense", "global_sparsity": 1.5}},
    ],
    ids=str,
)
def test_fp8_is_the_same_model_under_each_label(tmp_path, label):
    save_in_fp8(random_model("qwen3", hidden_size=64, intermediate_size=32), tmp_path, (32, 32))
    expected = open_checkpoint(tmp_path).digest()
    change_config(tmp_path, quantization_config=label)

    assert open_checkpoint(tmp_path).digest() == expected


def test_another_type_under_one_of_those_labels_is_refused_from_the_config():
    with pytest.raises(CheckpointError, match="NVFP4"):
        read_config(
            TOYS_FIELDS | {"quantization_config": {"quant_method": "modelopt", "quant_algo": "NVFP4"}}, ()
        )


@pytest.mark.parametrize(
    "fields",
    [
        {"tokenizer.ggml.padding_token_id": 101},
        {"tokenizer.ggml.unknown_token_id": -1},
        {"tokenizer.ggml.token_type": None},
        {"tokenizer.ggml.scores": None},
        {"tokenizer.ggml.token_type": [1] * 128},
        {"tokenizer.ggml.add_bos_token": 0},
        {"general.description": b"caf\xe9"},
        {"llama.attention.head_count_kv": "for each layer"},
    ],
    ids=lambda fields: str(fields)[:50],
)
def test_a_gguf_field_that_llama_cpp_does_without_changes_nothing(sound, tmp_path, fields):
    own = read_header(sound).fields
    lists = {name: [own[name]] * 2 for name, value in fields.items() if value == "for each layer"}
    odd, usual = (
        open_checkpoint(copy_gguf(sound, tmp_path / "m.gguf", fields | lists)),
        open_checkpoint(sound),
    )

    assert (odd.digest(), odd.tokenizer_json()) == (usual.digest(), usual.tokenizer_json())
    assert odd.special_tokens == usual.special_tokens


def test_empty_tokens_and_merges_of_pruned_ones_are_passed_over():
    fields = {"model": "gpt2", "pre": "gpt-2", "tokens": ["a", "", "b", "", "ab"], "merges": ["b c", "a b"]}
    tokenizer = build_tokenizer(vocabulary_in({f"tokenizer.ggml.{n}": value for n, value in fields.items()}))

    assert tokenizer.encode("abb").ids == [4, 2]


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("llama.block_count", None),
        ("llama.block_count", "two"),
        ("llama.attention.head_count", 0),
        ("tokenizer.ggml.tokens", None),
        ("tokenizer.ggml.model", None),
        ("tokenizer.ggml.token_type", [1]),
        ("tokenizer.ggml.eos_token_id", "</s>"),
        ("general.alignment", 0),
    ],
)
def test_a_gguf_field_that_cannot_be_used_is_named(sound, tmp_path, name, value):
    path = copy_gguf(sound, tmp_path / "m.gguf", {name: value})

    with pytest.raises(CheckpointError, match=name.removeprefix("llama.")):
        open_checkpoint(path).tokenizer()


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("hidden_size", None),
        ("num_attention_heads", 0),
        ("rms_norm_eps", "small"),
        ("rope_parameters", "yarn"),
    ],
)
def test_so_is_a_field_of_a_config(name, value):
    with pytest.raises(CheckpointError, match=name):
        read_config({field: x for field, x in (TOYS_FIELDS | {name: value}).items() if x is not None}, ())


def test_nvfp4_with_no_label_at_all_is_refused_by_its_tensors(tmp_path):
    save_in_fp8(random_model("qwen3", hidden_size=64, intermediate_size=32), tmp_path, (1, 16))
    change_config(tmp_path, quantization_config=None)
    tensors = load_file(file := tmp_path / "model.safetensors")
    for name in [name.removesuffix("_scale") for name in tensors if name.endswith("_scale")]:
        tensors[name] = tensors[name].view(torch.uint8)[:, ::2].contiguous()
    save_file(tensors, file)

    with pytest.raises(CheckpointError, match="of the type U8"):
        open_checkpoint(tmp_path)


@pytest.mark.parametrize(
    "name", ["gemma4", "deepseek_v32", "glm_moe_dsa", "mistral3", "ministral3", "mixtral", "kimi_k25"]
)
def test_an_architecture_that_relay_lacks_is_refused_by_name(name):
    with pytest.raises(CheckpointError, match=f"'{name}' is not supported"):
        read_config(TOYS_FIELDS | {"model_type": name}, ())
