"""`relay model`: list, add, replace and remove the models that a running cluster serves."""

import sys
import time
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Annotated, Any

import typer
from msgspec import Struct, structs
from typer import Argument, Option

from relay import options
from relay.cli.common.admin import Cluster, RefusalError, Reply
from relay.cli.common.groups import with_groups
from relay.cli.common.tables import AsJson, json_text, table
from relay.control.changes.commands import DOWNTIME, NameModel, PoolInfo, ServeModel
from relay.errors import UserError

LOOK_EVERY_S = 0.25
PATIENCE_S = 120.0  # For gateways to answer, or to follow a switch. The change goes on without us.

model = typer.Typer(no_args_is_help=True, help="List, add, replace and remove the cluster's models.")

Model = Annotated[
    str, Argument(metavar="MODEL", help="`toy`, a Hub id, or a GGUF file or folder on the gateway's machine.")
]
Name = Annotated[str, Argument(help="What clients call the model.")]
# There is no gain to measure. Off because it may stop the service for a while. Turn it on in a script for a
# cluster that has machines for only one ring. See journal/pools.md.
Yes = Annotated[bool, Option("--yes", help="Go ahead even if that takes downtime.")]


@dataclass(frozen=True, kw_only=True)
class ModelOptions:
    """As for `relay serve`. They belong to one model, so its replacement does not inherit them."""

    draft_model: options.DraftModel = None
    chat_template: Annotated[Path | None, Option(help="In Jinja or JSON.", show_default="the model's")] = None
    quantize: options.Quantize = None
    kv_cache_dtype: options.KvCacheDtype = "auto"
    max_model_len: options.MaxModelLen = None


@model.command("list")
@with_groups
def list_models(cluster: Cluster, as_json: AsJson = False) -> None:
    """Show each pool: its model, its machines, and what it waits for."""
    pools = cluster.call("GET", "models", list[PoolInfo])
    heads = "name", "state", "model", "stages", "machines", "pool", "waiting"
    typer.echo(json_text(pools) if as_json else table(heads, map(_row, pools)))


@model.command()
@with_groups
def add(
    served: Model,
    cluster: Cluster,
    more: ModelOptions,
    name: Annotated[str, Option(help="What clients are to call it. Separate several with commas.")],
    stages: Annotated[int, Option(min=1, help="Machines to split it across.")] = 1,
) -> None:
    """Serve a model beside the others, on machines that are free. Returns once it serves."""
    await_service(cluster, cluster.call("POST", "models", PoolInfo, _request(name, served, stages, more)))


@model.command()
@with_groups
def replace(
    name: Name,
    served: Model,
    cluster: Cluster,
    more: ModelOptions,
    stages: Annotated[
        int | None, Option(min=1, help="Machines to split it across.", show_default="as many as now")
    ] = None,
    yes: Yes = False,
) -> None:
    """Serve another model under a name. Returns once new requests get it. Open streams finish on the old."""
    request = structs.replace(_request(name, served, stages, more), allow_downtime=yes)
    await_service(cluster, with_consent(cluster, "models/replace", PoolInfo, request))


@model.command()
@with_groups
def remove(name: Name, cluster: Cluster) -> None:
    """Stop serving a model. Its open streams finish, and then its machines go to the oldest model."""
    _settled(cluster, cluster.call("POST", "models/remove", PoolInfo, NameModel(name=name, wait=False)))
    typer.echo(f"{name} takes no new requests. Its machines move on once its streams have ended.")


@model.command()
@with_groups
def cancel(name: Name, cluster: Cluster) -> None:
    """Give up a model that is being added, or that is to replace this one. Its machines go back."""
    cluster.call("POST", "models/cancel", PoolInfo, NameModel(name=name))
    typer.echo(f"The change of {name} is given up.")


def with_consent(cluster: Cluster, path: str, reply: type[Reply], request: Struct) -> Reply:
    """Post a request that has `allow_downtime`, and ask the operator if it proves to need that."""
    try:
        return cluster.call("POST", path, reply, request)
    except RefusalError as refusal:
        if refusal.code != DOWNTIME:
            raise
        if not sys.stdin.isatty():
            raise UserError(f"{refusal}; to go ahead, add --yes") from None
        typer.confirm(f"So far {refusal}. Go ahead?", abort=True, err=True)
    return cluster.call("POST", path, reply, structs.replace(request, allow_downtime=True))


def _request(name: str, served: str, stages: int | None, more: ModelOptions) -> ServeModel:
    given: dict[str, Any] = {
        key: _placed(str(each)) if isinstance(each, Path) else each for key, each in asdict(more).items()
    }
    return ServeModel(name=name, model=_placed(served), stages=stages, wait=False, **given)


def _placed(name: str) -> str:
    """The gateway has another working folder."""
    path = Path(name).expanduser()
    return str(path.absolute()) if name not in ("", "toy", "none") and path.exists() else name


def await_service(cluster: Cluster, pool: PoolInfo) -> None:
    for note in pool.notes:
        typer.echo(note, err=True)
    if (pool := _settled(cluster, pool)).state != "serving":
        raise UserError(pool.why_not_serving)
    typer.echo(f"New requests for {pool.names[0]} get {pool.model}, from the pool {pool.pool}.")


def _settled(cluster: Cluster, pool: PoolInfo) -> PoolInfo:
    """Any gateway can tell, so this outlives the one that took the command."""
    told, heard_s = None, time.monotonic()
    while not pool.is_settled:
        if sys.stderr.isatty() and pool.detail and told != (told := pool.detail):
            typer.echo(f"{pool.names[0]}: {told}", err=True)
        time.sleep(LOOK_EVERY_S)
        try:
            trouble = (pool := cluster.call("GET", f"models/{pool.pool}", PoolInfo)).detail
            heard_s = time.monotonic() if pool.state == "starting" or pool.is_settled else heard_s
        except UserError as error:
            trouble = str(error)
        if time.monotonic() - heard_s > PATIENCE_S:
            raise UserError(f"the change is recorded, but not confirmed ({trouble}); see `relay model list`")
    return pool


def _row(pool: PoolInfo) -> tuple[str, ...]:
    known = pool.state, pool.model or "-", str(pool.stages or "-"), str(pool.machines), pool.pool
    return ",".join(pool.names), *known, pool.detail or ""
