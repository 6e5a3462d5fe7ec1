"""The two ways in which an agent comes to run: by founding a cluster, or by joining one.

Either may be run again after a reboot, and then finds its identity in its folder. Mistakes are reported
before anything is started or written. A machine that comes back as it was needs no room on its disk.
"""

import asyncio
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager, nullcontext, suppress
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING

from msgspec.structs import replace

from relay.agent.agent import Agent
from relay.agent.etcd.in_use import choice_of
from relay.agent.host.default_folders import check_leaves_no_keys_behind, claimed_folder
from relay.agent.host.machine import HttpApi, Machine
from relay.agent.host.network import Listeners, host_once_up, overlay_hosts, own_host, own_site
from relay.agent.host.state_folder import Identity, StateFolder
from relay.agent.join import enrolment, polling
from relay.agent.join.handler import removal_notice
from relay.agent.roster.first_keys import make_first_keys
from relay.agent.roster.operator_actions import new_token
from relay.agent.roster.witness import Witness
from relay.agent.specs.cluster_spec import recipe_at
from relay.agent.specs.model_files import ModelFiles, copy_to_start
from relay.cluster.joining.client import ControlServers, NoAnswerError
from relay.cluster.joining.messages import ClusterSpec, Layout
from relay.cluster.joining.replica import Replica
from relay.cluster.joining.token import Token
from relay.cluster.roster import Roster, next_stamp
from relay.control.changes.recipes import Recipe
from relay.errors import UserError
from relay.migrations.folder import migrate
from relay.options import ApiOptions, ComputeOptions, NodeOptions
from relay.system.disk import is_in_a_fetched_model
from relay.system.processes import LOOPBACK, ProcessGroup
from relay.system.terminal import Terminal
from relay.transport.certificates import time_left
from relay.transport.tcp import is_loopback, listen_on, split_address
from relay.transport.tls import Credentials, Role

if TYPE_CHECKING:
    from relay.agent.serve.command import ServeCommand


@contextmanager
def serve(
    command: "ServeCommand",
    api: ApiOptions,
    node: NodeOptions,
    compute: ComputeOptions | None,
    etcd_credentials: Credentials | None,
    terminal: Terminal,
    group: ProcessGroup,
    *,
    invites: bool = True,
) -> Iterator[Agent]:
    from relay.agent.serve.served import Served  # Other agents do without the libraries that it brings.

    layout, own_workers = command.layout, 1 if compute else 0
    with ExitStack() as stack:
        listeners = Listeners(node.advertise or LOOPBACK, stack)
        hold_api_port(listeners, api.host, layout.port)
        folder = stack.enter_context(claimed_folder(node.state_dir, f"serve-{layout.port}"))
        identity = folder.identity
        is_new = identity is None and not folder.roster.gateways
        if is_new and not node.state_dir:
            check_leaves_no_keys_behind(folder)
        has_joined = folder.worker.gateways_file.exists() and not folder.node_authority.exists()
        if not identity.is_gateway if identity else has_joined:
            raise UserError(
                f"{folder.path} is a worker's or a front's, from `relay join`; choose another --state-dir"
            )
        _check_site(identity, node.site, folder)
        _set_aside_damaged(folder, terminal)
        migrate(folder.path, api.api_keys, terminal.say)
        served = Served(command, folder, files := ModelFiles(folder), terminal)
        if (wanted := served.expected.machines - own_workers) and not node.advertise:
            listeners.offer(own_host())
        if (wanted or _is_known_to_others(folder)) and not node.advertise:
            is_needed = wanted > 0 or len(folder.roster.current_gateways) > 1
            _await_network(folder, listeners, own_host, terminal, is_needed=is_needed)
        identity = identity or enrolment.found_cluster(folder, node.site or (*layout.sites, own_site())[0])
        _renew_as_gateway(folder, identity.name, listeners.advertise)
        _choose_etcd(folder, layout, etcd_credentials)
        if is_new:
            served.found()
        _introduce(identity, listeners, folder, terminal)
        if not node.advertise:
            _suggest_addresses(listeners.advertise, terminal)
        own_api = _own_api(api, layout.port, folder)
        make_first_keys(folder, api, terminal.say)  # No joiner does, or it would lock every gateway.
        worker_port = _claim_ports(folder, listeners, node.node_port)
        folder.save_port(node.node_port, worker_port)
        expects_others = (
            _needs_others(served.expected, own_workers, folder) or len(folder.worker.gateways()) > 1
        )
        machine = Machine(folder, identity, listeners, worker_port, compute, own_api, is_new, expects_others)
        invite = partial(_invite, folder, wanted if invites else 0, terminal)
        yield Agent(machine, files, terminal, group, invite, served)


