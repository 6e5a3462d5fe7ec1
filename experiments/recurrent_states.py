"""What does a draft cost a recurrent layer? The tables in journal/recurrent-states.md.

    python -m experiments.recurrent_states

The first table times the mixer alone, on one core, with states that come from memory. Its rivals are a state
for each draft, and a state that lags: a row reads it without writing, and attends to its ancestors since. The
second times a whole layer of Qwen3.6-35B-A3B's shape on eight threads, with the log and without.
"""

import itertools
from functools import partial

import numba
import numpy as np

from experiments.large_models.kernels import in_turns, q4_k_m
from relay.backend.footprint import state_sizes
from relay.backend.interface import Rows
from relay.backend.kernels.delta_net import delta_net
from relay.backend.layers import LayerRange, set_threads
from relay.backend.recurrent_plan import Recurrence
from relay.backend.synthetic import RandomCheckpoint
from relay.model.config import Config, DeltaNet, Experts

HEADS, WIDTH, LAYERS = 32, 128, 3
CONFIG = Config(
    *(LAYERS + 2, 2048, 512, 16, 2, 256, 32, 40_000, ()),
    experts=Experts(256, 8, True, shared_width=512),
    delta_net=DeltaNet(16, HEADS, WIDTH, WIDTH, taps=4),
    recurrent_layers=tuple(range(1, 1 + LAYERS)),
)
STATES = 256  # Too many for the processor's cache, as in a server.
LAG, FOLD = 16, 16  # The lagged state moves on every FOLD rows, and allows drafts LAG deep.
DEPTHS = 0, 8, 32, 192
rng = np.random.default_rng(0)
loose = numba.njit(fastmath={"reassoc", "contract"})  # Generous to the rival: its sums may go in any order.


@loose
def read_lagged(state, keys, changes, decays, q, v, out):
    """The last of `keys` is the row's own, whose change is written."""
    for h in range(HEADS):
        k, scale = keys[-1, h], decays[-1, h]
        seen, read = np.zeros(WIDTH, np.float32), np.zeros(WIDTH, np.float32)
        for j in range(len(keys) - 2, -1, -1):
            with_k = with_q = np.float32(0)
            for d in range(WIDTH):
                with_k += keys[j, h, d] * k[d]
                with_q += keys[j, h, d] * q[h, d]
            for d in range(WIDTH):
                seen[d] += scale * with_k * changes[j, h, d]
                read[d] += scale * with_q * changes[j, h, d]
            scale *= decays[j, h]
        own = np.float32(0)
        for i in range(WIDTH):
            by_k, by_q = scale * k[i], scale * q[h, i]
            own += k[i] * q[h, i]
            for d in range(WIDTH):
                seen[d] += by_k * state[h, i, d]
                read[d] += by_q * state[h, i, d]
        for d in range(WIDTH):
            changes[-1, h, d] = (v[h, d] - seen[d]) / 2
            out[h, d] = read[d] + own * changes[-1, h, d]


@loose
def fold(state, keys, changes, decays):
    for h in range(HEADS):
        for j in range(FOLD):
            for i in range(WIDTH):
                for d in range(WIDTH):
                    state[h, i, d] = decays[j, h] * state[h, i, d] + keys[j, h, i] * changes[j, h, d]


def time_lagged() -> None:
    states = rng.standard_normal((STATES, HEADS, WIDTH, WIDTH), np.float32)
    keys, changes = rng.standard_normal((2, STATES, LAG + FOLD // 2, HEADS, WIDTH), np.float32) / 16
    decays, (q, v, out) = np.full(keys.shape[1:3], 0.99, np.float32), keys[0, :3].copy()
    turns = itertools.cycle(zip(states, keys, changes, strict=True))
    reading_s, folding_s = in_turns(
        [lambda: read_lagged(*next(turns), decays, q, v, out), lambda: fold(*next(turns), decays)], STATES
    )
    print(
        f"lagged state: {reading_s * 1e6:.0f} a row, and {folding_s / FOLD * 1e6:.0f} more if it is committed"
    )


def time_mixer(model: LayerRange) -> None:
    sizes, turns = state_sizes(CONFIG), itertools.cycle(range(0, STATES, 2))
    states = rng.standard_normal((STATES, 1, *sizes.state_shape), np.float32)
    log = rng.standard_normal((max(DEPTHS), 1, sizes.entry_floats), np.float32)
    projected = rng.standard_normal((16, model.weights.projected_width), np.float32)
    out, none = np.empty((16, HEADS * WIDTH), np.float32), np.empty((0, 2), np.int32)

    def step(rows: int, depth: int, target_of) -> None:
        source = next(turns)
        target, inputs = target_of(source), [*range(rows, rows + depth), *range(rows)]
        updates = [(row, target if index else source, target, target) for index, row in enumerate(inputs)]
        tables = np.array(updates, np.int32), np.array([0, len(updates)], np.int32)
        delta_net(
            model.weights.delta_net, 0, Recurrence(states, log, *tables, none, 1), projected[:rows], out, 1
        )

    cases = {
        "a committed row": (1, 0, lambda state: state),
        "a state for each draft": (1, 0, lambda state: state + 1),
    }
    cases |= {
        f"{n} drafts after {depth} others": (n, depth, lambda _: STATES) for n in (1, 16) for depth in DEPTHS
    }
    times = in_turns([partial(step, *case) for case in cases.values()], 31)
    for (name, (rows, *_)), seconds in zip(cases.items(), times, strict=True):
        print(f"{name}: {seconds / rows * 1e6:.0f} a row")


def time_layer(model: LayerRange, depth: int) -> list[float]:
    """Sixteen drafts below a chain of `depth`: with the log, and with that chain run again."""
    inputs = rng.standard_normal((1 + depth + 16, model.width), np.float32)
    sequence, _ = model.open(len(inputs), [])
    model.settle(sequence, 0)

    def run(start: int, stop: int) -> None:
        slots = np.arange(start, stop, dtype=np.int32)
        model.run(Rows(np.full_like(slots, sequence), slots, np.ones_like(slots)), inputs[start:stop])

    run(0, 1 + depth)
    times = in_turns([partial(run, start, len(inputs)) for start in (1 + depth, 1)], 9)
    model.close(sequence)
    return times


def main() -> None:
    model = LayerRange(RandomCheckpoint(CONFIG, q4_k_m), range(1, 1 + LAYERS), 40_000)
    print("microseconds, for one layer's mixer on one core")
    time_lagged()
    time_mixer(model)
    set_threads(8)
    print("ms a layer for 16 drafts, on eight threads: replayed from the log, and run again")
    for depth in DEPTHS:
        print(
            f"after {depth:3}:", *(f"{1000 * seconds / LAYERS:7.2f}" for seconds in time_layer(model, depth))
        )


if __name__ == "__main__":
    main()
