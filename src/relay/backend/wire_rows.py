"""Rows as they go between stages, and as the KV cache keeps them: float32, or bfloat16 in a wide model.

Float16 would be finer, but cannot hold them: Gemma 3's rows pass 65,504.
"""

import numpy as np

from relay.backend.formats import Bytes, to_floats
from relay.backend.interface import Floats


def encode(states: Floats, number_bytes: int) -> bytes:
    """This is lossless, since the layers have already rounded their output to bfloat16."""
    if number_bytes == 4:
        return states.tobytes()
    return (states.view(np.uint32) >> 16).astype(np.uint16).tobytes()


def decode(rows: Bytes, number_bytes: int) -> Floats:
    return rows.view(np.float32) if number_bytes == 4 else to_floats("BF16", rows)
