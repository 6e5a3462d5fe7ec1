"""`relay up`: a whole cluster on this machine, in the foreground."""

import signal
import time
from typing import Annotated

from rich.console import Console
from typer import Option

from relay.cli.groups import with_groups
from relay.testbed.options import Options


@with_groups
def up(
    options: Options,
    demo: Annotated[bool, Option("--demo", help="Show a completion with speculation off and on.")] = False,
) -> None:
    """Run a whole cluster on this machine, with emulated links between its cities."""
    began_s = time.monotonic()
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, _leave)

    from relay.testbed.demo import show
    from relay.testbed.supervisor import supervise

    console = Console(highlight=False, soft_wrap=True)

    def tell(news: str) -> None:
        console.out(f"{time.monotonic() - began_s:7.1f} s  {news}")

    with supervise(options, tell) as cluster:
        tell(f"Healthy. Logs are in {cluster.state_dir / 'logs'}")
        if demo:
            show(console, cluster.url, options.api_keys)
        urls = " and ".join(cluster.layout.url(gateway) for gateway in cluster.layout.gateways)
        console.out(f"Serving at {urls} (a live page at /, the OpenAI API at /v1). Ctrl-C stops it.")
        while True:
            signal.pause()


def _leave(_number: int, _frame: object) -> None:
    raise SystemExit(0)
