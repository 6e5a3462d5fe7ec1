"""Times the kernels alone, on random weights: the tables in journal/quantized-kernels.md.

    python -m experiments.large_models.kernels products   # Each type on each path, on one thread.
    python -m experiments.large_models.kernels tiles      # Other shapes of tile, which lost.
    python -m experiments.large_models.kernels layers     # The 8B's and the 30B's, by threads and context.
    python -m experiments.large_models.kernels limit      # Whole steps, as shares of the measured VNNI peak.

Variants take turns in one process, so that a change in the machine's load meets them all alike.
"""

import ctypes
import statistics
import sys
import time
from collections.abc import Callable
from functools import partial
from unittest.mock import patch

import numpy as np

from relay.backend.footprint import multiplied_weights
from relay.backend.interface import Rows
from relay.backend.layers import LayerRange, set_threads
from relay.backend.matrix import Matrix
from relay.backend.synthetic import RandomCheckpoint, random_rows
from relay.backend.tiles import products
from relay.backend.tiles.compiler import I8, I32, NATIVE, Code, Processor, Value, Vector, compile_tile
from relay.backend.tiles.dots import VnniDot
from relay.model.config import Config, Experts
from relay.model.stored import KINDS

PATHS = {
    "native": NATIVE,
    "AVX2": Processor("haswell", "+avx2,+fma,+f16c"),
    "portable": Processor("haswell", "+fma,+f16c"),  # Without `+avx2` named, tiles use no x86 instruction.
}
OUTPUTS, INPUTS = 1024, 4096
LAYERS = 4
PEAK_CHAINS, PEAK_TURNS, LONG_CONTEXT = 16, 10**6, 8000
SHAPES = {
    "1.7B": Config(LAYERS + 2, 2048, 8192, 32, 32, 64, 32, 40_000, ()),
    "8B": Config(LAYERS + 2, 4096, 14336, 32, 8, 128, 32, 40_000, ()),
    "30B": Config(
        LAYERS + 2, 2048, 768, 32, 4, 128, 32, 40_000, (), qk_norm=True, experts=Experts(128, 8, True)
    ),
}
# Sequences, new rows for each, and the slots that each has already.
STEPS = [
    (1, 1, 96),
    (8, 1, 96),
    (32, 1, 96),
    (1, 16, 0),
    (1, 64, 0),
    (1, 512, 0),
    (1, 1, 32_000),
    (1, 64, 32_000),
]
rng = np.random.default_rng(0)


def in_turns(actions: list[Callable[[], object]], turns: int) -> list[float]:
    """Each one's median, in seconds."""
    times: list[list[float]] = [[] for _ in actions]
    for _ in range(turns):
        for action, own in zip(actions, times, strict=True):
            began_s = time.perf_counter()
            action()
            own.append(time.perf_counter() - began_s)
    return [statistics.median(own) for own in times]


def print_rates(label: str, matrices: list[Matrix]) -> None:
    for rows in (8, 96):
        x, out = rng.standard_normal((rows, INPUTS), np.float32), np.empty((rows, OUTPUTS), np.float32)
        times = in_turns([partial(matrix.multiply, x, out) for matrix in matrices], 15)
        print(f"{label:5} {rows:3} rows", *(f"{2 * x.size * OUTPUTS / each / 1e9:8.0f}" for each in times))


def time_products() -> None:
    print("GOP/s:", *PATHS)
    for kind in KINDS:
        stored = random_rows(kind, (OUTPUTS, INPUTS), kind)
        print_rates(kind, [Matrix.pack(kind, stored, processor) for processor in PATHS.values()])


def time_tiles() -> None:
    shapes = [products._Shape(*each, VnniDot) for each in ((4, 32), (5, 32), (6, 32), (8, 32), (8, 16))]
    print("GOP/s, by rows and lanes:", *(shape[:2] for shape in shapes))
    for kind in ("Q4_K", "Q6_K"):
        matrices = []
        for shape in shapes:
            products.product_tile.cache_clear()
            with patch.object(products, "_shape", return_value=shape):
                matrices.append(Matrix.pack(kind, random_rows(kind, (OUTPUTS, INPUTS), kind)))
        print_rates(kind, matrices)


