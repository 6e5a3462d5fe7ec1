"""`relay gateway`: serve the HTTP API in front of a cluster."""

import socket
from typing import Annotated

from typer import Option

from relay import options
from relay.cli import node_options as node
from relay.cli.groups import with_groups


@with_groups
def gateway(
    serving: options.ServingOptions,
    api: options.ApiOptions,
    name: node.Name,
    site: node.Site,
    tls_dir: node.TlsDir,
    port: Annotated[int, Option(min=1, max=65535)] = 8000,
    advertise: node.Advertise = None,
    proxy: node.Proxy = None,
    model: options.Model = None,
    replica: node.Replica = None,
    agent: Annotated[
        str | None, Option(help="The registrar of its agent, which says whom it may answer.")
    ] = None,
    stages: Annotated[int, Option(min=1, help="Stages in a ring.")] = 4,
    rings: options.MostRings = None,
    sites: Annotated[str, Option(help="The preferred order of sites, separated by commas.")] = "",
    emulated: Annotated[str | None, Option(help="What is not real about the cluster, to show.")] = None,
    drain_s: Annotated[float, Option(min=0, help="How long SIGTERM waits for open streams.")] = 600,
) -> None:
    """Serve the OpenAI-compatible API in front of a cluster."""
    import uvloop

    from relay import logs
    from relay.control.host import RealHost
    from relay.control.joining.replica import Replica, open_replica
    from relay.gateway.access import AgentsWord
    from relay.gateway.api.served_model import ServedModel
    from relay.gateway.keys import ApiKeys, is_exposed
    from relay.gateway.rings import GatewaySettings
    from relay.gateway.server import open_listener, serve
    from relay.model.checkpoint import open_checkpoint
    from relay.transport.tls import Credentials

    logs.configure(name)
    credentials = Credentials.load(tls_dir, name)
    word = AgentsWord(agent, credentials) if agent else None
    keys = ApiKeys(api, port, word)
    address, order = advertise or api.url(port, socket.gethostname()), tuple(options.listed(sites))
    stamp = Replica.load(replica).spec.stamp if replica else 0
    settings = GatewaySettings(name, site, address, stages, rings, order, serving, emulated, stamp)
    beyond_loopback = bool(api.api_keys or (word and is_exposed(api)) or api.allow_unauthenticated)
    with open_listener(api.host, port, beyond_loopback=beyond_loopback) as listener:
        checkpoint = open_replica(replica) if replica else open_checkpoint(model)
        checkpoint = checkpoint.quantized(serving.quantize)
        names = options.listed(serving.served_model_name)
        served = ServedModel(
            checkpoint,
            names,
            serving.chat_template,
            serving.max_model_len,
            serving.override_generation_config,
        )
        host = RealHost(credentials, [], proxy, datagrams=not serving.tcp_only)
        uvloop.run(serve(listener, host, settings, checkpoint, served, keys, word, api, drain_s))
