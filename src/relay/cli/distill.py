"""`relay distill`: fit drafters to a model."""

import importlib.util
import math
import sys
import tempfile
import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from relay import options
from relay.errors import UserError

if TYPE_CHECKING:
    from relay.model.checkpoint import Checkpoint
    from relay.speculation.distill.recipe import Fit, Job


def distill(
    model: options.Model = None,
    out: Annotated[Path | None, typer.Option(help="By default beside the model, where workers look.")] = None,
    minutes: Annotated[float, typer.Option(min=0.01, help="About how long to take.")] = 60,
    stages: Annotated[int, typer.Option(min=2, help="How many stages the model will be split into.")] = 4,
    corpus: Annotated[
        list[Path] | None,
        typer.Option(exists=True, help="Text to take prompts from. By default, Python code."),
    ] = None,
    resume: Annotated[Path | None, typer.Option(help="Heads to train further, on fresh samples.")] = None,
    processes: options.Processes = None,
) -> None:
    """Fit drafters to a model, on text that it writes itself. Needs gigabytes of temporary files."""
    if model is None and out is None:
        raise UserError(
            "give --model; or --out, to fit heads to the toy without replacing those it ships with"
        )
    if importlib.util.find_spec("torch") is None:
        raise UserError(f"distilling needs PyTorch: {sys.executable} -m pip install torch")

    from relay.backend.cores import cores
    from relay.model.checkpoint import open_checkpoint
    from relay.speculation.distill.corpus import read_corpus
    from relay.speculation.distill.recipe import Job, choose_shape
    from relay.speculation.heads import default_path, load_heads

    checkpoint = open_checkpoint(model)
    config, out = checkpoint.config, out or default_path(checkpoint)
    if stages > config.layers:
        raise UserError(f"{config.layers} layers cannot fill {stages} stages")
    _check_writable(out)
    resumed = load_heads(checkpoint, resume) if resume else None
    shape = resumed.shape if resumed else choose_shape(config, early_layers=math.ceil(config.layers / stages))
    with tempfile.TemporaryDirectory(prefix="relay-distill-") as folder:
        job = Job(checkpoint.path, shape, Path(folder), 60 * minutes, processes or cores(), resumed)
        fit = _run(job, read_corpus(corpus or []), _chat_turn(checkpoint))
    fit.heads.save(checkpoint, out)
    typer.echo(
        f"{out}: {fit.heads.weights:,} weights, {fit.heads.weights / config.weights:.1%} of the model's"
    )
    typer.echo(
        f"hit rate on held-out samples: early head {fit.early_hit_rate:.2f}, late {fit.late_hit_rate:.2f}"
    )


def _check_writable(out: Path) -> None:
    """Now, and not after an hour's work."""
    if out.is_dir():
        raise UserError(f"{out} is a folder: give --out a file's name")
    try:
        tempfile.TemporaryFile(dir=out.parent).close()
    except OSError as error:
        raise UserError(f"cannot write {out}: {error.strerror}") from None


def _chat_turn(checkpoint: "Checkpoint") -> str | None:
    """A user's request as the model's chat template lays it out, if it has one."""
    from relay.gateway.api.bodies import Message
    from relay.gateway.api.chat_template import ChatTemplate
    from relay.speculation.distill.corpus import REQUEST

    if checkpoint.chat_template is None:
        return None
    template = ChatTemplate(checkpoint.chat_template, checkpoint.special_tokens)
    return template.render([Message(role="user", content=REQUEST)], add_generation_prompt=True)


def _run(job: "Job", corpus: str, chat: str | None) -> "Fit":
    from rich.console import Console
    from rich.progress import BarColumn, Progress, TimeElapsedColumn

    from relay.speculation.distill import recipe

    with Progress(
        "{task.description}", BarColumn(), TimeElapsedColumn(), console=Console(stderr=True)
    ) as bar:
        task, started_s = bar.add_task("starting", total=job.seconds), time.monotonic()

        def report(news: str) -> None:
            bar.update(
                task, description=news, completed=min(time.monotonic() - started_s, 0.99 * job.seconds)
            )

        return recipe.distill(job, corpus, chat, report)
