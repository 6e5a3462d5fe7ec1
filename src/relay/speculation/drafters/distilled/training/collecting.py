"""Collecting samples: each teacher works through batches of scripts, in a thread of its own."""

import shutil
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from pathlib import Path
from typing import Protocol

import numpy as np

from relay.backend.interface import PAGE_SLOTS
from relay.speculation.drafters.distilled.training.samples import Sample
from relay.speculation.drafters.distilled.training.scripts import Script

# What one batch should take, by the speed of the last. But a smaller one reads the weights as often, so only
# the end of the time shrinks it.
BATCH_TIME_SHARE = 0.25
DISK_SHARE = 0.6  # Of the free space.
TICK_S = 0.5


class Teacher(Protocol):
    capacity_slots: int  # That the samples of one batch may take between them.
    most_samples: int
    first_samples: int  # In its first batch.

    def write(self, scripts: Sequence[Script]) -> list[Sample]:
        """Have the model play each to its end."""

    def close(self) -> None: ...


class Collection:
    """It ends when the time is up, when it has `wanted` samples, or when its share of the disk is full."""

    def __init__(
        self, draw: Callable[[np.random.Generator], Script], folder: Path, wanted: int, seconds: float
    ) -> None:
        self.samples = self.tokens = 0
        self._draw, self._folder = draw, folder
        self._wanted, self._seconds, self._began_s = wanted, seconds, time.monotonic()
        self._bytes_left = DISK_SHARE * shutil.disk_usage(folder).free
        self._lock, self._stopped = threading.Lock(), False

    def run(self, teachers: Sequence[Teacher], report: Callable[[], None]) -> None:
        with ThreadPoolExecutor(len(teachers)) as pool:
            futures = [pool.submit(self._collect, *each) for each in enumerate(teachers)]
            try:
                while True:
                    done, running = wait(futures, TICK_S, FIRST_EXCEPTION)
                    for future in done:
                        future.result()
                    if not running:
                        return
                    report()
            finally:
                self._stopped = True
                for teacher in teachers:
                    teacher.close()

    @property
    def _done_share(self) -> float:
        return (time.monotonic() - self._began_s) / self._seconds

    def _collect(self, seed: int, teacher: Teacher) -> None:
        rng, count = np.random.default_rng(seed), teacher.first_samples
        while count > 0 and self.samples < self._wanted and self._bytes_left > 0 and not self._stopped:
            began = self._done_share
            samples = self._batch(teacher, count, rng)
            self._keep(samples)
            each = (self._done_share - began) / max(len(samples), 1)
            count = min(
                max(int(BATCH_TIME_SHARE / each), len(samples), 1), int((1 - self._done_share) / each)
            )

    def _batch(self, teacher: Teacher, count: int, rng: np.random.Generator) -> list[Sample]:
        scripts: list[Script] = []
        slots_left = teacher.capacity_slots
        while len(scripts) < min(count, teacher.most_samples):
            script = self._draw(rng)
            if (slots_left := slots_left - script.length - PAGE_SLOTS) < 0:
                break
            scripts.append(script)
        return teacher.write(scripts)

    def _keep(self, samples: Sequence[Sample]) -> None:
        with self._lock:
            for sample in samples:
                sample.save(path := self._folder / f"{self.samples:08}.safetensors")
                self._bytes_left -= path.stat().st_size
                if self._bytes_left < 0 and self.samples:
                    return path.unlink()
                self.samples, self.tokens = self.samples + 1, self.tokens + len(sample.final.levels)
