"""The options by which a worker or a gateway joins a cluster."""

from pathlib import Path
from typing import Annotated

from typer import Option

EVERY_ADDRESS = ("0.0.0.0", "::")

Name = Annotated[str, Option(help="This node's name, unique in the cluster.")]
Site = Annotated[str, Option(help="The city or data centre that it is in.")]
Etcd = Annotated[str, Option(help="etcd's client URLs, separated by commas.")]
TlsDir = Annotated[Path, Option(help="This node's certificate, from `relay init`.")]
Advertise = Annotated[str | None, Option(help="HOST:PORT, if it is not reached where it listens.")]
Proxy = Annotated[str | None, Option(help="An HTTP CONNECT proxy to dial through, as HOST:PORT.")]
