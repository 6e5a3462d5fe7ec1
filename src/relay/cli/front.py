"""`relay front`: serve the HTTP API, through any gateway's coordinator."""

import os
import socket
from functools import partial
from typing import Annotated

from typer import Option

from relay import options
from relay.cli.common import node_options as node
from relay.cli.common.groups import with_groups


@with_groups
def front(
    api: options.ApiOptions,
    name: node.Name,
    site: node.Site,
    tls_dir: node.TlsDir,
    node_config: node.NodeConfig,
    port: node.ApiPort,
    advertise: node.ApiUrl,
    coordinator: Annotated[
        str | None, Option(help="HOST:PORT of the coordinator on this machine, if it has one.")
    ] = None,
    proxy: node.Proxy = None,
    drain_s: node.DrainLimit = 600,
) -> None:
    """Serve the OpenAI-compatible API in front of a cluster."""
    import uvloop

    from relay.control.host import RealHost
    from relay.control.node_config import NodeConfigFile
    from relay.coordinator.keys.api_keys import is_exposed
    from relay.front.coordinators import Coordinators
    from relay.front.loader import Loader
    from relay.front.models.registry import Models
    from relay.front.monitoring.request_metrics import FrontMetrics
    from relay.front.monitoring.shared_counts import SharedCounts
    from relay.front.server import open_listener, serve
    from relay.front.siblings import run_siblings
    from relay.front.streams.coordinator_table import Home
    from relay.gateway.own_key import own_key
    from relay.gateway.protocol.messages import Hello
    from relay.gateway.protocol.timing import FrontTiming
    from relay.system import logs
    from relay.transport.tls import Credentials

    logs.configure(name)
    credentials, processes = Credentials.load(tls_dir, name), api.front_processes or 1
    listeners = [open_listener(api.host, port, is_shared=processes > 1) for _ in range(processes)]
    latest_node_config = NodeConfigFile(node_config)
    loader = Loader(pool.replica for pool in latest_node_config().pools if pool.names)
    me = Hello("", site, advertise, os.getpid(), bool(api.api_keys) or is_exposed(api))
    counts = SharedCounts(processes)

    def run(number: int, listener: socket.socket) -> None:
        counts.become(number)
        host = partial(RealHost, credentials, [], datagrams=False)
        timing = FrontTiming(notice_s=api.shutdown_delay_s)
        home = Home(timing, coordinator, own_key(port) if coordinator else None)
        coordinators = Coordinators(host(proxy), host(), me, home)
        models = Models(latest_node_config, loader.open_preprocessor, coordinators, FrontMetrics(counts))
        uvloop.run(serve(listener, credentials, models, api, drain_s))

    run_siblings(listeners, run)
