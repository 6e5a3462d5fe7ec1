"""Times attention in a stage's step, for streams that share a prefix and for streams that do not.

    python experiments/attention.py [--shape 1.7B] [--kv-cache-dtype int8] [--avx2] [--threads 4] [CASE ...]

A case is `STREAMSxROWS:OWN+SHARED/PREFIXES`: each stream brings so many rows, after its own slots, which
follow one of so many prefixes. The layers have a real model's heads and almost no matrices, and what a step
takes with empty caches is taken off.
"""

import argparse
import re
import time

import numpy as np

from relay.backend.footprint import head_bytes
from relay.backend.interface import PAGE_SLOTS, Rows
from relay.backend.layers import LayerRange, set_threads
from relay.backend.synthetic import RandomCheckpoint
from relay.backend.tiles.compiler import NATIVE, Processor
from relay.model.checkpoint import Checkpoint
from relay.model.config import Config

SHAPES = {"1.7B": (32, 32, 64), "8B": (32, 8, 128), "30B": (32, 4, 128)}  # Heads, key heads and their width.
CASES = (
    *("64x1:512+0/1", "64x5:512+0/1", "8x1:4448+0/1", "8x5:4448+0/1"),
    *("8x1:448+4000/3", "8x5:448+4000/3", "32x1:448+4000/4", "32x5:448+4000/4", "1x192:0+4000/1"),
)
AVX2 = Processor("haswell", "+avx2,+fma,+f16c")
LAYERS, WIDTH, REPEATS = 6, 256, 9


def step_s(model: LayerRange, sequences: list[int], start: int, count: int) -> float:
    slots = np.tile(np.arange(start, start + count, dtype=np.int32), len(sequences))
    rows = Rows(np.repeat(np.array(sequences, np.int32), count), slots, np.ones_like(slots))
    states = np.random.default_rng(0).standard_normal((len(slots), WIDTH), np.float32)
    began = time.perf_counter()
    model.run(rows, states)
    return time.perf_counter() - began


def measure(checkpoint: Checkpoint, processor: Processor, case: str) -> str:
    streams, count, own, shared, prefixes = map(int, re.split("[x:+/]", case))
    context = own + shared
    capacity = streams * (own + 2 * count + 2 * PAGE_SLOTS) + prefixes * shared + PAGE_SLOTS
    model = LayerRange(checkpoint, range(LAYERS), capacity, processor=processor)
    first, _ = model.open(PAGE_SLOTS, [])
    step_s(model, [first], 0, PAGE_SLOTS)
    _, page = model.export_pages(model.cache_pages(first, 0, [b"any"]))
    sequences = []
    for stream in range(streams):
        owners = [-1 - stream % prefixes] * (shared // PAGE_SLOTS) + [stream] * (own // PAGE_SLOTS)
        keys = [f"{owner} {index}".encode() for index, owner in enumerate(owners)]
        model.import_pages(keys, page * len(keys))
        sequences.append(model.open(context + count, keys)[0])
    empty = [model.open(count, [])[0] for _ in sequences]
    pairs = [
        (step_s(model, sequences, context, count), step_s(model, empty, 0, count)) for _ in range(REPEATS)
    ]
    whole_s, matrices_s = np.median(pairs, axis=0)
    config, layer_s = checkpoint.config, (whole_s - matrices_s) / LAYERS
    read_bytes = (streams * own + min(streams, prefixes) * shared) * config.key_heads * 2 * head_bytes(config)
    operations = 4 * streams * count * context * config.heads * config.head_width
    rates = f"{read_bytes / layer_s / 1e9:5.1f} GB/s {operations / layer_s / 1e9:5.0f} GOP/s"
    return f"{case:18} {1000 * layer_s:7.2f} ms a layer {rates}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cases", nargs="*", default=CASES)
    parser.add_argument("--shape", choices=SHAPES, default="1.7B")
    parser.add_argument("--kv-cache-dtype", choices=["auto", "int8"], default="auto")
    parser.add_argument("--avx2", action="store_true", help="use its tiles, whatever the processor has")
    parser.add_argument("--threads", type=int, default=4)
    args = parser.parse_args()
    set_threads(args.threads)
    config = Config(LAYERS, WIDTH, 32, *SHAPES[args.shape], vocabulary=64, context=32768, end_of_text=())
    checkpoint = RandomCheckpoint(config, lambda _: "Q8_0").quantized(None, args.kv_cache_dtype)
    for case in args.cases:
        print(measure(checkpoint, AVX2 if args.avx2 else NATIVE, case), flush=True)


if __name__ == "__main__":
    main()
