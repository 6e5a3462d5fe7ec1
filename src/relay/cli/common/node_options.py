"""What `relay up`, `serve` and `join` tell the worker, gateway and front processes that they start."""

from pathlib import Path
from typing import Annotated

from typer import Option

Name = Annotated[str, Option(help="This node's name, unique in the cluster.")]
Site = Annotated[str, Option(help="The city or data centre that it is in.")]
TlsDir = Annotated[Path, Option(help="This node's certificate.")]
Advertise = Annotated[str | None, Option(help="Where others reach it, if not where it listens.")]
Replica = Annotated[Path | None, Option(help="The agent's record of the model's files, in place of --model.")]
NodeConfig = Annotated[Path, Option(help="The file in which its agent says what it is to do.")]
Proxy = Annotated[str | None, Option(help="An HTTP CONNECT proxy to dial through, as HOST:PORT.")]
ApiPort = Annotated[int, Option(min=1, max=65535, help="The port of this machine's API.")]
ApiUrl = Annotated[str, Option(help="The URL at which clients reach this machine's API.")]
DrainLimit = Annotated[float, Option(min=0, help="How long SIGTERM waits for open streams.")]
