"""Saves a `transformers` model as quantized ones are published, and leaves it with the stored weights."""

import json
import shutil

import torch
from safetensors.torch import load_file, save_file
from transformers.integrations.mxfp4 import convert_moe_packed_tensors

from relay.model.checkpoint import TOY


def save_in_mxfp4(model, folder):
    """gpt-oss's experts are drawn anew, and `transformers` says what their bytes mean."""
    packed = {}
    for name, weights in model.named_parameters():
        if name.endswith(("experts.gate_up_proj", "experts.down_proj")):
            shape = len(weights), weights.shape[2], weights.shape[1] // 32
            packed[f"{name}_blocks"] = blocks = torch.randint(256, (*shape, 16), dtype=torch.uint8)
            packed[f"{name}_scales"] = scales = torch.randint(120, 123, shape, dtype=torch.uint8)
            weights.data = convert_moe_packed_tensors(blocks, scales, dtype=torch.float32)
    model.save_pretrained(folder)
    kept = {
        name: x
        for name, x in load_file(folder / "model.safetensors").items()
        if f"{name}_blocks" not in packed
    }
    _finish(folder, kept | packed, {"quant_method": "mxfp4"})


def save_in_fp8(model, folder, block):
    """With a scale for each block, as DeepSeek's have, or for each row, as GLM's."""
    model.save_pretrained(folder)
    tensors, exact = load_file(folder / "model.safetensors"), {}
    for name, weights in list(tensors.items()):
        if "proj" in name or ".experts." in name:
            grid = [-(-size // each) for size, each in zip(weights.shape, block, strict=True)]
            scales = 2 ** (4 * torch.rand(grid)) / 1000
            spread = scales.repeat_interleave(block[0], 0).repeat_interleave(block[1], 1)
            spread = spread[: weights.shape[0], : weights.shape[1]]
            tensors[name] = (weights / spread).to(torch.float8_e4m3fn)
            tensors[f"{name}_scale" if block[0] == 1 else f"{name}_scale_inv"] = scales
            weights = tensors[name].float() * spread
        exact[name] = weights
    save_file(exact, folder / "model.safetensors")
    model.load_state_dict(type(model).from_pretrained(folder).state_dict(), assign=True)
    _finish(folder, tensors, {"quant_method": "fp8"})


def _finish(folder, tensors, quantization):
    save_file(tensors, folder / "model.safetensors")
    config = json.loads((folder / "config.json").read_text()) | {"quantization_config": quantization}
    (folder / "config.json").write_text(json.dumps(config))
    shutil.copy(TOY / "tokenizer.json", folder)
