"""`relay drain`: take a node out of service without stopping it."""

from typing import Annotated

import typer
from typer import Argument

from relay.cli.common.admin import Cluster
from relay.cli.common.groups import with_groups


@with_groups
def drain(node: Annotated[str, Argument(help="As `relay status` names it.")], cluster: Cluster) -> None:
    """Return once a node holds no stage and no stream. It takes no more until it is restarted."""
    cluster.call("POST", "drain", dict[str, str], {"node": node})
    typer.echo(f"{node} holds no stage and no stream, and takes none until it is restarted.")
