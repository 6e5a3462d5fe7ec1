"""Times whole layers in `int8` and in Q8_0, in turn, on random weights: the tables in journal/int8.md.

    python -m experiments.large_models.int8 [--shapes 1.7B 8B] [--rows 1 64] [--threads 4] [--avx2]

Each row is of a stream with no context, so attention takes next to no time.
"""

import argparse
from functools import partial

import numpy as np
from msgspec.structs import replace

from experiments.large_models.kernels import LAYERS, PATHS, SHAPES, in_turns
from relay.backend.cores import cores
from relay.backend.footprint import multiplied_weights
from relay.backend.interface import PAGE_SLOTS, Rows
from relay.backend.layers import LayerRange, set_threads
from relay.backend.synthetic import RandomCheckpoint
from relay.backend.tiles.compiler import NATIVE
from relay.model.config import Config

CONFIGS = SHAPES | {
    "135M": Config(32, 576, 1536, 9, 3, 64, 32, 40_000, ()),
    "30B": replace(SHAPES["30B"], layers=3),
    "8B": replace(SHAPES["8B"], layers=LAYERS),
}


def step_of(model: LayerRange, count: int) -> partial[object]:
    sequences = np.array([model.open(1, [])[0] for _ in range(count)], np.int32)
    states = np.random.default_rng(0).standard_normal((count, model.width), np.float32)
    return partial(model.run, Rows(sequences, np.zeros_like(sequences), np.ones_like(sequences)), states)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--shapes", nargs="+", choices=CONFIGS, default=[*CONFIGS])
    parser.add_argument("--rows", nargs="+", type=int, default=[1, 4, 16, 64, 300])
    parser.add_argument("--threads", type=int, default=cores())
    parser.add_argument("--avx2", action="store_true", help="Use its tiles, whatever the processor has.")
    chosen = parser.parse_args()
    set_threads(chosen.threads)
    print("shape rows   ms a layer: Q8_0, int8   gain   int8's GOP/s a thread")
    for name in chosen.shapes:
        config, slots = CONFIGS[name], PAGE_SLOTS * sum(chosen.rows)
        stored = RandomCheckpoint(config, lambda name: "F32" if "gate_inp" in name else "Q8_0")
        layers, processor = range(1, config.layers - 1), PATHS["AVX2"] if chosen.avx2 else NATIVE
        models = [
            LayerRange(x, layers, slots, processor=processor) for x in (stored, stored.quantized("int8"))
        ]
        for count in chosen.rows:
            times = in_turns([step_of(model, count) for model in models], 25 if count <= 64 else 7)
            old_s, new_s = (each / len(layers) for each in times)
            rate = 2 * count * multiplied_weights(config) / new_s / chosen.threads / 1e9
            print(
                f"{name:5} {count:4} {1e3 * old_s:14.2f} {1e3 * new_s:9.2f} {old_s / new_s:6.2f} {rate:6.0f}",
                flush=True,
            )


if __name__ == "__main__":
    main()
