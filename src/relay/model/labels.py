"""What a `config.json` says of its weights' types.

Weights are read by their own types. So a label only lets a model be refused, or sized, before they are there.
"""

from typing import NamedTuple

from relay.model.architectures.architecture import Fields
from relay.model.errors import unsupported
from relay.model.stored import KINDS, WIDENED_TO

_PREFIX = "quantization_config."
_FLOATS = {"float32": "F32", "float16": "F16"}
# Each tool has its own name for FP8.
_FP8 = ("fp8", "fbgemm_fp8", "float-quantized", "naive-quantized", "fp8_per_channel_per_token")
_OF_EXPERTS = {"mxfp4": "MXFP4"}
_INT4, _INT4_WEIGHTS = "Q4_0", {"type": "int", "num_bits": 4, "symmetric": True}


class Kinds(NamedTuple):
    plain: str  # Of the embedding, the output matrix, routers and vectors.
    matrices: str
    experts: str


def kinds_by_label(fields: Fields) -> Kinds:
    """Raises CheckpointError."""
    plain = _FLOATS.get(str(fields.get("dtype") or fields.get("torch_dtype")), "BF16")
    if not any(name.startswith(_PREFIX) for name in fields):
        return Kinds(plain, plain, plain)
    given = [fields.get(_PREFIX + name) for name in ("quant_algo", "format", "quant_method")]
    for label in (str(each).lower() for each in given):
        if label in _FP8:
            return Kinds(plain, WIDENED_TO, WIDENED_TO)
        if label in _OF_EXPERTS:
            return Kinds(plain, plain, _OF_EXPERTS[label])
        if label == "pack-quantized":
            for group in (fields.get(f"{_PREFIX}config_groups") or {"": {}}).values():
                _check_int4(group.get("weights") or {})
            spares_attention = any("self_attn" in name for name in fields.get(f"{_PREFIX}ignore") or ())
            return Kinds(plain, plain if spares_attention else _INT4, _INT4)
    raise unsupported(f"the quantization {next(filter(None, given), None)!r}")


def _check_int4(weights: Fields) -> None:
    """Each block of 32 neighbouring inputs must have one scale."""
    faults = [name for name, value in _INT4_WEIGHTS.items() if weights.get(name) != value]
    faults += ["actorder"] * (weights.get("actorder") in ("group", "dynamic", True))
    faults += ["group_size"] * (max(weights.get("group_size") or 0, 0) % KINDS[_INT4].weights > 0)
    if faults:
        raise unsupported(f"a pack-quantized model whose {faults[0]} is {weights.get(faults[0])!r}")