@contextmanager
def join(
    token: Token,
    own_copy: Path | Replica | None,
    role: Role,
    port: int | None,
    api: ApiOptions,
    node: NodeOptions,
    compute: ComputeOptions | None,
    terminal: Terminal,
    group: ProcessGroup,
) -> Iterator[Agent]:
    if isinstance(own_copy, Path) and is_in_a_fetched_model(own_copy):
        raise UserError(
            f"{own_copy} is Relay's own copy, which it may replace; leave out --model, or copy it out"
        )
    with ExitStack() as stack:
        find_host = partial(own_host, split_address(token.addresses[0])[0])
        listeners = Listeners(node.advertise or find_host(), stack, is_gateway=role == "gateway")
        if port:
            hold_api_port(listeners, api.host, port)
        kind = "-".join(filter(None, [role, token.pin.hex()[:8], node.site]))
        folder = stack.enter_context(claimed_folder(node.state_dir, kind))
        _set_aside_damaged(folder, terminal)
        migrate(folder.path, api.api_keys, terminal.say)
        if not node.advertise:
            _await_network(folder, listeners, find_host, terminal)
        worker_port = 0 if role == "front" else _claim_ports(folder, listeners, node.node_port)
        before, was_gateway = folder.identity, bool(folder.roster.gateways)
        identity = _get_admitted(folder, token, node, listeners, worker_port, terminal, role)
        folder.save_port(node.node_port, worker_port)
        spec = _latest_spec(folder, identity, terminal, is_new=identity != before)
        if not (node.advertise or identity.name in folder.roster.gateways):
            listeners.offer(find_host())  # A gateway has answered, so the network is up.
            if identity.is_gateway:
                _renew_as_gateway(folder, identity.name, listeners.advertise)
        _introduce(identity, listeners, folder, terminal)
        files = _files_to_start_with(folder, spec, own_copy, terminal)
        own_api = None
        if identity.is_gateway or identity.is_front:
            port = port or listeners.claim(spec.layout.port, api.host)
            own_api = _own_api(api, port, folder) if identity.is_gateway else HttpApi(api, port)
        is_new, has_lost_roster = identity != before and not was_gateway, len(folder.roster.gateways) < 2
        catalog = folder.roster.catalog
        recipes = filter(None, (recipe_at(folder, each.spec, catalog) for each in catalog.current.values()))
        expects_others = has_lost_roster or any(
            _needs_others(each, bool(compute), folder) for each in recipes
        )
        machine = Machine(folder, identity, listeners, worker_port, compute, own_api, is_new, expects_others)
        yield Agent(machine, files, terminal, group)


def _claim_ports(folder: StateFolder, listeners: Listeners, node_port: int) -> int:
    """Returns the worker's. A gateway's come first, since others know of no other way to find it."""
    roster, identity, last = folder.roster, folder.identity, folder.last_port(node_port)
    if identity and (entry := roster.gateways.get(identity.name)):
        _, port = split_address(entry.address)
        is_only_way_in = len(roster.current_gateways) == 1 and len(roster.everyone - roster.removed) > 1
        if not listeners.keep(port) and is_only_way_in and last:
            raise UserError(
                f"port {port}, at which the other machines look for this gateway, is in use; free it, "
                "or give another --node-port, and then give each `relay join` a new token"
            )
        for address in filter(None, (entry.peer_url, entry.coordinator)):
            listeners.keep(split_address(address)[1])
    return listeners.claim(node_port, last=last)


