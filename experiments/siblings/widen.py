"""Pads SmolLM2-360M with zeros until a row costs what the 1.7B's does, for machines that lack the 1.7B.

    python -m experiments.siblings.widen FOLDER_OF_THE_360M NEW_FOLDER

Its 32 layers then have as many weights, and as much KV cache, as the 1.7B's 24.
It still says what the 360M says, up to rounding.
"""

import json
import shutil
import sys
from pathlib import Path

import numpy as np
from safetensors import deserialize

WIDTH, HEADS, HEAD_WIDTH, INNER_WIDTH = 2048, 24, 64, 6144
SHAPES = {
    "embed_tokens": (49152, WIDTH),
    **dict.fromkeys(("q_proj", "k_proj", "v_proj"), (HEADS * HEAD_WIDTH, WIDTH)),
    "o_proj": (WIDTH, HEADS * HEAD_WIDTH),
    **dict.fromkeys(("gate_proj", "up_proj"), (INNER_WIDTH, WIDTH)),
    "down_proj": (WIDTH, INNER_WIDTH),
}


def widened(kind: str, bits: np.ndarray, config: dict) -> np.ndarray:
    """From and to the bits of bfloat16."""
    if kind in ("k_proj", "v_proj"):
        sharers = config["num_attention_heads"] // config["num_key_value_heads"]
        bits = bits.reshape(-1, HEAD_WIDTH, bits.shape[1]).repeat(sharers, axis=0).reshape(-1, bits.shape[1])
    if kind not in SHAPES:  # A norm, whose mean now counts the zeros.
        values = (bits.astype(np.uint32) << 16).view(np.float32) * np.float32((len(bits) / WIDTH) ** 0.5)
        bits = ((values.view(np.uint32) + 2**15) >> 16).astype(np.uint16)
    shape = SHAPES.get(kind, (WIDTH,))
    return np.pad(bits, [(0, new - old) for new, old in zip(shape, bits.shape, strict=True)])


def main(source: Path, target: Path) -> None:
    shutil.copytree(source, target, ignore=shutil.ignore_patterns("*.safetensors"))
    config = json.loads((source / "config.json").read_text())
    header, tensors, end = {}, [], 0
    for name, stored in sorted(deserialize((source / "model.safetensors").read_bytes())):
        bits = np.frombuffer(stored["data"], np.uint16).reshape(stored["shape"])
        tensors.append(tensor := widened(name.split(".")[-2], bits, config))
        offsets = [end, end := end + tensor.nbytes]
        header[name] = {"dtype": "BF16", "shape": tensor.shape, "data_offsets": offsets}
    text = json.dumps(header).encode()
    text += b" " * (-len(text) % 8)
    with (target / "model.safetensors").open("wb") as file:
        file.writelines([len(text).to_bytes(8, "little"), text, *(tensor.data for tensor in tensors)])
    config["rms_norm_eps"] *= config["hidden_size"] / WIDTH
    config |= {"hidden_size": WIDTH, "intermediate_size": INNER_WIDTH, "head_dim": HEAD_WIDTH}
    config |= {"num_attention_heads": HEADS, "num_key_value_heads": HEADS}
    (target / "config.json").write_text(json.dumps(config))


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
