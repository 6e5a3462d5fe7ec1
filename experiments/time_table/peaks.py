"""What some threads of this machine can do at most, all at once."""

import ctypes
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from experiments.large_models.kernels import PEAK_CHAINS, PEAK_TURNS, _only_dots
from relay.backend.tiles.compiler import I8, I16, NATIVE, Code, Value, Vector, compile_tile

READ_BYTES, AVX2_CHAINS = 2**28, 12


def _only_avx2_products(code: Code, memory: Value) -> None:
    memory, words, octets = code.pointer(memory), Vector(I16, 16), Vector(I8, 32)
    chains = [code.variable(code.read(memory, 32 * chain, octets)) for chain in range(AVX2_CHAINS)]
    factor = code.read(memory, 0, octets)
    with code.loop(0, PEAK_TURNS):
        for chain in chains:
            product = code.simd("avx2.pmadd.ub.sw", words, 1, code.read(chain, 0, octets), factor)
            code.write(chain, 0, code.bitcast(product, octets))
    for place, chain in enumerate(chains):
        code.write(memory, 32 * place, code.read(chain, 0, octets))


def _best_rate(work: Callable[[np.ndarray], object], amount: float, memories: list[np.ndarray]) -> float:
    rates = []
    with ThreadPoolExecutor(len(memories)) as pool:
        for _ in range(5):
            began_s = time.perf_counter()
            list(pool.map(lambda memory: [work(memory) for _ in range(8)], memories))
            rates.append(8 * amount * len(memories) / (time.perf_counter() - began_s))
    return max(rates)


def peaks(threads: int) -> tuple[float, float]:
    """8-bit operations a second, with AVX-512 VNNI or else AVX2, and bytes read from memory."""
    memories = [np.ones(READ_BYTES // 8, np.uint64) for _ in range(threads)]
    bytes_per_s = _best_rate(np.max, READ_BYTES, memories)
    emit, a_turn = (
        (_only_dots, 128 * PEAK_CHAINS)
        if NATIVE.has("avx512vnni")
        else (_only_avx2_products, 64 * AVX2_CHAINS)
    )
    dots = ctypes.CFUNCTYPE(None, ctypes.c_int64)(compile_tile(emit, 1, NATIVE, key=None))
    return _best_rate(lambda memory: dots(memory.ctypes.data), a_turn * PEAK_TURNS, memories), bytes_per_s