def q4_k_m(name: str) -> str:
    finer = ("ffn_down" in name or "attn_v" in name) and int(name.split(".")[1]) % 2
    return "F32" if "gate_inp" in name else "Q6_K" if finer else "Q4_K"


def time_step(
    model: LayerRange, count: int, each: int, held: int, counts: tuple[int, ...] = (1, 8)
) -> list[float]:
    """For each of these counts of threads."""
    sequences = [model.open(held + each, [])[0] for _ in range(count)]
    slots = np.tile(np.arange(held, held + each, dtype=np.int32), count)
    rows = Rows(np.repeat(np.array(sequences, np.int32), each), slots, np.ones_like(slots))
    model.cache.reach(rows)
    model.cache.slots.kv[model.cache.slots.tables[sequences, : held // 16]] = 0x2C  # In place of a prompt.

    def run(threads: int) -> None:
        set_threads(threads)
        model.run(rows, states[rng.integers(len(states))])

    states = rng.standard_normal((8, len(slots), model.width), np.float32)
    times = in_turns([partial(run, threads) for threads in counts], 9 if len(slots) <= 32 else 1)
    for sequence in sequences:
        model.close(sequence)
    return times


def time_layers() -> None:
    print("ms a layer, on 1 thread and on 8")
    for name, config in SHAPES.items():
        model = LayerRange(RandomCheckpoint(config, q4_k_m), range(1, 1 + LAYERS), 40_000)
        for count, each, held in STEPS:
            figures = (f"{1000 * seconds / LAYERS:8.2f}" for seconds in time_step(model, count, each, held))
            print(f"{name:4} {count:2} x {each:3} rows after {held:5}", *figures, flush=True)


def _only_dots(code: Code, memory: Value) -> None:
    memory, ints = code.pointer(memory), Vector(I32, 16)
    totals = [code.variable(code.read(memory, 64 * chain, ints)) for chain in range(PEAK_CHAINS)]
    operands = [code.read(memory, 0, Vector(I8, 64))] * 2
    with code.loop(0, PEAK_TURNS):
        for total in totals:
            code.write(
                total, 0, code.simd("avx512.vpdpbusd.512", ints, 1, code.read(total, 0, ints), *operands)
            )
    for chain, total in enumerate(totals):
        code.write(memory, 64 * chain, code.read(total, 0, ints))


def time_limit() -> None:
    if not NATIVE.has("avx512vnni"):
        sys.exit("this needs a processor with AVX-512 VNNI")
    dots = ctypes.CFUNCTYPE(None, ctypes.c_int64)(compile_tile(_only_dots, 1, NATIVE, key=None))
    memory = rng.integers(256, size=64 * PEAK_CHAINS, dtype=np.uint8)

    def possible_operations(model: LayerRange, rows: int, held: int) -> float:
        """At the peak, in the time of one layer's step."""
        [peak_s] = in_turns([partial(dots, memory.ctypes.data)], 9)
        step_s = statistics.median(time_step(model, 1, rows, held, (1,))[0] for _ in range(5))
        return 128 * PEAK_CHAINS * PEAK_TURNS / peak_s * step_s / LAYERS

    sizes = 4, 8, 16, 32, 64, 256
    print(
        "One thread's share of the int8 peak, by rows:", *sizes, "; then long attention's, of the int16 peak"
    )
    for name, config in SHAPES.items():
        model = LayerRange(RandomCheckpoint(config, q4_k_m), range(1, 1 + LAYERS), 40_000)
        possible = {rows: possible_operations(model, rows, 0) for rows in sizes}
        shares = [2 * rows * multiplied_weights(config) / possible[rows] for rows in sizes]
        attention = 4 * 64 * LONG_CONTEXT * config.heads * config.head_width
        shares.append(2 * attention / (possible_operations(model, 64, LONG_CONTEXT) - possible[64]))
        print(f"{name:4}", *(f"{share:4.0%}" for share in shares), flush=True)


if __name__ == "__main__":
    {"products": time_products, "tiles": time_tiles, "layers": time_layers, "limit": time_limit}[
        sys.argv[1]
    ]()
