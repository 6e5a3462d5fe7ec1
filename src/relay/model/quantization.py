"""Which of a checkpoint's matrices of floats are rounded to Q8_0 as they load. `backend.tensors` does it."""

import math
from collections.abc import Mapping

from relay.model.stored import FLOAT_KINDS, KINDS, WIDENED_TO, StoredTensor

# A router is small, and its rounding would send rows to other experts. llama.cpp leaves it too.
_ROUTER = ".ffn_gate_inp.weight"


def in_eight_bits(tensors: Mapping[str, StoredTensor], min_weights: int = 0) -> dict[str, StoredTensor]:
    """Only the tensors that change."""
    return {
        name: tensor._replace(kind=WIDENED_TO, widened_from=tensor.kind)
        for name, tensor in tensors.items()
        if _is_blocks_of_floats(tensor) and not name.endswith(_ROUTER)
        if math.prod(tensor.shape) >= min_weights
    }


def _is_blocks_of_floats(tensor: StoredTensor) -> bool:
    has_whole_blocks = len(tensor.shape) > 1 and tensor.shape[-1] % KINDS[WIDENED_TO].weights == 0
    return tensor.kind in FLOAT_KINDS and has_whole_blocks
