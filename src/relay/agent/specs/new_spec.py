"""The spec that `relay model add` or `replace` asks for, after the checks that `relay serve` would make."""

from dataclasses import replace
from pathlib import Path
from typing import NamedTuple

from msgspec import structs

from relay.agent.host.preflight import check_serving, find_model
from relay.agent.specs.cluster_spec import write_spec
from relay.agent.specs.draft_choice import fetch_sibling, with_draft_model
from relay.cluster.joining.replica import Replica
from relay.control.changes.commands import ServeModel
from relay.control.changes.config import dashed
from relay.control.changes.precedence import ONLY_FLAGS
from relay.control.changes.recipes import Recipe
from relay.errors import UserError
from relay.model.errors import CheckpointError
from relay.options import ServingOptions
from relay.system.disk import is_in_a_fetched_model
from relay.system.terminal import Notes, Terminal

_SHAPE_ANSWERS = (
    "chat_template",
    "quantize",
    "kv_cache_dtype",
    "max_model_len",
    "override_generation_config",
)


class NewSpec(NamedTuple):
    replica: Replica
    kept: tuple[str, ...]  # Flags that no command can give stay with the weights that they were given for.
    notes: tuple[str, ...] = ()  # For the operator.


def spec_for(
    asked: ServeModel,
    names: tuple[str, ...],
    base: Recipe,
    stamp: int,
    replaced: Replica | None = None,
    *,
    is_added: bool,
) -> NewSpec:
    """Settings that suit any model are the `base`'s. Raises UserError."""
    try:
        replica, kept, _ = _write(asked, names, base, stamp, replaced, notes := Notes(), is_added=is_added)
    except (CheckpointError, OSError) as error:
        raise UserError(str(error)) from None
    unset = (
        name for name in _SHAPE_ANSWERS if getattr(replica.serving, name) == getattr(ServingOptions, name)
    )
    dropped = [name for name in unset if base.flags[name] != getattr(ServingOptions, name)]
    if dropped and not is_added:
        notes.say(f"It is served without {' and '.join(f'--{dashed(x)}' for x in dropped)}, unlike the last.")
    return NewSpec(replica, kept, tuple(notes.lines))


def check_options(replica: Replica) -> None:
    """Blocks. Raises UserError."""
    try:
        if replica.is_original and not replica.is_intact():  # The new pool would give other tokens, or none.
            model = replica.original(replica.spec.model)
            raise UserError(f"{model} has changed or gone; put it back, or run `relay model replace`")
        serving = replace(replica.serving, draft_model=None, drafter=None)  # These may have gone.
        check_serving(replica.open(), serving, replica.spec.layout.stages, lambda _: None)
    except (CheckpointError, OSError) as error:
        raise UserError(str(error)) from None


def _write(
    asked: ServeModel,
    names: tuple[str, ...],
    base: Recipe,
    stamp: int,
    replaced: Replica | None,
    notes: Terminal,
    *,
    is_added: bool,
) -> NewSpec:
    draft_model, template = (
        Path(each) if each else None for each in (asked.draft_model, asked.chat_template)
    )
    for path in filter(None, [Path(asked.model), draft_model, template]):
        if is_in_a_fetched_model(path):
            raise UserError(f"{path} is Relay's own copy, which it may delete; copy it out")
    checkpoint, _ = find_model(asked.model, notes, base.places.values())
    layout, serving = base.layout, base.serving
    if is_added:
        layout, serving = (
            structs.replace(layout, stages=1, rings=None, sites=()),
            replace(serving, standby=False),
        )
    if (layers := checkpoint.config.layers) < layout.stages and not asked.stages:
        notes.say(f"{checkpoint.title} has only {layers} layers, so --stages is {layers} from now on.")
    layout = structs.replace(layout, stages=asked.stages or min(layout.stages, layers))
    is_named_by_file = serving.served_model_name is None and names == (checkpoint.name,)
    kept = ONLY_FLAGS if replaced and replaced.spec.digests == checkpoint.digests() else ()
    given = serving if kept else ServingOptions()
    serving = replace(
        serving,
        served_model_name=None if is_named_by_file else ",".join(names),
        draft_model=draft_model,
        chat_template=template,
        quantize=asked.quantize,
        kv_cache_dtype=asked.kv_cache_dtype,
        max_model_len=asked.max_model_len,
        drafter=given.drafter if given.drafter and given.drafter.exists() else None,
        draft_choice=None,
        override_generation_config=given.override_generation_config,
    )
    sibling = fetch_sibling(asked.model, serving, layout.stages)
    serving = with_draft_model(serving, checkpoint, layout.stages, notes, base.places.values(), sibling)
    check_serving(checkpoint, serving, layout.stages, notes.say)
    return NewSpec(
        structs.replace(write_spec(checkpoint, serving, layout, stamp, notes), is_vetted=True), kept
    )
