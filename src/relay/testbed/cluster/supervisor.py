"""`relay up`: starts etcd, the emulator, gateways and workers, and keeps them running.

etcd starts empty every time. It holds only who is alive and who is in which ring, and neither
outlasts the processes, so the last run's members and plans could only mislead this one.
"""

import socket
import sys
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from dataclasses import replace
from functools import partial
from pathlib import Path

import msgspec

from relay.agent.preflight import check_api, check_serving
from relay.disk import claimed
from relay.errors import UserError
from relay.gateway.keys import ensure_keys
from relay.model.checkpoint import Checkpoint, CheckpointError, open_checkpoint
from relay.processes import LOOPBACK, NODE_ENVIRONMENT, Ports, ProcessGroup, last_line, wait_until
from relay.terminal import Terminal
from relay.testbed.cluster import probes
from relay.testbed.cluster.etcd import Etcd
from relay.testbed.cluster.fault_server import FaultServer, serving
from relay.testbed.cluster.layout import Layout
from relay.testbed.cluster.options import Options
from relay.testbed.cluster.service import Service
from relay.testbed.emulator.network import Host, Topology
from relay.testbed.fault_commands import Kind, NodeState, socket_path
from relay.testbed.profile import load_profile
from relay.transport.certificates import issue

DEFAULT_PORT = 8000
START_TIMEOUT_S = 300.0  # After the kernels are compiled.

_WARM = "from relay.worker.warm import warm; warm()"


class Supervisor:
    def __init__(self, layout: Layout, state_dir: Path, group: ProcessGroup, ports: Ports) -> None:
        self.layout = layout
        self.state_dir = state_dir
        self.url = layout.url(layout.gateways[0])
        self.emulator_socket = socket_path(f"{layout.gateways[0].port}-emulator")
        places = replace(layout.places, sites=layout.sites)
        addresses = [places.address(site) for site in places.sites]
        self.etcd = Etcd(state_dir, issue(state_dir / "tls", "etcd", addresses), group, ports, places)
        self._group = group
        emulators = [] if layout.options.wan else [self._emulator_service()]
        services = [*self._node_services(), *self._etcd_services(), *emulators]
        self.services = {service.node.name: service for service in services}

    def start(self, terminal: Terminal) -> None:
        """Returns once the cluster is healthy. Until then, a process that ends is an error."""
        terminal.say("Starting etcd and the link emulator")
        for member in self.etcd.members:
            member.wipe()
        self._start("etcd", "emulator")
        terminal.wait("Preparing the kernels; the first time, this compiles them")
        self._warm()
        sites = ", ".join(self.layout.sites)
        terminal.wait(f"Starting {len(self.layout.workers)} workers in {sites}, and the gateway")
        self._start("worker", "gateway")
        if not wait_until(partial(self._is_healthy, terminal), START_TIMEOUT_S):
            raise UserError(f"no ring formed in {START_TIMEOUT_S:g} s; see {self.state_dir / 'logs'}")
        terminal.wait(None)
        for service in self.services.values():
            service.keep(self._group, terminal.say)

    def _start(self, *kinds: Kind) -> None:
        for service in self.services.values():
            if service.node.kind in kinds:
                service.start()

    def _warm(self) -> None:
        """In one process, or every worker would compile the same kernels at the same time."""
        log = self._log("kernels")
        if self._group.spawn([sys.executable, "-c", _WARM], log, NODE_ENVIRONMENT).wait() != 0:
            raise UserError(f"the kernels do not compile: {last_line(log)} (see {log})")

    def _is_healthy(self, terminal: Terminal) -> bool:
        for name, service in self.services.items():
            if ending := service.ending:
                reason = last_line(service.log).removeprefix("relay: ")
                raise UserError(f"{name} {ending} as it started: {reason} (see {service.log})")
        status = probes.status(self.url)
        if status is None or len(status.nodes) < len(self.layout.nodes):
            return bool(status and status.ready)
        if status.is_stuck:
            raise UserError(status.problem)
        terminal.wait(status.problem and f"Not serving yet: {status.problem}")
        return status.ready

    def _log(self, name: str) -> Path:
        return self.state_dir / "logs" / f"{name}.log"

    def _service(self, node: NodeState, command: list[str]) -> Service:
        log = self._log(node.name)
        return Service(node, log, partial(self._group.spawn, command, log, NODE_ENVIRONMENT))

    def _node_services(self) -> Iterator[Service]:
        for node in self.layout.nodes:
            tls_dir = issue(self.state_dir / "tls", node.name, role=node.kind).directory
            url = self.layout.url(node) if node.kind == "gateway" else None
            command = self.layout.command(node, self.etcd.endpoints, tls_dir)
            yield self._service(NodeState(node.name, node.kind, node.site, url, None), command)

    def _etcd_services(self) -> Iterator[Service]:
        for member in self.etcd.members:
            node = NodeState(member.name, "etcd", member.site, member.endpoint, None)
            yield Service(node, member.log, partial(self.etcd.revive, member))

    def _emulator_service(self) -> Service:
        members = (Host(m.name, m.site, f"{LOOPBACK}:{m.client_port}", None) for m in self.etcd.members)
        topology = Topology(self.layout.profile, (*(node.host for node in self.layout.nodes), *members))
        path = self.state_dir / "topology.json"
        path.write_bytes(msgspec.json.format(msgspec.json.encode(topology)))
        command = [sys.executable, "-m", "relay.testbed.emulator", str(path), str(self.emulator_socket)]
        return self._service(NodeState("emulator", "emulator", self.layout.sites[0], None, None), command)


@contextmanager
def supervise(options: Options, terminal: Terminal) -> Iterator[Supervisor]:
    """Yields once the cluster is healthy, and ends every process on the way out."""
    profile = load_profile(options.profile)
    checkpoint = _open_model(options)
    stages = min(len(profile.sites), checkpoint.config.layers) if options.stages is None else options.stages
    check_api(options)
    check_serving(checkpoint, options, stages, terminal.say)
    with ExitStack() as stack:
        ports = stack.enter_context(closing(Ports()))
        port = DEFAULT_PORT if options.port is None else options.port or ports.reserve()
        _check_port(options.host, port)
        state_dir = stack.enter_context(claimed(options.state_dir or Path(".relay") / str(port)))
        layout = Layout(
            ensure_keys(options, state_dir / "api-keys", terminal.say), profile, stages, port, ports
        )
        group = stack.enter_context(closing(ProcessGroup()))
        supervisor = Supervisor(layout, state_dir, group, ports)
        faults = FaultServer(supervisor.services, supervisor.etcd, supervisor.emulator_socket)
        stack.enter_context(serving(faults, [gateway.port for gateway in layout.gateways]))
        stack.callback(supervisor.emulator_socket.unlink, missing_ok=True)
        supervisor.start(terminal)
        yield supervisor


def _open_model(options: Options) -> Checkpoint:
    try:
        return open_checkpoint(options.model)
    except CheckpointError as error:
        raise UserError(f"{error}; check --model") from None


def _check_port(host: str, port: int) -> None:
    try:
        socket.create_server((host, port), family=socket.AF_INET6 if ":" in host else socket.AF_INET).close()
    except OSError as error:
        reason = (error.strerror or str(error)).partition(" (")[0]
        raise UserError(
            f"cannot listen on {host}:{port} ({reason}); choose another --port or --host"
        ) from None