def _needs_others(recipe: Recipe, own_workers: int, folder: StateFolder) -> bool:
    """For one ring; or for the rest of its rings, unless the cluster has been doing without them."""
    roster = folder.roster
    has_others = len(roster.machines.keys() - roster.removed) > 1
    return (recipe.machines if has_others else recipe.layout.stages) > own_workers


def _is_known_to_others(folder: StateFolder) -> bool:
    """Whether other machines call this one over a network, though its rings may need none of them."""
    identity, roster = folder.identity, folder.roster
    if not identity or not (entry := roster.gateways.get(identity.name)):
        return False
    others = roster.machines.keys() - roster.removed - {identity.name}
    return bool(others) and not is_loopback(split_address(entry.address)[0])


def _await_network(
    folder: StateFolder,
    listeners: Listeners,
    find: Callable[[], str],
    terminal: Terminal,
    *,
    is_needed: bool = True,
) -> None:
    """A gateway may be the first machine back, so no answer can show it that its network is up."""
    if folder.identity and (entry := folder.roster.gateways.get(folder.identity.name)):
        listeners.offer(
            host_once_up(split_address(entry.address)[0], find, terminal.wait, is_needed=is_needed)
        )


def _files_to_start_with(
    folder: StateFolder, spec: ClusterSpec, own_copy: Path | Replica | None, terminal: Terminal
) -> ModelFiles:
    """A machine that has run before fetches later: a gateway is given no file until it has synced.

    Only a copy that is named for the first time must be of this spec. The cluster may since have moved on.
    """
    is_copy_new = isinstance(own_copy, Path) and not folder.has_checked(own_copy)
    files = ModelFiles(folder, own_copy, is_copy_new=is_copy_new)
    if not folder.replicas() or (is_copy_new and not folder.node_authority.exists()):
        files.use(asyncio.run(copy_to_start(folder, spec, own_copy, terminal)))
    if isinstance(own_copy, Path):
        folder.note_checked(own_copy)
    return files


def _set_aside_damaged(folder: StateFolder, terminal: Terminal) -> None:
    for path in folder.set_aside_damaged():
        terminal.say(f"A file is damaged, and is now {path}. Any other machine can restore what it held.")


def _own_api(api: ApiOptions, port: int, folder: StateFolder) -> HttpApi:
    with suppress(OSError):  # Now, so that saving the roster syncs its name before any key is confirmed.
        folder.keys_folder.mkdir(mode=0o700, exist_ok=True)
    return HttpApi(api, port)


def _get_admitted(
    folder: StateFolder,
    token: Token,
    node: NodeOptions,
    listeners: Listeners,
    port: int,
    terminal: Terminal,
    role: Role,
) -> Identity:
    """To a machine that is already in, the token only says which cluster is meant, and where it may be."""
    identity = folder.identity or enrolment.recover_gateway(folder)
    if identity and identity.pin != token.pin:
        raise UserError(f"{folder.path} is of another cluster than this token; choose another --state-dir")
    _check_site(identity, node.site, folder)
    if identity and identity.is_front != (role == "front"):
        whose = "a front's" if identity.is_front else "not a front's"
        raise UserError(f"{folder.path} is {whose}; choose another --state-dir")
    if identity is None or (role == "gateway" and not identity.is_gateway):
        with listen_on(listeners.bind, port) if port else nullcontext():
            must_answer = role == "gateway" or (role == "worker" and node.advertise)
            address = listeners.from_outside(port) if must_answer else ""
            identity = enrolment.enrol(folder, token, node.site, address, terminal, role)
    else:
        addresses = dict.fromkeys([*folder.worker.gateways(), *token.addresses])
        with suppress(OSError):
            enrolment.note_gateways(folder.worker, list(addresses))
    if identity.is_gateway:
        _renew_as_gateway(folder, identity.name, listeners.advertise)
    return identity


