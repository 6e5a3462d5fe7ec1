"""`relay join`, and the operator's commands that say who may: `relay token` and `relay remove`."""

import os
import sys
from functools import partial
from pathlib import Path
from typing import Annotated

import typer
from typer import Argument, Option

from relay import options
from relay.cli.common.groups import with_groups
from relay.errors import UserError
from relay.system.terminal import open_terminal
from relay.transport.tls import Role

GatewaysFolder = Annotated[
    Path | None,
    Option(envvar="RELAY_STATE_DIR", help="As given to this machine's `serve` or `join --gateway`."),
]


@with_groups
def join(
    token: Annotated[str, Argument(envvar="RELAY_TOKEN", help="From `relay serve` or `relay token`.")],
    node: options.NodeOptions,
    compute: options.ComputeOptions,
    api: options.ApiOptions,
    # With more gateways the cluster outlives its first machine: streams on another saw a gap of 6.9 s when
    # that was destroyed. Off because a gateway holds the whole model and the authority's key. Turn it on for
    # two more machines that you trust. See journal/joining.md and journal/embedded-etcd.md.
    gateway: Annotated[
        bool, Option("--gateway", help="Also serve the API, and keep all that the cluster needs to go on.")
    ] = False,
    # Through a front on a machine of its own, clients outlive any gateway's machine or city. Off because most
    # machines join to run a stage. Turn it on for a machine beside the clients. See journal/fronts.md.
    front: Annotated[
        bool, Option("--front", help="Only serve the API, through any gateway. It holds no weights or keys.")
    ] = False,
    no_worker: options.NoWorker = False,
    port: Annotated[
        int | None,
        Option(
            min=1,
            max=65535,
            help="The API's port, with --gateway or --front.",
            show_default="the cluster's, or the next",
        ),
    ] = None,
    model: Annotated[
        Path | None, Option(help="A copy of the cluster's model, to check and use in place.")
    ] = None,
) -> None:
    """Add this machine to a cluster. It learns the settings from there, and fetches only its own layers."""
    role = _role(gateway, front)
    if role == "worker" and (port or api != options.ApiOptions()):
        raise UserError(
            "only a gateway has an API, or a front; add --gateway, or leave out the API's options"
        )
    if role == "worker" and no_worker:
        raise UserError("with --no-worker and no --gateway, this machine would run nothing")
    if front and api.api_keys:
        raise UserError("a front holds no keys; give --api-keys to the gateways, or use `relay keys`")
    if front and model:
        raise UserError("a front holds no weights; leave out --model")
    _hide(token)
    with open_terminal() as terminal:
        terminal.wait("Starting")
        from relay.agent import startup
        from relay.agent.agent import run_agent
        from relay.cluster.joining.token import parse_token

        if role != "worker":
            from relay.agent.host.preflight import check_api  # A worker's agent does without its Numba.

            check_api(api)
        work = None if no_worker or front else compute
        run_agent(partial(startup.join, parse_token(token), model, role, port, api, node, work, terminal))


def _role(gateway: bool, front: bool) -> Role:
    if gateway and front:
        raise UserError("give --gateway or --front, not both; a gateway has a front of its own")
    return "gateway" if gateway else "front" if front else "worker"


def _hide(token: str) -> None:
    """Every user can read a command line. So start again, with the token in the environment instead."""
    if token in sys.orig_argv:
        command = [word for word in sys.orig_argv if word != token]
        os.execve(sys.executable, command, os.environ | {"RELAY_TOKEN": token})
    os.environ.pop("RELAY_TOKEN", None)  # Our nodes have no use for it.


def token(
    state_dir: GatewaysFolder = None,
    # Lets the holder add a gateway. There is no gain to measure. Off because a worker's token can do far less
    # harm. Turn it on only for `join --gateway`. See journal/joining.md.
    gateway: Annotated[
        bool,
        Option("--gateway", help="A token for `join --gateway`. Its holder controls the whole cluster."),
    ] = False,
    # Lets the holder add a front, and nothing else. There is no gain to measure. Off because most machines
    # join as workers. Turn it on only for `join --front`. See journal/fronts.md.
    front: Annotated[bool, Option("--front", help="A token for `join --front`, and nothing else.")] = False,
    hours: Annotated[float, Option(min=0, max=1e6, help="Hours until it expires.")] = options.TOKEN_HOURS,
    # Lets a token outlive today's gateways. There is no gain to measure. Unset because it needs an address
    # that lasts. Set it for a long-lived token, to a name in DNS. See journal/many-machines.md.
    via: Annotated[
        list[str] | None,
        Option(
            help="HOST:PORT of a later gateway's control server. The host may lead to any. May be repeated."
        ),
    ] = None,
    revoke: Annotated[str | None, Option(help="End this token now. Machines that it admitted stay.")] = None,
) -> None:
    """Print a token that admits any number of machines, until it expires."""
    from relay.agent.host.state_folder import gateways_folder
    from relay.agent.roster import operator_actions
    from relay.cluster.joining.token import parse_token
    from relay.transport.tcp import is_loopback, split_address

    for address in via or ():
        if not _can_be_dialled(address):
            raise UserError(
                f"--via {address!r} is not HOST:PORT; a control server's port is one above its --node-port"
            )
    folder = gateways_folder(state_dir)
    if revoke is not None:
        operator_actions.revoke(folder, parse_token(revoke))
        typer.echo("That token admits nobody now.")
    else:
        typer.echo(
            made := operator_actions.new_token(folder, hours, role=_role(gateway, front), via=via or ())
        )
        if all(is_loopback(split_address(address)[0]) for address in made.addresses):
            typer.echo("Only this machine can join. For others, serve with --advertise HOST.", err=True)


def remove(
    node: Annotated[str, Argument(help="As `relay status` lists it.")],
    state_dir: GatewaysFolder = None,
    # Off because it can lose usage (journal/usage.md). It is for a machine that is lost, or not trusted.
    force: Annotated[bool, Option("--force", help="Give up any usage that it has not handed over.")] = False,
) -> None:
    """Shut a machine out of the cluster for good. A spare takes its stage."""
    from relay.cli.common.admin import remove_machine

    if not node.isprintable():
        raise UserError("a machine's name is printable text")
    for gap in remove_machine(state_dir, node, force=force):
        typer.echo(f"Totals will say that they may lack {gap}", err=True)
    typer.echo(
        f"{node} is shut out. If it still has a good token, end that with `relay token --revoke TOKEN`."
    )


def _can_be_dialled(address: str) -> bool:
    from relay.transport.tcp import split_address

    try:
        host, port = split_address(address)
    except ValueError:
        return False
    return port > 0 and "/" not in host and (":" not in host or address.startswith("["))
