"""`relay config`: show and change a running cluster's settings."""

from collections.abc import Sequence
from typing import Annotated

import typer
from typer import Argument, Option

from relay.cli.common.admin import Cluster
from relay.cli.common.groups import with_groups
from relay.cli.common.tables import AsJson, json_text, table
from relay.cli.model import Yes, await_service, with_consent
from relay.control.changes.config import ConfigChange, SetConfig, Setting, Value, typed
from relay.errors import UserError

config = typer.Typer(no_args_is_help=True, help="Show and change the cluster's settings, while it serves.")


@config.command("list")
@with_groups
def list_settings(cluster: Cluster, as_json: AsJson = False) -> None:
    """Show every setting that `relay config set` takes."""
    found = cluster.call("GET", "config", list[Setting])
    typer.echo(json_text(found) if as_json else _table(found))


@config.command("set")
@with_groups
def set_settings(
    settings: Annotated[
        list[str], Argument(metavar="NAME=VALUE...", help="Such as max-queue-s=10. No VALUE is the default.")
    ],
    cluster: Cluster,
    model: Annotated[str | None, Option(help="Whose setting it is, if there are several models.")] = None,
    yes: Yes = False,
) -> None:
    """Change flags of `relay serve` that change no token. Returns once they hold."""
    if bare := [each for each in settings if "=" not in each]:
        raise UserError(f"{bare[0]!r} has no value; write NAME=VALUE with no spaces, as in max-queue-s=10")
    given: dict[str, Value] = {name: value for name, _, value in (each.partition("=") for each in settings)}
    request = SetConfig(given, model, allow_downtime=yes, wait=False)
    change = with_consent(cluster, "config", ConfigChange, request)
    if change.pool:
        await_service(cluster, change.pool)
    typer.echo(_table(change.settings))


def _table(found: Sequence[Setting]) -> str:
    return table(
        ("setting", "value", "model"),
        ((each.name, typed(each.value), each.model or "all") for each in found),
    )
