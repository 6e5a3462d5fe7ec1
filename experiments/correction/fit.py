"""Distil a head for a middle stage, by the recipe of `relay distill`.

    python -m experiments.correction.fit OUT.safetensors LAYERS MLP,MLP [MINUTES [PROCESSES]]

It is an early head that reads more layers' output and never hears from the tail.
"""

import sys
import tempfile
from pathlib import Path

from msgspec.structs import replace

from relay.guess.distill import lessons, recipe
from relay.guess.distill.corpus import read_corpus
from relay.model.checkpoint import open_checkpoint

_fed_lesson = lessons.plain_lesson


def _unfed_lesson(*arguments) -> lessons.Lesson:
    lesson = _fed_lesson(*arguments)
    lesson.fed[:] = False
    return lesson


lessons.plain_lesson = _unfed_lesson  # On import, so that the processes that the recipe spawns have it too.


def main(out: Path, layers: int, mlps: tuple[int, ...], minutes: int = 10, processes: int = 2) -> None:
    toy = open_checkpoint()
    shape = replace(recipe.choose_shape(toy.config, layers), early_mlps=mlps, table_width=1, late_mlp=16)
    with tempfile.TemporaryDirectory() as folder:
        job = recipe.Job(toy.path, shape, Path(folder), 60 * minutes, processes)
        fit = recipe.distill(job, read_corpus([]), None, lambda _: None)
    fit.heads.save(toy, out)
    print(f"{out}: hit rate {fit.early_hit_rate:.3f} on held-out samples")


if __name__ == "__main__":
    path, depth, widths, *effort = sys.argv[1:]
    main(Path(path), int(depth), tuple(map(int, widths.split(","))), *map(int, effort))
