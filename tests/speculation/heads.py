"""Tiny random models with a trained drafter of each kind, in the layouts that they are published in."""

import json
from pathlib import Path

import numpy as np
from safetensors.numpy import load_file, save_file

from tools.random_model import write_random_checkpoint

CONVERTED = Path(__file__).parent / "converted"  # See `experiments.head_oracle`.
WIDTH, VOCABULARY, LISTED, LAYERS = 32, 64, 40, 6
OWN_HEADS = {"mtp": None, "glm_mtp": "corrected", "latent_mtp": "latent"}
KINDS = *OWN_HEADS, "eagle3", "speculators", "sibling"


def write_pair(kind: str, folder: Path) -> tuple[Path, Path]:
    """A model's folder, and its drafter's."""
    if kind == "mtp":  # llama.cpp's rotary sections need heads this wide.
        model, other = (
            write_random_checkpoint(folder / f"model{seed}", seed, kinds="hybrid", head_dim=32)
            for seed in range(2)
        )
        _add_mtp(model, load_file(other / "model.safetensors"))
        return model, model
    if kinds := OWN_HEADS.get(kind):
        model = _with_last_layer_as_head(write_random_checkpoint(folder / "model", layers=3, kinds=kinds))
        return model, model
    model = write_random_checkpoint(folder / "model", layers=LAYERS)
    draft = write_random_checkpoint(folder / "draft", seed=1, layers=3)
    return model, draft if kind == "sibling" else _write_eagle3(draft, kind == "speculators")


def _add_mtp(model: Path, other: dict[str, np.ndarray]) -> None:
    head = {name.replace("model.layers.3.", "mtp.layers.0."): x for name, x in other.items() if ".3." in name}
    for layer, norm in enumerate(("norm", "pre_fc_norm_embedding", "pre_fc_norm_hidden")):
        head[f"mtp.{norm}.weight"] = other[f"model.layers.{layer}.input_layernorm.weight"] - 1
    head["mtp.fc.weight"] = other["model.layers.0.mlp.down_proj.weight"]
    own = {
        name: x.reshape(-1, 1, 4) if "conv1d" in name else x
        for name, x in load_file(model / "model.safetensors").items()
    }
    unused = ("model.layers.3.linear_attn.in_proj_z.weight", "mtp.layers.0.linear_attn.in_proj_z.weight")
    save_file(
        {name: x for name, x in (own | head).items() if name not in unused}, model / "model.safetensors"
    )
    _edit_config(model, mtp_num_hidden_layers=1, partial_rotary_factor=0.25)


def _with_last_layer_as_head(model: Path) -> Path:
    """As GLM and DeepSeek publish theirs."""
    own = load_file(model / "model.safetensors")
    for layer, norm in enumerate(("enorm", "hnorm", "shared_head.norm")):
        own[f"model.layers.2.{norm}.weight"] = own[f"model.layers.{layer}.input_layernorm.weight"][
            ::-1
        ].copy()
    own["model.layers.2.eh_proj.weight"] = own["model.layers.0.mlp.down_proj.weight"][::-1].copy()
    save_file(own, model / "model.safetensors")
    _edit_config(
        model,
        num_hidden_layers=2,
        num_nextn_predict_layers=1,
        scoring_func="sigmoid",
        num_key_value_heads=2 if "model.layers.0.self_attn.kv_b_proj.weight" in own else 1,
    )
    return model


def _write_eagle3(folder: Path, is_speculators: bool) -> Path:
    """From a model of three layers. The second and third only lend their weights."""
    other = {name.removeprefix("model."): x for name, x in load_file(folder / "model.safetensors").items()}

    def joined(name: str, layers: int) -> np.ndarray:
        return np.hstack([other[f"layers.{layer}.{name}.weight"] for layer in range(layers)])

    layer = {name.removeprefix("layers.0."): x for name, x in other.items() if ".0." in name}
    layer |= {f"self_attn.{part}_proj.weight": joined(f"self_attn.{part}_proj", 2) / 2 for part in "qkv"}
    layer["hidden_norm.weight"] = other["layers.1.input_layernorm.weight"]
    ids = np.arange(LISTED) * VOCABULARY // LISTED
    head = {f"{'layers.0' if is_speculators else 'midlayer'}.{name}": x for name, x in layer.items()}
    head |= {"fc.weight": joined("self_attn.o_proj", 3) / 4, "norm.weight": other["norm.weight"]}
    head |= {"lm_head.weight": other["lm_head.weight"][ids], "d2t": ids - np.arange(LISTED)}
    head["t2d"] = np.isin(np.arange(VOCABULARY), ids)
    fields = _edit_config(folder, num_hidden_layers=1, draft_vocab_size=LISTED)
    if is_speculators:
        head |= {
            "embed_tokens.weight": other["embed_tokens.weight"],
            "input_norm.weight": joined("input_layernorm", 3),
        }
        options = {
            "norm_before_residual": True,
            "norm_before_fc": True,
            "eagle_aux_hidden_state_layer_ids": [1, 4, 5],
        }
        nested = {"transformer_layer_config": fields, "draft_vocab_size": LISTED, **options}
        (folder / "config.json").write_text(json.dumps(nested))
    save_file(head, folder / "model.safetensors")
    return folder


def _edit_config(folder: Path, **changes: object) -> dict[str, object]:
    fields = json.loads((folder / "config.json").read_text()) | changes
    (folder / "config.json").write_text(json.dumps(fields))
    return fields
