"""`relay plan`: whether a model fits some machines, and how fast it would run on them."""

import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer
from typer import Argument, Option

from relay import options
from relay.cli.common.groups import with_groups
from relay.errors import UserError

if TYPE_CHECKING:
    from relay.model.checkpoint import Checkpoint
    from relay.model.draft_model import DraftModel

DEFAULT_CONTEXT = 512


@with_groups
def plan(
    serving: options.ServingOptions,
    model: Annotated[
        str,
        Argument(metavar="MODEL", help="As `relay serve` takes it, or a config.json or a GGUF header alone."),
    ],
    memory_gb: Annotated[float, Option(min=0.1, max=1e6, help="What a worker may use of each machine.")],
    machines: Annotated[
        int | None,
        Option("--machines", "--stages", min=1, help="In a ring.", show_default="one a hop, or the fewest"),
    ] = None,
    streams: Annotated[int, Option(min=1, max=10**7, help="How many run at once.")] = 1,
    context: Annotated[
        int | None,
        Option(min=1, help="The tokens that each stream holds.", show_default=str(DEFAULT_CONTEXT)),
    ] = None,
    hops_ms: Annotated[str, Option(help="The one-way delay of each hop round the ring, with commas.")] = "",
    threads: options.Threads = None,
    as_json: Annotated[bool, Option("--json", help="Print JSON.")] = False,
) -> None:
    """Say whether a model fits some machines, and time its shape on this one. It needs no weights."""
    from relay.backend.cores import cores
    from relay.forecast.report import Question, forecast
    from relay.forecast.words import in_words
    from relay.speculation.config import SpeculationConfig

    hops, outline = _delays_ms(hops_ms), _outline(model).quantized(serving.quantize, serving.kv_cache_dtype)
    if (threads or 0) > cores():
        raise UserError(f"this machine has {cores()} cores, so it cannot time --threads {threads}")
    drafts = SpeculationConfig.parse(serving.speculation).mode == "adaptive"
    question = Question(
        model=outline,
        draft=_draft_model(model, outline, serving) if drafts else None,
        serving=serving,
        memory_bytes=int(memory_gb * 1e9),
        machines=machines or len(hops) or None,
        streams=streams,
        context=context
        or min(DEFAULT_CONTEXT, serving.max_model_len or DEFAULT_CONTEXT, outline.config.context),
        wire_s=sum(hops) / 1000,
        threads=threads or min(cores(), options.MAX_DEFAULT_THREADS),
    )
    if sys.stderr.isatty():
        typer.echo("Timing a few layers; the first time, this compiles the kernels.", err=True)
    answer = forecast(question)
    typer.echo(msgspec.json.format(msgspec.json.encode(answer)) if as_json else "\n".join(in_words(answer)))


def _delays_ms(hops_ms: str) -> list[float]:
    try:
        kind = list[Annotated[float, msgspec.Meta(ge=0, le=60_000)]]
        return msgspec.convert(options.listed(hops_ms), kind, strict=False)
    except msgspec.ValidationError:
        raise UserError(f"--hops-ms takes milliseconds, such as 20,50,60,30, and not {hops_ms!r}") from None


def _outline(model: str) -> "Checkpoint":
    from relay.agent.host.preflight import hub_id_of
    from relay.model.checkpoint import TOY
    from relay.model.outline import open_outline

    if not (found := hub_id_of(model)):
        return open_outline(TOY if model == "toy" else Path(model))
    from relay.model.hub import outline_from_hub

    return outline_from_hub(found)


def _draft_model(model: str, served: "Checkpoint", serving: options.ServingOptions) -> "DraftModel | None":
    """The one that `relay serve` would keep memory for."""
    from relay.agent.host.preflight import hub_id_of
    from relay.agent.specs.draft_choice import pinned_sibling
    from relay.model.draft_model import as_sibling, open_draft_model, usable_draft_model

    named = serving.draft_model
    if named == options.NO_DRAFT_MODEL or serving.drafter:
        return None
    if named and hub_id_of(str(named)):
        return as_sibling(_outline(str(named)), served)._replace(origin="named")
    if named and (draft := open_draft_model(named, served, checks_tokens=False)):
        return draft._replace(origin="named")
    if sibling := pinned_sibling(model):
        return as_sibling(_outline(f"{sibling.repository}@{sibling.revision}"), served)._replace(
            origin="found"
        )
    return usable_draft_model(serving, served, lambda _: None)
