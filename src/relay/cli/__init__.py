"""The `relay` command. Each subcommand has a module, and imports what is heavy only when it runs."""

import sys
from importlib.metadata import version
from typing import Annotated

import typer

from relay.cli.bench import bench
from relay.cli.distill import distill
from relay.cli.fault import fault
from relay.cli.gateway import gateway
from relay.cli.join import join, remove, token
from relay.cli.reference import reference
from relay.cli.serve import serve
from relay.cli.status import status
from relay.cli.talk import chat, complete
from relay.cli.up import up
from relay.cli.worker import worker
from relay.errors import UserError

app = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)


def _show_version(asked: bool) -> None:
    if asked:
        typer.echo(f"relay {version('relay-wan')}")
        raise typer.Exit


@app.callback()
def relay(
    _: Annotated[bool, typer.Option("--version", callback=_show_version, help="Show the version.")] = False,
) -> None:
    """One language model, split across cities, made fast by speculative decoding."""


app.command()(serve)
app.command()(join)
app.command()(token)
app.command()(remove)
app.command()(up)
app.command(hidden=True)(worker)
app.command(hidden=True)(gateway)
app.command()(status)
app.command()(complete)
app.command()(chat)
app.command()(reference)
app.command()(distill)
app.command()(bench)
app.add_typer(fault, name="fault")


def main(commands: typer.Typer = app, name: str = "relay") -> None:
    from relay.model.errors import CheckpointError
    from relay.transport.tls import CredentialsError

    try:
        commands(prog_name=name)
    except (UserError, CheckpointError, CredentialsError) as error:
        sys.exit(f"relay: {error}")
