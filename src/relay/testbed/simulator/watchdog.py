"""Checks the windows that a stage hands on, by rules of its own.

The protocol mends most mistakes by itself, so one that would rarely show in the tokens is caught here.
"""

from relay.ring.messages import Batch
from relay.testbed.simulator.world import SimulationError


class Watchdog:
    def __init__(self, name: str) -> None:
        self._name = name
        # Epoch and next slot, by generation and sequence.
        self._latest: dict[tuple[int, int], tuple[int, int]] = {}

    def check(self, batch: Batch) -> None:
        """Each window goes on exactly where the last one ended, or opens a later epoch."""
        for window in batch.windows:
            epoch, slot = self._latest.get((batch.generation, window.sequence), (-1, 0))
            opens = window.epoch > epoch and window.rollback is not None
            if not opens and (window.epoch, window.start) != (epoch, slot):
                raise SimulationError(f"after slot {slot} of epoch {epoch}, {self._name} ran {window}")
            self._latest[batch.generation, window.sequence] = window.epoch, window.start + len(window.tokens)
