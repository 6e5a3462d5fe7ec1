"""`relay init`: the certificates by which a cluster's nodes know each other."""

import re
from pathlib import Path
from typing import Annotated

import typer
from typer import Argument, Option

from relay.errors import UserError


def init(
    names: Annotated[list[str], Argument(help="Workers, gateways and etcd members to issue for.")],
    tls_dir: Annotated[Path, Option(help="Holds the authority, and a folder for each name.")] = Path("tls"),
    host: Annotated[
        list[str] | None, Option(help="A name or address that an etcd member is reached by. Repeatable.")
    ] = None,
) -> None:
    """Issue a certificate for each node, from an authority that is made the first time."""
    from relay.transport.certificates import issue

    for name in names:
        if not re.fullmatch(r"\w[\w.-]{0,62}", name):
            raise UserError(f"{name!r} cannot name a node; use letters, digits, dots and dashes")
    for name in names:
        try:
            typer.echo(issue(tls_dir, name, host or []).directory)
        except (OSError, ValueError) as error:
            raise UserError(f"cannot issue a certificate in {tls_dir}: {error}") from None
    typer.echo(f"Give each node its own folder as --tls-dir. Keep {tls_dir / 'ca-key.pem'} off the nodes.")
