"""What some threads of this machine can do at most, all at once."""

import ctypes
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from experiments.large_models.kernels import PEAK_CHAINS, PEAK_TURNS, _only_dots
from relay.backend.tiles.compiler import NATIVE, compile_tile

READ_BYTES = 2**28


def _best_rate(work: Callable[[np.ndarray], object], amount: float, memories: list[np.ndarray]) -> float:
    rates = []
    with ThreadPoolExecutor(len(memories)) as pool:
        for _ in range(5):
            began_s = time.perf_counter()
            list(pool.map(lambda memory: [work(memory) for _ in range(8)], memories))
            rates.append(8 * amount * len(memories) / (time.perf_counter() - began_s))
    return max(rates)


def peaks(threads: int) -> tuple[float, float]:
    """8-bit operations a second, which is NaN without AVX-512 VNNI, and bytes read from memory."""
    memories = [np.ones(READ_BYTES // 8, np.uint64) for _ in range(threads)]
    bytes_per_s = _best_rate(np.max, READ_BYTES, memories)
    if not NATIVE.has("avx512vnni"):
        return np.nan, bytes_per_s
    dots = ctypes.CFUNCTYPE(None, ctypes.c_int64)(compile_tile(_only_dots, 1, NATIVE))
    return _best_rate(lambda m: dots(m.ctypes.data), 128 * PEAK_CHAINS * PEAK_TURNS, memories), bytes_per_s
