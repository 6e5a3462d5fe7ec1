"""Times one layer's attention at long contexts, sparse and dense in turn.

    python -m experiments.sparse_attention [--shape glm-5] [--kv-cache-dtype int8] [--threads 2] [CONTEXT ...]

The layer has a real model's heads and indexer, and almost no matrices. What a step takes with an empty cache
is taken off. The context's pages hold keys of random rows, so the chosen ones are as scattered as can be.
"""

import argparse

import numpy as np
from msgspec.structs import replace

from experiments.attention import AVX2, WIDTH, step_s
from relay.backend.footprint import layer_slot_bytes
from relay.backend.interface import PAGE_SLOTS
from relay.backend.layers import LayerRange, set_threads
from relay.backend.synthetic import RandomCheckpoint
from relay.backend.tiles.compiler import NATIVE, Processor
from relay.model.config import Config, Indexer, Latent

SHAPES = {"deepseek-v3.2": (128, Indexer(64, 128, 2048)), "glm-5": (64, Indexer(32, 128, 2048, True))}
STEP_ROWS, FRESH_SLOTS, REPEATS = (1, 16), 512, 5


def with_context(config: Config, slots: int, processor: Processor) -> tuple[LayerRange, int]:
    """A model and its sequence, whose pages are copies of the first few."""
    model = LayerRange(
        RandomCheckpoint(config, lambda _: "Q8_0"), range(1), slots + 1024, processor=processor
    )
    first, _ = model.open(FRESH_SLOTS, [])
    step_s(model, [first], 0, FRESH_SLOTS)
    fresh = [b"fresh %d" % page for page in range(FRESH_SLOTS // PAGE_SLOTS)]
    _, pages = model.export_pages(model.cache_pages(first, 0, fresh))
    keys = [b"%d" % page for page in range(slots // PAGE_SLOTS)]
    model.import_pages(keys, (pages * -(-slots // FRESH_SLOTS))[: len(keys) * model.page_bytes])
    sequence, _ = model.open(slots + max(STEP_ROWS), keys)
    # Copies would tie. The scales of the indexer's keys make them differ.
    scales = model.cache.slots.index_keys[:, -1:].view(np.float32)
    scales *= np.random.default_rng(0).uniform(0.5, 1.5, scales.shape).astype(np.float32)
    return model, sequence


def measure(configs: list[Config], slots: int, processor: Processor) -> str:
    models, cells = [with_context(config, slots, processor) for config in configs], []
    for rows in STEP_ROWS:
        empty = [model.open(rows, [])[0] for model, _ in models]
        timings = [
            [
                step_s(model, [sequence], slots, rows) - step_s(model, [other], 0, rows)
                for (model, sequence), other in zip(models, empty, strict=True)
            ]
            for _ in range(REPEATS)
        ]
        sparse_ms, dense_ms = 1000 * np.median(timings, axis=0) / rows
        cells.append(f"{sparse_ms:.2f} | {dense_ms:.2f} | {dense_ms / sparse_ms:.1f}")
    return f"| {slots:,} | {' | '.join(cells)} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("contexts", nargs="*", type=int, default=[512, 2048, 8192, 32768, 131072])
    parser.add_argument("--shape", choices=SHAPES, default="deepseek-v3.2")
    parser.add_argument("--kv-cache-dtype", choices=["auto", "int8"], default="auto")
    parser.add_argument("--avx2", action="store_true", help="use its tiles, whatever the processor has")
    parser.add_argument("--threads", type=int, default=2)
    args = parser.parse_args()
    set_threads(args.threads)
    heads, indexer = SHAPES[args.shape]
    dense = Config(1, WIDTH, 32, heads, 1, 576, 64, max(args.contexts) + 1024, ())
    dense = replace(dense, rotary_width=64, latent=Latent(32, 32, 32), kv_cache_dtype=args.kv_cache_dtype)
    configs = [replace(dense, indexer=indexer), dense]
    print("bytes a token, sparse and dense:", *(layer_slot_bytes(config, 0) for config in configs))
    print("| context |", *(f"ms a row of {rows}, sparse | dense | ratio |" for rows in STEP_ROWS))
    for slots in args.contexts:
        print(measure(configs, slots, AVX2 if args.avx2 else NATIVE), flush=True)


if __name__ == "__main__":
    main()
