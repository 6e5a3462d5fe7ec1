"""`relay worker`: hold one stage of a ring, or wait as a spare."""

from pathlib import Path
from typing import Annotated

from typer import Option

from relay import options
from relay.cli.common import node_options as node
from relay.cli.common.groups import with_groups
from relay.errors import UserError


@with_groups
def worker(
    serving: options.ServingOptions,
    compute: options.ComputeOptions,
    name: node.Name,
    site: node.Site,
    tls_dir: node.TlsDir,
    node_config: node.NodeConfig,
    pool: Annotated[str, Option(help="The pool to join.")],
    kv_cache: Annotated[Path | None, Option(help="For stored pages.", show_default="in --tls-dir")] = None,
    listen: Annotated[str, Option(help="HOST:PORT for other nodes' links.")] = "127.0.0.1:7000",
    advertise: node.Advertise = None,
    proxy: node.Proxy = None,
    model: options.Model = None,
    replica: node.Replica = None,
) -> None:
    """Hold one stage of a ring, or wait as a spare."""
    import uvloop

    from relay.backend.cores import cores
    from relay.control.host import RealHost
    from relay.ring.messages import Cost
    from relay.system import logs
    from relay.transport.tls import Credentials
    from relay.worker.memory import usable_bytes
    from relay.worker.modelled_cost import ModelledCost
    from relay.worker.process import WorkerSettings, serve

    logs.configure(name)
    listen_at = _check_addresses(listen, advertise)
    host = RealHost(
        Credentials.load(tls_dir, name),
        [],
        proxy,
        datagrams=not serving.tcp_only,
        listen_at=listen_at,
    )
    settings = WorkerSettings(
        name=name,
        site=site,
        advertise=advertise or listen,
        model=model,
        replica=replica,
        serving=serving,
        floor=ModelledCost(Cost(compute.layer_step_ms / 1e3, compute.layer_row_us / 1e6)),
        threads=compute.threads or min(cores(), options.MAX_DEFAULT_THREADS),
        polls=compute.poll,
        memory_bytes=usable_bytes(compute.memory_gb),
        kv_cache=kv_cache or tls_dir / "kv-cache",
        node_config=node_config,
        pool=pool,
    )
    uvloop.run(serve(host, settings))


def _check_addresses(listen: str, advertise: str | None) -> tuple[str, int]:
    """Returns the host and port to listen on."""
    from relay.transport.tcp import split_address

    try:
        host, port = split_address(listen)
        split_address(advertise or listen)
    except ValueError as error:
        raise UserError(f"{error}; check --listen and --advertise") from None
    if host in options.EVERY_ADDRESS and not advertise:
        raise UserError(f"with --listen {listen}, give --advertise HOST:PORT for other nodes to dial")
    return host, port
