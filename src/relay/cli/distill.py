"""`relay distill`: fit a drafter to a model."""

import importlib.util
import json
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from relay import options
from relay.cli.common.client_options import ApiKey, tidied
from relay.cli.status import fetch_status
from relay.errors import UserError
from relay.system.disk import check_replaceable, is_in_a_fetched_model
from relay.system.processes import temporary_folder

if TYPE_CHECKING:
    from relay.model.checkpoint import Checkpoint
    from relay.speculation.drafters.distilled.file import DrafterFile
    from relay.speculation.drafters.distilled.training.chats import Template
    from relay.speculation.drafters.distilled.training.recipe import Outcome

LINE_EVERY_S = 30.0  # Where there is no terminal to draw a bar on.


def distill(
    model: Annotated[
        str | None, typer.Option(help="A Hugging Face folder, GGUF file or Hub id.", show_default="the toy")
    ] = None,
    minutes: Annotated[float, typer.Option(min=0.01, help="About how long to take.")] = 20,
    stages: Annotated[int, typer.Option(min=2, help="How many stages the model will be split into.")] = 4,
    quantize: options.Quantize = None,
    kv_cache_dtype: options.KvCacheDtype = "auto",
    corpus: Annotated[
        list[Path] | None,
        typer.Option(
            exists=True, help="Files or folders of your own to learn from, besides the model's own chats."
        ),
    ] = None,
    # The cluster samples the text, which for an 8B takes 230 core-hours. For SmolLM2 it gave 1.1 million
    # tokens in 20 minutes, against 0.93 million alone; a larger model's gain was not measured. Unset because
    # it needs a running cluster, and loads it. Set it for a model that is too large or too slow here. See
    # journal/distilling.md.
    url: Annotated[
        str | None, typer.Option(help="Learn through this running cluster, and fit its split.")
    ] = None,
    api_key: ApiKey = None,
    streams: Annotated[int, typer.Option(min=1, help="With --url: the requests to keep in flight.")] = 128,
    out: Annotated[Path | None, typer.Option(help="By default beside the model, where workers look.")] = None,
    cores: Annotated[int | None, typer.Option(min=1, show_default="all")] = None,
) -> None:
    """Fit a drafter to a model. A cluster that serves the model takes it up at once.

    Give the --stages, --quantize and --kv-cache-dtype that it is served with: they decide the split to fit.

    The model runs split into stages, so no process holds all of it. Its samples take gigabytes in TMPDIR.
    """
    if model in (None, "toy") and out is None:
        raise UserError("give --model; or --out, to fit a drafter to the toy without replacing its own")
    if importlib.util.find_spec("torch") is None:
        raise UserError(f"distilling needs PyTorch: {sys.executable} -m pip install torch")
    end_s = time.monotonic() + 60 * minutes

    from relay.agent.host.preflight import find_model
    from relay.backend.cores import cores as all_cores
    from relay.backend.layers import set_threads
    from relay.model.checkpoint import TOY
    from relay.model.relatives import published_sibling
    from relay.speculation.drafters.distilled.file import default_path
    from relay.speculation.drafters.distilled.training import recipe
    from relay.speculation.drafters.distilled.training.cluster import ClusterTeacher
    from relay.speculation.drafters.distilled.training.corpus import read_corpus
    from relay.speculation.drafters.distilled.training.syllabus import Syllabus
    from relay.system.terminal import Terminal
    from relay.worker.warm import warm

    (checkpoint, hub_id), cores = find_model(model or "toy", Terminal()), cores or all_cores()
    config, out, url = checkpoint.config, out or default_path(checkpoint), url and tidied(url)
    _check_writable(out)
    served = checkpoint.quantized(quantize, kv_cache_dtype)
    name, split = _served_at(url, api_key, checkpoint) if url else ("", _default_split(served, stages))
    shape = recipe.choose_shape(config, len(split[0]), 60 * minutes * cores)
    template = (
        None if checkpoint.path == TOY else _template(checkpoint)
    )  # The toy was never trained on conversations.
    syllabus = Syllabus(checkpoint, read_corpus(corpus or []), template, is_own_corpus=bool(corpus))
    warm()  # Or each process would compile the kernels for itself.
    set_threads(cores)
    headers = {"Authorization": f"Bearer {api_key}"} if api_key else {}
    with temporary_folder("-relay-distill") as folder, _progress(end_s) as report:
        job = recipe.Distillation(checkpoint, shape, folder, 60 * minutes, end_s, cores)
        teachers = (
            [ClusterTeacher(checkpoint, len(split[0]), url, name, headers)] * streams
            if url
            else recipe.local_teachers(job, split)
        )
        outcome = recipe.distill(job, teachers, syllabus, report, partial(_rival, checkpoint, out))
    out, weights = _save(outcome, out), shape.weights(config)
    typer.echo(f"{out}: {weights:,} weights, {weights / config.weights:.1%} of the model's.")
    _tell_hit_rates(outcome)
    if sibling := published_sibling(hub_id or checkpoint.name):
        typer.echo(
            f"A sibling costs more, but may hit more. To prefer it: --draft-model {sibling.repository}"
        )


def _tell_hit_rates(outcome: "Outcome") -> None:
    drafter, own, retrieval, _ = outcome
    layers = drafter.label.shape.first_layers
    typer.echo(f"After {layers} layers, its hit rate on unseen requests is {own.overall:.3f}.")
    typer.echo(f"Without the file, drafts come by retrieval, at {retrieval.overall:.2f}.")
    for kind, rate in own.by_kind.items():
        name, tokens = kind.name.replace("_", " ").lower(), own.tokens[kind]
        typer.echo(f"  {name}: {rate:.2f} against {retrieval.by_kind[kind]:.2f}, on {tokens:,} tokens")
    if own.overall <= retrieval.overall:
        typer.echo(
            "Retrieval is better: take longer, or delete the file and restart any ring that has taken it up."
        )