def _choose_etcd(folder: StateFolder, layout: Layout, credentials: Credentials | None) -> None:
    """On a full disk the last choice will do, if it is the same."""
    roster = folder.roster
    choice = choice_of(next_stamp(roster.etcd_choice.stamp, time.time()), layout.etcd, credentials)
    try:
        folder.save_roster(roster.merge(Roster(etcd_choice=choice)))
    except OSError:
        if replace(choice, stamp=roster.etcd_choice.stamp) != roster.etcd_choice:
            raise


def _renew_as_gateway(folder: StateFolder, name: str, host: str) -> None:
    """On a full disk the last certificates will do, unless they name another host or have expired."""
    try:
        enrolment.renew_as_gateway(folder, name, host)
    except OSError:
        last = folder.roster.gateways.get(name)
        if (
            not last
            or split_address(last.address)[0] != host
            or _has_expired(folder.gateway)
            or not folder.front.certificate.exists()
        ):
            raise


def _renew(credentials: Credentials) -> None:
    """Unless it has expired, the last certificate will do."""
    try:
        with suppress(NoAnswerError):
            enrolment.renew(credentials)
    except OSError:
        if _has_expired(credentials):
            raise


def _has_expired(credentials: Credentials) -> bool:
    return time_left(credentials.certificate.read_bytes()).total_seconds() <= 0


def hold_api_port(listeners: Listeners, host: str, port: int) -> None:
    try:
        listeners.hold(port, host)
    except OSError as error:
        reason = (error.strerror or str(error)).partition(" (")[0]
        raise UserError(
            f"cannot listen on {host}:{port} ({reason}); choose another --port or --host"
        ) from None


def _check_site(identity: Identity | None, site: str | None, folder: StateFolder) -> None:
    if identity and site not in (None, identity.site):
        raise UserError(
            f"{folder.path} is {identity.name}'s, in {identity.site}; for {site} choose another --state-dir"
        )


def _introduce(identity: Identity, listeners: Listeners, folder: StateFolder, terminal: Terminal) -> None:
    terminal.say(f"This machine is {identity.name}, at {listeners.advertise}. Its state is in {folder.path}")


def _suggest_addresses(found: str, terminal: Terminal) -> None:
    """A joiner knows which way its cluster lies. The first machine can only guess."""
    if found == LOOPBACK:
        terminal.say("Its ports are closed to other machines. To let them join, add --advertise HOST.")
    for host, interface in overlay_hosts().items():
        if host != found:
            terminal.say(f"If the other machines reach it through {interface}, add --advertise {host}")


def _invite(folder: StateFolder, wanted: int, terminal: Terminal) -> None:
    """Output is often logged, so it has a token only for as long as the cluster lacks machines."""
    roster = folder.roster
    if 0 < wanted < len(roster.machines.keys() - roster.removed):
        terminal.say("To add a machine, run `relay token` here")
    elif wanted:
        others = "the other machine" if wanted == 1 else f"each of the {wanted} other machines"
        terminal.say(
            f"Run this on {others}, and on any spares, within a day:\n\n    relay join {new_token(folder)}\n"
        )


def _latest_spec(folder: StateFolder, identity: Identity, terminal: Terminal, *, is_new: bool) -> ClusterSpec:
    """A worker waits for a gateway. A gateway that has run before does not: it may be the first one back."""
    while True:
        terminal.wait("Asking the cluster what it serves")
        try:
            if not (identity.is_gateway or is_new):
                enrolment.restore_authority(folder.worker, identity.pin)
                _renew(folder.worker)
            with closing(ControlServers(folder.worker, polling.TIMEOUT_S)) as control_servers:
                return control_servers.ask_any(folder.worker.gateways(), "spec", ClusterSpec)
        except NoAnswerError as error:
            if identity.is_gateway and (held := folder.replicas()):
                return held[-1].spec
            terminal.wait(f"Waiting for a gateway to answer ({error})")
            if not identity.is_front:
                Witness(folder).tell_all()  # One that has just started may be waiting for us in turn.
            time.sleep(polling.EVERY_S)
        except UserError as error:
            if removal_notice(identity.name) in str(error):
                folder.worker.removed.add([identity.name])  # So the next start prefers any other folder.
            raise
