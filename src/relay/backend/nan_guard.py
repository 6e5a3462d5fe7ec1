"""What a stage does when its own arithmetic gives a NaN or an infinity.

It has three possible causes, and each has its remedy. A glitch is gone when the step is run again. A
broken machine also fails on a fixed input, and must be replaced. Otherwise the fault lies with one
sequence, in its cached pages or in the model itself, and that sequence is *spoiled*: its pages leave
the prefix cache, and all its rows go on as NaN, so that every later stage spoils it too, whatever is
lost on the way. The last stage samples none of them and tells the first, and the request is run again.
"""

from collections.abc import Sequence

import numpy as np

from relay.backend.interface import Draw, Floats, Layers, Logprobs, NonFiniteError, Rows, Sampling
from relay.backend.kernels.jit import brief


def non_finite_rows(states: Floats) -> list[int]:
    return _non_finite_rows(
        np.ascontiguousarray(states if states.flags.writeable else states.copy(), np.float32)
    )


@brief
def _non_finite_rows(states: Floats) -> list[int]:
    rows = []
    for row in range(len(states)):
        is_finite = np.True_
        for at in range(states.shape[1]):
            is_finite &= np.isfinite(states[row, at])
        if not is_finite:
            rows.append(row)
    return rows


class NanGuard:
    """One for each worker.

    It outlives generations, and the worker's watchdog reads it from another thread.
    """

    def __init__(self) -> None:
        self.events = 0  # Steps that gave a non-finite value from finite inputs.
        self.glitches = 0  # Those of them that did not when run again.
        self.is_broken = False
        self.plain_value = 1.0  # See `plain_value_for`.

    def check(self, layers: Layers, rows: Rows, inputs: Floats, outputs: Floats) -> Floats:
        """Returns the outputs, run again if this machine's own arithmetic gave a non-finite value."""
        if not non_finite_rows(outputs) or not _is_our_doing(rows, inputs, outputs):
            return outputs
        self.events += 1
        outputs = layers.run(rows, inputs)
        if not _is_our_doing(rows, inputs, outputs):
            self.glitches += 1
        elif layers.used_pages < layers.capacity_pages:
            self.is_broken |= not _runs_a_plain_row(layers, self.plain_value)
        return outputs

    def sample(
        self, layers: Layers, states: Floats, draws: Sequence[Draw]
    ) -> tuple[list[int], list[Logprobs | None]]:
        """Likewise for `layers.sample`. Raises NonFiniteError."""
        if unsound := non_finite_rows(states):
            raise NonFiniteError(unsound)
        try:
            return layers.sample(states, draws)
        except NonFiniteError:
            self.events += 1
        self.is_broken |= not _samples_a_plain_row(layers)
        drawn = layers.sample(states, draws)
        self.glitches += 1
        return drawn


def _is_our_doing(rows: Rows, inputs: Floats, outputs: Floats) -> bool:
    """Whether some sequence's inputs were finite and its outputs are not."""
    arrived, left = (set(rows.sequences[non_finite_rows(each)].tolist()) for each in (inputs, outputs))
    return not left <= arrived


def plain_value_for(layers: Layers) -> float:
    """What to fill the fixed input with. Ask as they load: failing on it counts only if they once did not."""
    return float(_runs_a_plain_row(layers, 1))


def _runs_a_plain_row(layers: Layers, value: float) -> bool:
    sequence, _ = layers.open(1, [])
    zero = np.zeros(1, np.int32)
    outputs = layers.run(Rows(zero + sequence, zero, zero + 1), np.full((1, layers.width), value, np.float32))
    layers.close(sequence)
    return bool(np.isfinite(outputs).all())


def _samples_a_plain_row(layers: Layers) -> bool:
    try:
        layers.sample(np.ones((1, layers.width), np.float32), [Draw(Sampling(seed=0), 1)])
    except NonFiniteError:
        return False
    return True
