"""`relay front`: serve the HTTP API, through any gateway's core."""

import os
import socket
from functools import partial
from pathlib import Path
from typing import Annotated

from typer import Option

from relay import options
from relay.cli import node_options as node
from relay.cli.groups import with_groups


@with_groups
def front(
    serving: options.ServingOptions,
    api: options.ApiOptions,
    name: node.Name,
    site: node.Site,
    tls_dir: node.TlsDir,
    orders: node.Orders,
    port: node.ApiPort,
    advertise: node.ApiUrl,
    replica: Annotated[Path, Option(help="The agent's record of the model's files.")],
    core: Annotated[str | None, Option(help="HOST:PORT of the core on this machine, if it has one.")] = None,
    proxy: node.Proxy = None,
    drain_s: node.DrainLimit = 600,
) -> None:
    """Serve the OpenAI-compatible API in front of a cluster."""
    import uvloop

    from relay import logs
    from relay.control.host import RealHost
    from relay.control.joining.replica import open_replica
    from relay.gateway.api.served_model import ServedModel
    from relay.gateway.cores import Cores
    from relay.gateway.keys import is_exposed, own_key
    from relay.gateway.monitoring.request_metrics import CARRIED, RequestMetrics
    from relay.gateway.monitoring.shared_counts import SharedCounts
    from relay.gateway.protocol.core_table import CoreTable, FrontTiming
    from relay.gateway.protocol.front import Front
    from relay.gateway.protocol.messages import Hello
    from relay.gateway.server import open_listener, serve
    from relay.gateway.siblings import run_siblings
    from relay.transport.tls import Credentials

    logs.configure(name)
    credentials, processes = Credentials.load(tls_dir, name), api.front_processes or 1
    listeners = [open_listener(api.host, port, is_shared=processes > 1) for _ in range(processes)]
    model = ServedModel(
        open_replica(replica).quantized(serving.quantize),
        options.listed(serving.served_model_name),
        serving.chat_template,
        serving.max_model_len,
        serving.override_generation_config,
    )
    me = Hello(model.fingerprint, site, advertise, os.getpid(), bool(api.api_keys) or is_exposed(api))
    timing = FrontTiming(serving.suspect_after_s, serving.stall_s, api.shutdown_delay_s)
    counts = SharedCounts(processes)

    def run(number: int, listener: socket.socket) -> None:
        counts.become(number)
        table = CoreTable(model.fingerprint, core, timing, own_key(port) if core else None)
        metrics = RequestMetrics(counts, model.name)
        state = Front(table, len(model.token_bytes), partial(counts.add, CARRIED))
        cores = Cores(
            RealHost(credentials, [], proxy, datagrams=False),
            RealHost(credentials, [], datagrams=False),
            me,
            state,
            credentials.cores,
        )
        uvloop.run(serve(listener, credentials, cores, model, metrics, api, drain_s))

    run_siblings(listeners, run)
