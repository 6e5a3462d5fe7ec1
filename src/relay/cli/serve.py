"""`relay serve`: start a cluster on this machine, for others to join."""

from functools import partial
from pathlib import Path
from typing import Annotated

from typer import Argument, Option

from relay import options
from relay.cli.common.groups import with_groups
from relay.errors import UserError
from relay.system.terminal import open_terminal


@with_groups
def serve(
    serving: options.ServingOptions,
    api: options.ApiOptions,
    node: options.NodeOptions,
    compute: options.ComputeOptions,
    served: Annotated[
        str | None, Argument(metavar="MODEL", help="`toy`, a GGUF file, a Hugging Face folder, or a Hub id.")
    ] = None,
    model: Annotated[str | None, Option(help="Another way to give MODEL.")] = None,
    stages: Annotated[
        int | None, Option(min=1, help="Machines to split the model across.", show_default="1, or one a site")
    ] = None,
    sites: Annotated[str, Option(help="The ring's sites in order, separated by commas.")] = "",
    port: Annotated[int, Option(min=1, max=65535, help="The API's port.")] = 8000,
    rings: options.MostRings = None,
    no_worker: options.NoWorker = False,
    # Uses an etcd that you already run, such as a newer one than is bundled. There is no gain to measure.
    # Unset because the bundled one needs no set-up. Set it if you keep a sound etcd anyway. See
    # journal/embedded-etcd.md.
    etcd: Annotated[str, Option(help="URLs of an etcd of your own, separated by commas.")] = "",
    etcd_tls_dir: Annotated[
        Path | None, Option(help="Its client's ca.pem, node.pem and node-key.pem.")
    ] = None,
) -> None:
    """Serve a model from this machine, or with --stages from this one and those that join it."""
    if not (model := served or model):
        raise UserError("say which model to serve: `toy`, a GGUF file, a Hugging Face folder, or a Hub id")
    with open_terminal() as terminal:
        terminal.wait(f"Opening {model}")
        from relay.agent import startup
        from relay.agent.agent import run_agent
        from relay.agent.host.preflight import check_api
        from relay.agent.serve.command import ServeCommand
        from relay.cluster.joining.messages import Layout
        from relay.control.etcd.urls import parse_urls
        from relay.transport.tls import Credentials

        named = tuple(site.strip() for site in sites.split(",") if site and options.check_site(site.strip()))
        layout = Layout(stages or len(named) or 1, rings, named, port, parse_urls(etcd))
        check_api(api)
        credentials = Credentials.load(etcd_tls_dir) if etcd_tls_dir else None
        work = None if no_worker else compute
        start = partial(startup.serve, ServeCommand(model, serving, layout))
        run_agent(partial(start, api, node, work, credentials, terminal))
