"""Kimi K2.5's folders: a text model inside another, with experts in four bits."""

import json
import shutil

import numpy as np
import pytest
import torch
import transformers
from safetensors.torch import load_file, save_file

from relay.backend.footprint import packed_bytes
from relay.backend.tensors import read_floats
from relay.model.checkpoint import TOY, CheckpointError, open_checkpoint
from tests.model.checkpoints import change_config, logits_of_both, random_model, worst_error
from tests.model.folders import save_in_int4
from tests.model.steps import some_tokens

SIZES = {"hidden_size": 128, "intermediate_size": 64, "moe_intermediate_size": 64, "q_lora_rank": 64}
EVERY_EXPERT = {"n_routed_experts": 4, "num_experts_per_tok": 4, "n_group": 1, "topk_group": 1}
EXPERTS = "blk.1.ffn_up_exps.weight"


def in_int4(folder, **how):
    oracle = random_model("deepseek_v3", 0.02, **SIZES, **EVERY_EXPERT)
    save_in_int4(oracle, folder, **how)
    return oracle


def wrap_as_published(folder):
    text = json.loads((folder / "config.json").read_text()) | {"model_type": "kimi_k2"}
    outer = {"model_type": "kimi_k25", "ignore_index": -100, "use_unified_vision_chunk": True}
    (folder / "config.json").write_text(json.dumps(outer | {"text_config": text}))
    tensors = {f"language_model.{name}": x for name, x in load_file(folder / "model.safetensors").items()}
    eyes = {name: torch.ones(2) for name in ("vision_tower.patch_embed.bias", "mm_projector.proj.0.bias")}
    save_file(tensors | eyes, folder / "model.safetensors")


def test_kimi_k2_5_as_transformers_saves_it_gives_its_logits(tmp_path):
    text = random_model("deepseek_v3")
    eyes = {"hidden_size": 16, "intermediate_size": 16, "num_hidden_layers": 1, "num_attention_heads": 1}
    config = transformers.Kimi_K25Config(
        text_config=text.config, vision_config=eyes, projection_hidden_size=16, tie_word_embeddings=False
    )
    both = transformers.Kimi_K25ForConditionalGeneration(config).eval()
    both.model.language_model.load_state_dict(text.model.state_dict())
    both.lm_head.load_state_dict(text.lm_head.state_dict())
    both.save_pretrained(tmp_path)
    shutil.copy(TOY / "tokenizer.json", tmp_path)

    assert worst_error(tmp_path, both, some_tokens(200, vocabulary=101)) < 1e-3


@pytest.mark.parametrize(("packed", "group"), [(".experts.", 32), (".experts.", 64), ("_proj", 32)])
def test_a_folder_in_int4_keeps_every_weight_in_four_and_a_half_bits(packed, group, tmp_path):
    oracle = in_int4(tmp_path, packed=packed, group=group)
    wrap_as_published(tmp_path)
    checkpoint, ups = open_checkpoint(tmp_path), oracle.model.layers[1].mlp.experts.gate_up_proj[:, 64:]

    ours, theirs = logits_of_both(tmp_path, oracle, some_tokens(100, vocabulary=101))

    assert np.array_equal(read_floats(checkpoint, EXPERTS), ups.detach().numpy())
    assert packed_bytes(checkpoint, EXPERTS) == ups.numel() * 4.5 / 8
    assert (np.linalg.norm(ours - theirs, axis=1) / np.linalg.norm(theirs, axis=1)).max() < 0.03


@pytest.mark.parametrize(
    "change",
    [{"num_bits": 8}, {"symmetric": False}, {"type": "float"}, {"actorder": "group"}, {"group_size": 16}],
    ids=str,
)
def test_another_packing_is_refused_by_its_field(change, tmp_path):
    in_int4(tmp_path)
    how = json.loads((tmp_path / "config.json").read_text())["quantization_config"]
    how["config_groups"]["group_0"]["weights"] |= change
    change_config(tmp_path, quantization_config=how)

    with pytest.raises(CheckpointError, match=f"whose {min(change)} is .* is not supported"):
        open_checkpoint(tmp_path)


@pytest.mark.parametrize(
    ("suffix", "tensor"),
    [
        ("zero_point", torch.zeros(8, 4, dtype=torch.int32)),
        ("g_idx", torch.zeros(128, dtype=torch.int32)),
        ("scale", torch.ones(64, 8)),
        ("scale", torch.ones(64, 0)),
        ("scale", torch.ones(32, 4)),
        ("packed", torch.ones(64, 16)),
    ],
)
def test_a_tensor_that_belies_the_config_is_refused_by_name(suffix, tensor, tmp_path):
    in_int4(tmp_path)
    name, file = "model.layers.1.mlp.experts.2.up_proj.weight", tmp_path / "model.safetensors"
    save_file(load_file(file) | {f"{name}_{suffix}": tensor}, file)

    with pytest.raises(CheckpointError, match=name):
        open_checkpoint(tmp_path)
