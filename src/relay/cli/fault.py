"""`relay fault`: break a cluster that `relay up` started on this machine."""

from collections.abc import Callable
from typing import Annotated

import typer
from typer import Argument, Option

from relay.cli.common.client_options import DEFAULT_URL, Url
from relay.testbed.fault_commands import FaultClient

fault = typer.Typer(no_args_is_help=True, help="Kill, pause, cut and heal the nodes of a local cluster.")

Names = Annotated[list[str], Argument(help="As `relay fault nodes` lists them.")]


@fault.command()
def nodes(url: Url = DEFAULT_URL) -> None:
    """List every process, etcd's members included."""
    for node in FaultClient(url).nodes():
        typer.echo(f"{node.name:<19} {node.kind:<10}{node.site:<12}{node.pid or 'down':<9}{node.url or ''}")


def _add_command(act: Callable[..., None]) -> None:
    @fault.command(act.__name__, help=act.__doc__)
    def command(names: Names, url: Url = DEFAULT_URL) -> None:
        act(FaultClient(url), *names)


for action in ("kill", "stop", "drain", "pause", "resume", "wipe", "reset"):
    _add_command(getattr(FaultClient, action))


@fault.command()
def cut(
    name: str,
    other: Annotated[str | None, Argument(help="Default: all the others.")] = None,
    # Makes a node that hears but is not heard. There is no gain to measure. Off because most cuts go both
    # ways. Turn it on to test whom the planner blames. See journal/link-emulator.md.
    one_way: Annotated[bool, Option("--one-way", help="Hold only what NAME sends.")] = False,
    url: Url = DEFAULT_URL,
) -> None:
    """Silently cut one node from all others, or two from each other, until `heal`."""
    FaultClient(url).cut(name, other, one_way=one_way)


@fault.command()
def impair(
    name: str,
    delay_ms: Annotated[float, Option(min=0)] = 0,
    loss_percent: Annotated[float, Option(min=0, max=100)] = 0,
    url: Url = DEFAULT_URL,
) -> None:
    """Delay or lose the datagrams that a node sends, until `heal`. What goes by TCP is left alone."""
    FaultClient(url).impair(name, delay_ms=delay_ms, loss_percent=loss_percent)


@fault.command()
def heal(
    names: Annotated[list[str] | None, Argument(help="One node or two. Default: every cut.")] = None,
    url: Url = DEFAULT_URL,
) -> None:
    """End cuts. What they held is then delivered."""
    FaultClient(url).heal(*names or [])
