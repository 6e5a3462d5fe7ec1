"""The models that random runs use, and their true outputs."""

import atexit
import functools
import shutil
import tempfile
from bisect import bisect_left
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from relay.backend.layers import LayerRange
from relay.backend.reference import decode, whole_model
from relay.grammar.constraint import Clocks, Constraints
from relay.grammar.states import DeadEnd
from relay.model.checkpoint import Checkpoint, open_checkpoint
from relay.ring.messages import Job
from tools.random_model import CHARACTERS, LayerKinds, write_random_checkpoint

TINY_CHARACTERS = CHARACTERS.replace("XYZ", "[,]")  # So that it can write a list in JSON.


@functools.cache
def tiny_checkpoint(context: int = 512, kinds: LayerKinds = "attention", layers: int = 4) -> Checkpoint:
    """Small enough for thousands of runs, and sensitive to every slot. It has no drafters."""
    folder = Path(tempfile.mkdtemp(prefix="relay-simulator-"))
    atexit.register(shutil.rmtree, folder, ignore_errors=True)
    write_random_checkpoint(folder, context=context, kinds=kinds, layers=layers, characters=TINY_CHARACTERS)
    return open_checkpoint(folder)


@functools.cache
def toy_checkpoint() -> Checkpoint:
    return open_checkpoint()


@functools.lru_cache(maxsize=2)
def _whole(checkpoint: Checkpoint) -> LayerRange:
    return whole_model(checkpoint)


def unsplit(checkpoint: Checkpoint, job: Job) -> list[int]:
    return decode(_whole(checkpoint), job.prompt, job.sampling, job.max_tokens)


def unsplit_to_dead_end(checkpoint: Checkpoint, job: Job) -> list[int]:
    """If there are fewer than `max_tokens`, the next would have been a dead end."""

    def output(count: int) -> list[int] | None:
        with suppress(DeadEnd):
            return unsplit(checkpoint, replace(job, max_tokens=count))
        return None

    counts = range(1, job.max_tokens)
    return output(job.max_tokens) or output(bisect_left(counts, True, key=lambda n: output(n) is None)) or []


def timeless_constraints(checkpoint: Checkpoint) -> Constraints:
    """Grammars take no time here, so that a run is a function of its seed."""
    return Constraints(checkpoint, Clocks(wall_s=lambda: 0, processor_s=lambda: 0))
