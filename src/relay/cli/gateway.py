"""`relay gateway`: a gateway's core, which runs its fronts' streams on the rings."""

from pathlib import Path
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
    orders: node.Orders,
    port: node.ApiPort,
    advertise: node.ApiUrl,
    listen: Annotated[str, Option(help="HOST:PORT, for fronts.")],
    replica: Annotated[Path, Option(help="The agent's record of the model's files.")],
    agent: Annotated[str, Option(help="The registrar of its agent, which says whom it may answer.")],
    proxy: node.Proxy = None,
    stages: Annotated[int, Option(min=1, help="Stages in a ring.")] = 4,
    rings: options.MostRings = None,
    sites: Annotated[str, Option(help="The preferred order of sites, separated by commas.")] = "",
    emulated: Annotated[str | None, Option(help="What is not real about the cluster, to show.")] = None,
    drain_s: node.DrainLimit = 600,
) -> None:
    """Talk to the rings, for this machine's front and for any other."""
    import uvloop

    from relay import logs
    from relay.control.fingerprint import with_arithmetic
    from relay.control.host import RealHost
    from relay.control.joining.replica import Replica, open_replica
    from relay.gateway.access import AgentsWord
    from relay.gateway.api.served_model import fingerprint_of
    from relay.gateway.core import run_core
    from relay.gateway.desk import ModelLimits
    from relay.gateway.keys import ApiKeys
    from relay.gateway.rings import GatewaySettings, Rings
    from relay.transport.tcp import split_address
    from relay.transport.tls import Credentials

    logs.configure(name)
    credentials, checkpoint = (
        Credentials.load(tls_dir, name),
        open_replica(replica).quantized(serving.quantize),
    )
    word, stamp = AgentsWord(agent, credentials), Replica.load(replica).spec.stamp
    order = tuple(options.listed(sites))
    settings = GatewaySettings(name, site, advertise, stages, rings, order, serving, emulated, stamp)
    context, config = serving.max_model_len, checkpoint.config
    of_fronts = fingerprint_of(checkpoint, serving.chat_template, context, serving.override_generation_config)
    host = RealHost(credentials, [], proxy, datagrams=not serving.tcp_only, listen_at=split_address(listen))
    cluster = Rings.of(host, settings, checkpoint, with_arithmetic(of_fronts, checkpoint))
    model_name = (*options.listed(serving.served_model_name), checkpoint.name)[0]
    limits = ModelLimits(context or config.context, config.vocabulary)
    uvloop.run(run_core(host, cluster, model_name, limits, ApiKeys(api, port, word), word, drain_s))
