"""The models that random runs use, and their true outputs."""

import atexit
import functools
import shutil
import tempfile
from pathlib import Path

from relay.backend.layers import LayerRange
from relay.backend.reference import decode, whole_model
from relay.grammar.constraint import Clocks, Constraints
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


def timeless_constraints(checkpoint: Checkpoint) -> Constraints:
    """Grammars take no time here, so that a run is a function of its seed."""
    return Constraints(checkpoint, Clocks(wall_s=lambda: 0, processor_s=lambda: 0))
