"""`relay up`: a whole cluster on this machine, in the foreground."""

import signal
import time
from pathlib import Path
from typing import Annotated

from rich.console import Console
from typer import Option

from relay.cli import options


def up(
    profile: options.Profile = "harbourline",
    speculation: options.Speculation = "adaptive",
    model: options.Model = None,
    heads: options.Heads = None,
    host: Annotated[str, Option(help="Where the gateways listen.")] = "127.0.0.1",
    port: Annotated[int, Option(min=0, max=65535, help="Of the first gateway; 0 takes a free one.")] = 8000,
    state_dir: Annotated[
        Path | None, Option(help="For logs, keys and etcd.", show_default=".relay/PORT")
    ] = None,
    rings: options.Rings = 1,
    spares: Annotated[int, Option(min=0, help="Idle workers in each city.")] = 1,
    standby: options.Standby = False,
    stages: Annotated[int | None, Option(help="Of each ring.", show_default="one in each city")] = None,
    gateways: Annotated[int, Option(min=1, help="Those after the first take free ports.")] = 1,
    stall_s: Annotated[
        float | None, Option(help="How long a stream waits for a ring before it fails.")
    ] = None,
    suspect_after_s: Annotated[
        float | None, Option(help="The silence after which a stage is suspected.")
    ] = None,
    api_keys: options.ApiKeys = None,
    allow_unauthenticated: options.AllowUnauthenticated = False,
    threads: Annotated[
        int | None, Option(min=1, help="For each worker.", show_default="by the cores")
    ] = None,
    demo: Annotated[bool, Option("--demo", help="Show a completion with speculation off and on.")] = False,
) -> None:
    """Run a whole cluster on this machine, with emulated links between its cities."""
    # Every parameter but `demo` is the field of `Options` with the same name.
    chosen = {name: value for name, value in locals().items() if name != "demo"}
    began_s = time.monotonic()
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, _leave)

    from relay.testbed.demo import show
    from relay.testbed.options import Options
    from relay.testbed.supervisor import supervise

    console = Console(highlight=False, soft_wrap=True)

    def tell(news: str) -> None:
        console.out(f"{time.monotonic() - began_s:7.1f} s  {news}")

    with supervise(Options(**chosen), tell) as cluster:
        tell(f"Healthy. Logs are in {cluster.state_dir / 'logs'}")
        if demo:
            show(console, cluster.url, api_keys)
        urls = " and ".join(cluster.layout.url(gateway) for gateway in cluster.layout.gateways)
        console.out(f"Serving at {urls} (a live page at /, the OpenAI API at /v1). Ctrl-C stops it.")
        while True:
            signal.pause()


def _leave(_number: int, _frame: object) -> None:
    raise SystemExit(0)
