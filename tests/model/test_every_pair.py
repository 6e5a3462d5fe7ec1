"""Every architecture, with every option of positions and of types, matches `transformers` or is refused.

`relay reference` shares Relay's arithmetic, so only another program can show that a model is the wrong one.
"""

import json
import re
import shutil
from itertools import product
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import pytest
import torch
import transformers

from relay.backend.cache.key_balance import check_biases
from relay.backend.reference import whole_model
from relay.model.architectures import ARCHITECTURES, for_hugging_face
from relay.model.checkpoint import TOY, CheckpointError, open_checkpoint
from tests.model.checkpoints import CONFIGS, IN_GGUF, SHAPE, logits_of_both, random_model, worst_error
from tests.model.gguf_writer import copy_gguf, write_gguf
from tests.model.steps import alone, some_tokens

pytestmark = [pytest.mark.long, pytest.mark.untimed]

Fields = dict[str, Any]

TOKENS = some_tokens(80, vocabulary=SHAPE["vocab_size"])
MODELS = [
    "llama",
    "mistral",
    "smollm3",
    "qwen2",
    "qwen3",
    "qwen3_moe",
    "qwen3_5",
    "qwen3_5_moe",
    "qwen3_next",
]
MODELS += ["gemma3", "gpt_oss", "glm4_air", "glm4_moe", "glm4_flash", "minimax_m2", "deepseek_v3"]
LAYERS = 4
NEVER = "(?!)"  # A pattern that matches nothing.
# Relay knows no default for these.
REQUIRED = "n_group", "topk_group", "n_shared_experts", "norm_topk_prob", "linear_conv_kernel_dim"
THETA = {"rope_theta": 5000.0}
YARN = {"rope_type": "yarn", "factor": 8.0, "original_max_position_embeddings": 32}
LLAMA3 = YARN | {"rope_type": "llama3", "low_freq_factor": 1.0, "high_freq_factor": 4.0}
LINEAR = {"rope_type": "linear", "factor": 4.0}
PLAIN = {"rope_type": "default"}
ALTERNATING = ["sliding_attention", "full_attention"] * (LAYERS // 2)


class Option(NamedTuple):
    fields: Fields
    named: str  # A pattern that its refusal must hold.


SCALINGS = {
    "plain": Option(PLAIN, NEVER),
    "linear": Option(LINEAR, NEVER),
    "llama3": Option(LLAMA3, NEVER),
    "yarn": Option(YARN, "YaRN"),
    "yarn for whole scores": Option(YARN | {"mscale": 0.7, "mscale_all_dim": 0.7}, "YaRN"),
}
RARER_SCALINGS = {
    "dynamic": Option({"rope_type": "dynamic", "factor": 4.0}, "dynamic"),
    "longrope": Option(YARN | {"rope_type": "longrope"}, "longrope"),
    "proportional": Option({"rope_type": "proportional"}, "proportional"),
    "linear by its old name": Option({"type": "linear", "factor": 4.0}, "call it rope_type"),
    "linear with mscale_all_dim": Option(LINEAR | {"mscale_all_dim": 1.0}, "mscale_all_dim"),
    "yarn with betas": Option(YARN | {"beta_fast": 2.0, "beta_slow": 0.25}, "YaRN"),
    "yarn untruncated": Option(YARN | {"truncate": False}, "YaRN"),
    "yarn with a null truncate": Option(YARN | {"truncate": None}, "YaRN|truncate"),
    "yarn with its own gain": Option(YARN | {"attention_factor": 1.5}, "YaRN"),
    "yarn with mscale": Option(YARN | {"mscale": 0.7}, "YaRN"),
    "yarn with mscale_all_dim": Option(YARN | {"mscale_all_dim": 0.7}, "YaRN"),
    "yarn with unequal scales": Option(YARN | {"mscale": 1.0, "mscale_all_dim": 0.5}, "YaRN"),
    "yarn that shortens": Option(YARN | {"factor": 0.5}, "YaRN"),
    "yarn with no original context": Option({"rope_type": "yarn", "factor": 8.0}, "YaRN"),
    "yarn with no factor": Option(YARN | {"factor": None}, "YaRN|factor"),
}
# Each of these is crossed with each of `SCALINGS`.
LAYOUTS = {
    "half rotated": Option({"partial_rotary_factor": 0.5}, "partial_rotary_factor"),
    "all rotated": Option({"partial_rotary_factor": 1.0}, "partial_rotary_factor"),
    "a null share rotated": Option({"partial_rotary_factor": None}, "partial_rotary_factor"),
    "rotary_dim": Option({"rotary_dim": 4}, "rotary_dim"),
    "halves paired": Option({"rope_interleave": False}, "rope_interleave"),
    "an original context": Option({"original_max_position_embeddings": 16}, "original_max_position"),
    "a window": Option({"sliding_window": 11}, "sliding_window"),
    "a null window": Option({"sliding_window": None}, "sliding_window|window"),
    "a window in use": Option(
        {"sliding_window": 11, "use_sliding_window": True, "max_window_layers": 1}, "_window"
    ),
    "a window in some layers": Option({"sliding_window": 11, "layer_types": ALTERNATING}, "layer_types"),
    "a window in no layer": Option(
        {"sliding_window": 11, "layer_types": ["full_attention"] * LAYERS}, "window|self_attn"
    ),
    "a pattern of windows": Option({"sliding_window": 11, "sliding_window_pattern": 3}, "sliding_window"),
    "a theta for windows": Option({"rope_local_base_freq": 5000.0}, "rope_local_base_freq"),
    "some layers unrotated": Option({"no_rope_layers": [0, 1, 0, 1]}, "no_rope_layers"),
    "every layer rotated": Option({"no_rope_layers": [1] * LAYERS}, "no_rope_layers"),
    "every second unrotated": Option({"no_rope_layer_interval": 2}, "no_rope_layer_interval"),
    "every second recurrent": Option({"full_attention_interval": 2}, "tensor"),
}


def _options() -> dict[str, Option]:
    options = {"no fields": Option({}, NEVER), "a theta": Option(THETA, NEVER)}
    for name, (scaling, named) in (SCALINGS | RARER_SCALINGS).items():
        options[f"{name} in rope_scaling"] = Option(THETA | {"rope_scaling": scaling}, named)
        options[f"{name} in rope_parameters"] = Option(
            {"rope_parameters": scaling | THETA}, f"{named}|must be under"
        )
    for name, (scaling, named) in SCALINGS.items():
        options[f"{name} with no theta"] = Option({"rope_scaling": scaling}, named)
        inside = scaling | THETA | {"partial_rotary_factor": 0.5}
        options[f"{name} with its own share"] = Option(
            {"rope_parameters": inside}, f"{named}|must be under|partial_rotary_factor"
        )
        for layout, (fields, also) in LAYOUTS.items():
            options[f"{name}, {layout}"] = Option(
                THETA | {"rope_scaling": scaling} | fields, f"{named}|{also}"
            )
        for other, (windows, _) in {"unsaid": Option({}, ""), **SCALINGS}.items():
            kinds = {"full_attention": scaling | THETA} | (
                {"sliding_attention": windows | THETA} if windows else {}
            )
            options[f"{name}, and {other} in windows"] = Option(
                {"rope_parameters": kinds}, "(?i)yarn|_attention"
            )
    return options


OPTIONS = _options()


def published_fields(name: str) -> Fields:
    """As a maker writes them, before `transformers` has filled in its defaults. They say nothing of RoPE."""
    model_type, own = CONFIGS[name]
    fields = SHAPE | {
        field: value for field, value in own.items() if not field.startswith(("rope_", "rotary_"))
    }
    fields |= {"num_hidden_layers": LAYERS} | ({"sliding_window_pattern": 2} if name == "gemma3" else {})
    fields |= {"head_dim": 8} if name == "mistral" else {}  # With layer_types, `transformers` needs it.
    filled = transformers.AutoConfig.for_model(model_type, **fields).to_dict()
    return (
        {field: filled[field] for field in REQUIRED if field in filled} | fields | {"model_type": model_type}
    )


def save(model: transformers.PreTrainedModel, folder: Path) -> Path:
    model.save_pretrained(folder)
    shutil.copy(TOY / "tokenizer.json", folder)
    return folder


def verdict(path: Path, folder: Path, named: str) -> str:
    """Relay opens `path`, and `transformers` the folder."""
    try:
        open_checkpoint(path)
    except CheckpointError as error:
        return "refused" if re.search(named, str(error)) else str(error)
    error = worst_error(path, transformers.AutoModelForCausalLM.from_pretrained(folder), TOKENS)
    return "matches" if error < 1e-3 else f"a logit is off by {error:.3f}"


def faults_among(verdicts: dict[str, str]) -> dict[str, str]:
    return {title: each for title, each in verdicts.items() if each not in ("matches", "refused")}


def test_no_architecture_is_left_out() -> None:
    tested = {CONFIGS[name][0] for name in MODELS}

    assert [each.gguf_name for each in ARCHITECTURES if tested.isdisjoint(each.model_types)] == []


@pytest.mark.parametrize("name", MODELS)
def test_each_option_of_positions_matches_or_is_refused_by_name(name: str, tmp_path: Path) -> None:
    folder, usual = save(random_model(name, num_hidden_layers=LAYERS), tmp_path), published_fields(name)
    verdicts = {}

    for title, (fields, named) in OPTIONS.items():
        (folder / "config.json").write_text(json.dumps(usual | fields))
        verdicts[title] = verdict(folder, folder, named)

    assert faults_among(verdicts) == {}
    yarn = "yarn for whole scores" if "kv_lora_rank" in usual else "yarn"
    assert verdicts[f"{yarn} in rope_scaling"] == ("refused" if name == "gemma3" else "matches")


@pytest.mark.parametrize("scaling", [LINEAR, YARN], ids=["linear", "yarn"])
@pytest.mark.parametrize("name", [name for name in MODELS if name in IN_GGUF])
def test_so_does_each_scaling_of_a_gguf_file(name: str, scaling: Fields, tmp_path: Path) -> None:
    """Gemma's two kinds of layer get the same theta, so that only the scaling tells them apart."""
    plain = PLAIN | {"rope_theta": 1e4}
    ropes = [plain, plain | scaling]
    if name == "gemma3":
        ropes = [{"full_attention": each, "sliding_attention": plain} for each in (plain | LINEAR, ropes[1])]
    unscaled, oracle = (random_model(name, rope_parameters=each) for each in ropes)
    write_gguf(tmp_path / "unscaled.gguf", unscaled)
    names = {"rope_type": "type", "original_max_position_embeddings": "original_context_length"}
    prefix = f"{for_hugging_face(CONFIGS[name][0]).gguf_name}.rope.scaling."
    fields = {prefix + names.get(field, field): value for field, value in scaling.items()}
    path = copy_gguf(tmp_path / "unscaled.gguf", tmp_path / "scaled.gguf", fields)

    found = verdict(path, save(oracle, tmp_path / "folder"), "YaRN")

    assert found == ("refused" if (name, scaling) == ("gemma3", YARN) else "matches")


# The most that each rounding may add to the logits' error, as a share of their length.
WEIGHTS_ERRORS = {None: 0.005, "q8_0": 0.03, "int8": 0.04}
CACHE_ERRORS = {"auto": 0.0, "int8": 0.02}
# These norm what each mixer puts out, which magnifies every rounding, even that of 16 bits.
SENSITIVITY = dict.fromkeys(("gemma3", "qwen3_5", "qwen3_5_moe", "qwen3_next"), 3)


def wide_model(name: str) -> transformers.PreTrainedModel:
    """Only a wide model's rows are rounded. It uses every expert, since rounding may swap two close ones."""
    own = CONFIGS[name][1]
    experts = own.get("num_experts") or own.get("num_local_experts") or own.get("n_routed_experts")
    sizes = {"hidden_size": 192, "intermediate_size": 64, "num_hidden_layers": LAYERS}
    sizes |= {"num_experts_per_tok": experts} if experts else {}
    sizes |= (
        {"qk_rope_head_dim": 16, "n_group": 1, "topk_group": 1} if "kv_lora_rank" in own else {"head_dim": 64}
    )
    yarn = THETA | YARN | ({"mscale": 1.0, "mscale_all_dim": 1.0} if "kv_lora_rank" in own else {})
    sizes |= {"sliding_window_pattern": 2} if name == "gemma3" else {"rope_parameters": yarn}
    return random_model(name, 0.02, **sizes)


@pytest.mark.parametrize("stored", ["float32", "float16", "bfloat16"])
@pytest.mark.parametrize("name", MODELS)
def test_each_type_of_weights_and_of_cache_is_near_transformers(
    name: str, stored: str, tmp_path: Path
) -> None:
    folder = save(wide_model(name).to(getattr(torch, stored)), tmp_path)
    oracle = transformers.AutoModelForCausalLM.from_pretrained(folder, dtype=torch.float32)
    theirs = logits_of_both(folder, oracle, TOKENS)[1]

    for weights, cache in product(WEIGHTS_ERRORS, CACHE_ERRORS):
        check_biases(checkpoint := open_checkpoint(folder).quantized(weights, cache))
        model = whole_model(checkpoint)
        error = np.linalg.norm(model.sampler.logits(alone(model, TOKENS)) - theirs) / np.linalg.norm(theirs)

        assert error < (WEIGHTS_ERRORS[weights] + CACHE_ERRORS[cache]) * SENSITIVITY.get(name, 1), (
            weights,
            cache,
        )
