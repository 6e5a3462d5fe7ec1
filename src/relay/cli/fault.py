"""`relay fault`: break a cluster that `relay up` started on this machine."""

from typing import Annotated

import typer
from typer import Argument, Option

from relay.cli.client_options import DEFAULT_URL, Url
from relay.testbed.fault_commands import FaultClient

fault = typer.Typer(no_args_is_help=True, help="Kill, pause, cut and heal the nodes of a local cluster.")

Names = Annotated[list[str], Argument(help="As `relay fault nodes` lists them.")]


@fault.command()
def nodes(url: Url = DEFAULT_URL) -> None:
    """List every process, etcd's members included."""
    for node in FaultClient(url).nodes():
        typer.echo(f"{node.name:<19} {node.kind:<10}{node.site:<12}{node.pid or 'down':<9}{node.url or ''}")


@fault.command()
def kill(names: Names, url: Url = DEFAULT_URL) -> None:
    """SIGKILL a node. It comes back by itself, a worker as a spare."""
    FaultClient(url).kill(*names)


@fault.command()
def stop(names: Names, url: Url = DEFAULT_URL) -> None:
    """SIGKILL a node, and keep it down until `resume`."""
    FaultClient(url).stop(*names)


@fault.command()
def drain(names: Names, url: Url = DEFAULT_URL) -> None:
    """SIGTERM a node, so that it hands over its work. It then comes back."""
    FaultClient(url).drain(*names)


@fault.command()
def pause(names: Names, url: Url = DEFAULT_URL) -> None:
    """Freeze a node until `resume`."""
    FaultClient(url).pause(*names)


@fault.command()
def resume(names: Names, url: Url = DEFAULT_URL) -> None:
    """Wake a paused node, or start a stopped one."""
    FaultClient(url).resume(*names)


@fault.command()
def wipe(names: Names, url: Url = DEFAULT_URL) -> None:
    """Kill an etcd member and erase its disk. It rejoins as a new member."""
    FaultClient(url).wipe(*names)


@fault.command()
def cut(
    name: str,
    other: Annotated[str | None, Argument(help="Default: all the others.")] = None,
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
def reset(names: Names, url: Url = DEFAULT_URL) -> None:
    """Break a node's connections, as a blip would. It may reconnect at once."""
    FaultClient(url).reset(*names)


@fault.command()
def heal(
    names: Annotated[list[str] | None, Argument(help="One node or two. Default: every cut.")] = None,
    url: Url = DEFAULT_URL,
) -> None:
    """End cuts. What they held is then delivered."""
    FaultClient(url).heal(*names or [])
