"""The `relay` command. Only the subcommand that runs is imported, so no node ever loads the testbed."""

import os
import sys
from collections.abc import Iterable
from importlib import import_module
from importlib.metadata import version
from pathlib import Path
from typing import Annotated

import typer

from relay.errors import UserError, first_of

_FOR_OPERATORS = (
    "serve",
    "join",
    "token",
    "drain",
    "remove",
    "keys",
    "model",
    "config",
    "up",
    "status",
    "complete",
    "chat",
)
_NODES = ("worker", "gateway", "front", "accounts")  # Agents start these.
_FOR_TENANTS = ("tenants", "usage", "explain")
COMMANDS = (*_FOR_OPERATORS, *_FOR_TENANTS, "reference", "distill", "bench", "fault", *_NODES)
_MODULES = {"token": "join", "remove": "join", "complete": "talk", "chat": "talk"}  # Others have their own.
# Children get only flags, so these alone read the environment: `--state-dir` is RELAY_STATE_DIR.
_READ_THE_ENVIRONMENT = ("serve", "join")
_NUMBAS_SETTINGS = ".numba_config.yaml"  # Numba always reads it, and cannot be told not to.


def _show_version(asked: bool) -> None:
    if asked:
        typer.echo(f"relay {version('relay-wan')}")
        raise typer.Exit


def relay(
    _: Annotated[bool, typer.Option("--version", callback=_show_version, help="Show the version.")] = False,
) -> None:
    """One language model, split across cities, made fast by speculative decoding."""


def build_app(names: Iterable[str] = COMMANDS) -> typer.Typer:
    app = typer.Typer(
        callback=relay, no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False
    )
    for name in names:
        command = getattr(import_module(f"relay.cli.{_MODULES.get(name, name)}"), name)
        if isinstance(command, typer.Typer):
            app.add_typer(command, name=name)
        else:
            settings = {"auto_envvar_prefix": "RELAY"} if name in _READ_THE_ENVIRONMENT else None
            app.command(hidden=name in _NODES, context_settings=settings)(command)
    return app


def _distrust_current_folder() -> None:
    """It may be a downloaded model's, so nothing in it may choose what code runs."""
    os.environ["PYTHONSAFEPATH"] = "1"  # For the children that a library starts, as `multiprocessing` does.
    if Path(_NUMBAS_SETTINGS).exists():
        raise UserError(
            f"{_NUMBAS_SETTINGS} in the current folder would choose where compiled code is loaded from; "
            "run this from another folder"
        )


def _open_closed_streams() -> None:
    """A daemon may be started without them, and its first sockets would then take their numbers."""
    for descriptor, name in enumerate(("stdin", "stdout", "stderr")):
        if getattr(sys, name) is None:
            os.dup2(os.open(os.devnull, os.O_RDWR), descriptor)
            os.set_inheritable(descriptor, True)
            setattr(sys, name, os.fdopen(descriptor, "w" if descriptor else "r", closefd=False))


def main(commands: typer.Typer | None = None, name: str = "relay") -> None:
    _open_closed_streams()
    from relay.model.errors import CheckpointError
    from relay.transport.tls import CredentialsError

    try:
        _distrust_current_folder()
        (commands or build_app(set(sys.argv[1:2]).intersection(COMMANDS) or COMMANDS))(prog_name=name)
    except (UserError, CheckpointError, CredentialsError) as error:
        sys.exit(f"relay: {error}")
    except ExceptionGroup as errors:
        if errors.split(UserError)[1]:
            raise
        sys.exit(f"relay: {first_of(errors)}")
