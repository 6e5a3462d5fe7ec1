"""Which of a checkpoint's matrices are rounded to eight bits as they load. The backend does it."""

from collections.abc import Mapping

from relay.model.stored import FLOAT_KINDS, KINDS, WIDENED_TO, StoredTensor

# A router is small, and its rounding would send rows to other experts. llama.cpp leaves it too.
_ROUTER = ".ffn_gate_inp.weight"


def as_q8_0(tensors: Mapping[str, StoredTensor]) -> dict[str, StoredTensor]:
    """Only the tensors that change: those of floats."""
    return {
        name: tensor._replace(kind=WIDENED_TO, widened_from=tensor.kind)
        for name, tensor in tensors.items()
        if _may_round(name, tensor) and tensor.kind in FLOAT_KINDS
    }


def as_int8(tensors: Mapping[str, StoredTensor]) -> dict[str, StoredTensor]:
    """Likewise, of any type."""
    return {
        name: tensor._replace(rotated=True) for name, tensor in tensors.items() if _may_round(name, tensor)
    }


QUANTIZATIONS = {"q8_0": as_q8_0, "int8": as_int8}


def _may_round(name: str, tensor: StoredTensor) -> bool:
    has_whole_blocks = len(tensor.shape) > 1 and tensor.shape[-1] % KINDS[WIDENED_TO].weights == 0
    return has_whole_blocks and not name.endswith(_ROUTER)
