"""Times a layer range's steps, sampling and bookkeeping: the figures in journal/exact-arithmetic.md.

python experiments/model_speed.py [MODEL]
"""

import statistics
import sys
import time
from pathlib import Path

import numpy as np
import psutil

from relay.backend.interface import Draw, Rows, Sampling
from relay.backend.layers import LayerRange, set_threads
from relay.backend.probe import warm
from relay.model.checkpoint import open_checkpoint

THREADS = (1, 2, 4)
# (sequences open, slots in each, sequences in a step, rows for each)
TOY_STEPS = [(390, 850, 100, 1), (390, 850, 100, 3), (390, 850, 20, 16), (4, 850, 1, 256), (4, 850, 1, 1)]
TOY_STEPS += [(40, 6000, 20, 3), (4, 6000, 1, 256)]
REAL_STEPS = [(8, 300, 1, 1), (8, 300, 6, 5), (8, 300, 1, 128)]


def rows_of(sequences, start, count):
    slots = np.tile(np.arange(start, start + count, dtype=np.int32), len(sequences))
    return Rows(np.repeat(np.array(sequences, np.int32), count), slots, np.ones_like(slots))


def median_ms(action, repeats=30):
    times = []
    for turn in range(repeats):
        start = time.perf_counter()
        action(turn)
        times.append(time.perf_counter() - start)
    return 1000 * statistics.median(times)


def by_threads(label, action):
    figures = []
    for threads in THREADS:
        set_threads(threads)
        figures.append(f"{median_ms(action):7.2f}")
    print(f"{label:52}", *figures, "ms with", THREADS, "threads", flush=True)


def time_step(model, opened, slots, together, each):
    sequences = [model.open(slots + each, [])[0] for _ in range(opened)]
    rng = np.random.default_rng(0)
    states = model.embed(rng.integers(model.vocabulary, size=max(slots, together * each)))
    # Pages are taken in turn, so that a sequence's lie scattered as they do in service.
    for start in range(0, slots, 64):
        for sequence in sequences:
            model.run(rows_of([sequence], start, min(64, slots - start)), states[: min(64, slots - start)])
    steps = [rows_of(np.roll(sequences, turn * together)[:together], slots, each) for turn in range(30)]
    label = f"{together} sequences of {slots} slots, {each} rows each"
    by_threads(label, lambda turn: model.run(steps[turn], states[: together * each]))
    for sequence in sequences:
        model.close(sequence)


def time_sampling(model, count):
    states = model.embed(np.arange(count))
    for how in (Sampling(1, 0), Sampling(1, 0.8), Sampling(1, 0.8, 0.95), Sampling(1, 0.8, 0.95, 40)):
        draws = [Draw(how, position) for position in range(count)]
        label = f"sample {count}: temperature {how.temperature}, top_p {how.top_p}, top_k {how.top_k}"
        by_threads(label, lambda _, draws=draws: model.sample(states, draws))


def main():
    real = len(sys.argv) > 1
    warm()
    checkpoint = open_checkpoint(Path(sys.argv[1]) if real else None)
    model = LayerRange(checkpoint, range(8 if real else 2), 10_000 if real else 1_100_000, for_drafter=True)
    for shape in REAL_STEPS if real else TOY_STEPS:
        time_step(model, *shape)
    for count in (1, 30) if real else (300,):
        time_sampling(model, count)
    print(f"resident: {psutil.Process().memory_info().rss / 2**20:.0f} MiB")


main()