def _rival(checkpoint: "Checkpoint", out: Path) -> "DrafterFile | None":
    """The drafter that is there, if it was fitted to the same model. It can draft on any split."""
    from relay.model.checkpoint import CheckpointError
    from relay.speculation.drafters.distilled.file import read_drafter

    with suppress(CheckpointError):
        return read_drafter(checkpoint, out)
    return None


def _save(outcome: "Outcome", out: Path) -> Path:
    """The better drafter gets the name, and the other is kept beside it. Returns where the new one is."""
    from relay.speculation.drafters.distilled.file import is_drafter, keep_copy, unused_name_beside

    drafter, own, _, rival = outcome
    try:
        if rival and rival.overall > own.overall:
            typer.echo(f"{out} stays, since its hit rate on the same text is {rival.overall:.3f}.")
            out = unused_name_beside(out)
        elif out.is_file() and is_drafter(out):
            typer.echo(f"The drafter that was there is now {keep_copy(out)}.")
        elif out.exists() and out.stat().st_size:
            typer.echo(f"{out} has meanwhile become something else, and is left alone.")
            out = unused_name_beside(out)
        drafter.save(out)
    except OSError as error:
        raise UserError(f"cannot write {out}: {error.strerror}") from None
    return out


def _default_split(checkpoint: "Checkpoint", stages: int) -> list[range]:
    from relay.control.planner.footprint import footprint_of
    from relay.control.planner.settings import Settings
    from relay.control.planner.sizing import default_split

    if stages > (layers := checkpoint.config.layers):
        raise UserError(f"{layers} layers cannot fill {stages} stages")
    footprint = footprint_of(checkpoint, stages, is_distilled=True)
    return default_split(Settings(layers=layers, fingerprint="", stages=stages, footprint=footprint))


def _served_at(url: str, api_key: str | None, checkpoint: "Checkpoint") -> tuple[str, list[range]]:
    """The name under which the cluster serves those weights, and the split of its first ring."""
    whole = json.loads(fetch_status(url, api_key))
    named = {pool["id"]: pool["model"] for pool in whole["pools"] if pool["is_named"]}
    models = (json.loads(fetch_status(url, api_key, id)) for id in named) if len(named) > 1 else [whole]
    names = " and ".join(sorted({whole["model"], *named.values()}))
    problem = f"serves {names}, with other weights than --model"
    for status in (each for each in models if f"weights={checkpoint.digest()}" in each["fingerprint"]):
        stages = [node for node in status["nodes"] if node["layers"]]
        split = [range(*node["layers"]) for node in stages if node["ring"] == stages[0]["ring"]]
        if len(split) > 1:
            return status["model"], split
        problem = "has no ring of two stages or more, which alone use a drafter"
    raise UserError(f"the cluster at {url} {problem}")


def _check_writable(out: Path) -> None:
    """Now, and not after an hour's work."""
    from relay.speculation.drafters.distilled.file import is_drafter

    if out.is_dir():
        raise UserError(f"{out} is a folder: give --out a file's name")
    if is_in_a_fetched_model(out):
        raise UserError(f"{out} is in a state folder, where Relay would delete it; copy the model out first")
    check_replaceable(out, "a drafter", is_drafter)
    try:
        tempfile.TemporaryFile(dir=out.parent).close()
    except OSError as error:
        raise UserError(f"cannot write {out}: {error.strerror}") from None


def _template(checkpoint: "Checkpoint") -> "Template | None":
    """Conversations as the front words them, if the model has a chat template that takes them."""
    from relay.front.prompt.chat_template import ChatTemplate
    from relay.front.prompt.rewording import fit
    from relay.gateway.errors import ApiError
    from relay.grammar.calls.formats import MARKS, CallFormat
    from relay.model.chat_templates import DEFAULT, TOOL_USE
    from relay.speculation.drafters.distilled.training.chats import Chats, Json, Template

    if DEFAULT not in (sources := checkpoint.chat_templates):
        return None
    plain, with_tools = (
        ChatTemplate(sources.get(name, sources[DEFAULT]), checkpoint.special_tokens)
        for name in (DEFAULT, TOOL_USE)
    )

    def prompt(turns: list[Json], tools: list[Json]) -> str:
        variables = {"add_generation_prompt": True}
        return fit(with_tools if tools else plain, turns, tools, variables).prompt(turns, tools, variables)

    marks = MARKS[with_tools.call_format or CallFormat.TAGGED_JSON]
    template = Template(prompt, marks.begin + marks.call)
    try:
        Chats(template, checkpoint.tokenizer(), ()).word_each_kind_of_turn()
    except ApiError as error:
        typer.echo(f"It will learn from no chats, only from plain text ({error}).")
        return None
    return template


@contextmanager
def _progress(end_s: float) -> Iterator[Callable[[str], None]]:
    from rich.console import Console
    from rich.progress import BarColumn, Progress

    console, began_s = Console(stderr=True, highlight=False), time.monotonic()
    line_s = began_s + LINE_EVERY_S
    with Progress(BarColumn(), "{task.description}", console=console, disable=not console.is_terminal) as bar:
        task = bar.add_task("starting", total=max(end_s - began_s, 1))

        def report(news: str) -> None:
            nonlocal line_s
            now_s = time.monotonic()
            line = f"{max(end_s - now_s, 0) / 60:.1f} minutes left: {news}"
            bar.update(task, description=line, completed=now_s - began_s)
            if bar.disable and now_s >= line_s:
                line_s = now_s + LINE_EVERY_S
                console.out(line)

        yield report
