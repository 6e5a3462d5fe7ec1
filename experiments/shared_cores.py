"""How much of its speed does a stage keep, when a busy loop competes for each of its cores?

    taskset -c 0-7 python -m experiments.shared_cores MODEL.gguf

The busy loops are its equals: they have the same priority and session. Half would be a fair share.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

import numpy as np

from relay.backend.interface import Rows
from relay.backend.layers import LayerRange, set_threads
from relay.model.checkpoint import open_checkpoint

SPAN_S = 1.5
STEP_ROWS = 8, 64, 256


def rows_per_s(model: LayerRange, count: int) -> float:
    sequence, _ = model.open(count, [])
    slots, states = np.arange(count, dtype=np.int32), np.ones((count, model.width), np.float32)
    began_s, steps = time.monotonic(), 0
    while time.monotonic() < began_s + SPAN_S:
        model.run(Rows(np.full_like(slots, sequence), slots, np.ones_like(slots)), states)
        steps += 1
    model.close(sequence)
    return steps * count / (time.monotonic() - began_s)


def main() -> None:
    checkpoint, cores = open_checkpoint(Path(sys.argv[1])), os.sched_getaffinity(0)
    model = LayerRange(checkpoint, range(1, 1 + max(checkpoint.config.layers // 4, 1)), 4096)
    set_threads(len(cores))
    rows_per_s(model, 1)
    alone = [rows_per_s(model, count) for count in STEP_ROWS]
    loops = [subprocess.Popen([sys.executable, "-c", "while True: pass"]) for _ in cores]
    try:
        for loop, core in zip(loops, cores, strict=True):
            os.sched_setaffinity(loop.pid, {core})
        beside = [rows_per_s(model, count) for count in STEP_ROWS]
    finally:
        for loop in loops:
            loop.kill()
    for count, own, shared in zip(STEP_ROWS, alone, beside, strict=True):
        print(
            f"{count:3} rows a step: {own:6.0f} rows/s alone, {shared:6.0f} beside them: {shared / own:.2f}"
        )


if __name__ == "__main__":
    main()
