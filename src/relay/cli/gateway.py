"""`relay gateway`: serve the HTTP API in front of a cluster."""

import socket
from typing import Annotated

from typer import Option

from relay.cli import node_options as node
from relay.cli import options


def gateway(
    name: node.Name,
    site: node.Site,
    etcd: node.Etcd,
    tls_dir: node.TlsDir,
    host: Annotated[str, Option(help="The address to listen on.")] = "127.0.0.1",
    port: Annotated[int, Option(min=1, max=65535)] = 8000,
    advertise: node.Advertise = None,
    proxy: node.Proxy = None,
    model: options.Model = None,
    stages: Annotated[int, Option(min=1, help="Stages in a ring.")] = 4,
    rings: Annotated[
        int | None,
        Option(min=1, help="The most rings to form.", show_default="all that leave a spare a city"),
    ] = None,
    standby: options.Standby = False,
    sites: Annotated[str, Option(help="The preferred order of sites, separated by commas.")] = "",
    stall_s: Annotated[float, Option(min=0, help="How long a stream waits for a ring before it fails.")] = 60,
    suspect_after_s: node.SuspectAfter = node.SUSPECT_AFTER_S,
    drain_s: Annotated[float, Option(min=0, help="How long SIGTERM waits for open streams.")] = 600,
    api_keys: options.ApiKeys = None,
    allow_unauthenticated: options.AllowUnauthenticated = False,
) -> None:
    """Serve the OpenAI-compatible API in front of a cluster."""
    import uvloop

    from relay import logs
    from relay.gateway.keys import ApiKeys
    from relay.gateway.rings import GatewaySettings
    from relay.gateway.server import open_listener, serve
    from relay.model.checkpoint import open_checkpoint

    logs.configure(name)
    keys = ApiKeys.load(api_keys) if api_keys else None
    settings = GatewaySettings(
        name=name,
        site=site,
        address=advertise or _address(host, port),
        etcd=etcd.split(","),
        tls_dir=tls_dir,
        proxy=proxy,
        stages=stages,
        rings=rings,
        standby=standby,
        sites=tuple(filter(None, sites.split(","))),
        stall_s=stall_s,
        suspect_after_s=suspect_after_s,
    )
    with open_listener(host, port, beyond_loopback=keys is not None or allow_unauthenticated) as listener:
        uvloop.run(serve(listener, settings, open_checkpoint(model), keys, drain_s))


def _address(host: str, port: int) -> str:
    name = socket.gethostname() if host in node.EVERY_ADDRESS else host
    return f"[{name}]:{port}" if ":" in name else f"{name}:{port}"
