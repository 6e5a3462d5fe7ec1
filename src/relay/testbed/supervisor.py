"""`relay up`: starts etcd, the emulator, gateways and workers, and keeps them running.

etcd starts empty every time. It holds only who is alive and who is in which ring, and neither
outlasts the processes, so the last run's members and plans could only mislead this one.
"""

import sys
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager
from dataclasses import replace
from functools import partial
from pathlib import Path

import msgspec

from relay.errors import UserError
from relay.processes import LOOPBACK, Ports, ProcessGroup, last_line, wait_until
from relay.testbed import control, faults, preflight, probes
from relay.testbed.control import NodeState
from relay.testbed.emulator.network import Host, Topology
from relay.testbed.etcd import Etcd
from relay.testbed.keeper import Keeper
from relay.testbed.layout import NODE_ENVIRONMENT, Layout
from relay.testbed.options import Options
from relay.testbed.profile import load_profile
from relay.transport.certificates import issue

DEFAULT_PORT = 8000
START_TIMEOUT_S = 300.0  # After the kernels are compiled.

_WARM = "from relay.worker.warm import warm; warm()"

Tell = Callable[[str], None]  # Shows a line of news to whoever is watching.


class Supervisor:
    def __init__(self, layout: Layout, state_dir: Path, group: ProcessGroup, ports: Ports) -> None:
        self.layout = layout
        self.state_dir = state_dir
        self.url = layout.url(layout.gateways[0])
        self.emulator_socket = control.socket_path(f"{layout.gateways[0].port}-emulator")
        places = replace(layout.places, sites=layout.sites)
        addresses = [places.address(site) for site in places.sites]
        self.etcd = Etcd(state_dir, issue(state_dir / "tls", "etcd", addresses), group, ports, places)
        self._group = group
        emulators = [] if layout.options.wan else [self._emulator_keeper()]
        keepers = [*self._node_keepers(), *self._etcd_keepers(), *emulators]
        self.keepers = {keeper.node.name: keeper for keeper in keepers}

    def start(self, tell: Tell) -> None:
        """Returns once the cluster is healthy. Until then, a process that ends is an error."""
        tell("Starting etcd and the link emulator")
        for member in self.etcd.members:
            member.wipe()
        self._start("etcd", "emulator")
        tell("Preparing the kernels; the first time, this compiles them")
        self._warm()
        sites = ", ".join(self.layout.sites)
        tell(f"Starting {len(self.layout.workers)} workers in {sites}, and the gateway")
        self._start("worker", "gateway")
        if not wait_until(self._is_healthy, START_TIMEOUT_S):
            raise UserError(f"no ring formed in {START_TIMEOUT_S:g} s; see {self.state_dir / 'logs'}")
        for keeper in self.keepers.values():
            keeper.keep(self._group, tell)

    def _start(self, *kinds: control.Kind) -> None:
        for keeper in self.keepers.values():
            if keeper.node.kind in kinds:
                keeper.start()

    def _warm(self) -> None:
        """In one process, or every worker would compile the same kernels at the same time."""
        log = self._log("kernels")
        if self._group.spawn([sys.executable, "-c", _WARM], log, NODE_ENVIRONMENT).wait() != 0:
            raise UserError(f"the kernels do not compile: {last_line(log)} (see {log})")

    def _is_healthy(self) -> bool:
        for name, keeper in self.keepers.items():
            if ending := keeper.ending:
                reason = last_line(keeper.log).removeprefix("relay: ")
                raise UserError(f"{name} {ending} as it started: {reason} (see {keeper.log})")
        return probes.is_healthy(self.url)

    def _log(self, name: str) -> Path:
        return self.state_dir / "logs" / f"{name}.log"

    def _keeper(self, node: NodeState, command: list[str]) -> Keeper:
        log = self._log(node.name)
        return Keeper(node, log, partial(self._group.spawn, command, log, NODE_ENVIRONMENT))

    def _node_keepers(self) -> Iterator[Keeper]:
        for node in self.layout.nodes:
            tls_dir = issue(self.state_dir / "tls", node.name).directory
            url = self.layout.url(node) if node.kind == "gateway" else None
            command = self.layout.command(node, self.etcd.endpoints, tls_dir)
            yield self._keeper(NodeState(node.name, node.kind, node.site, url, None), command)

    def _etcd_keepers(self) -> Iterator[Keeper]:
        for member in self.etcd.members:
            node = NodeState(member.name, "etcd", member.site, member.endpoint, None)
            yield Keeper(node, member.log, partial(self.etcd.revive, member))

    def _emulator_keeper(self) -> Keeper:
        members = (Host(m.name, m.site, f"{LOOPBACK}:{m.client_port}", None) for m in self.etcd.members)
        topology = Topology(self.layout.profile, (*(node.host for node in self.layout.nodes), *members))
        path = self.state_dir / "topology.json"
        path.write_bytes(msgspec.json.format(msgspec.json.encode(topology)))
        command = [sys.executable, "-m", "relay.testbed.emulator", str(path), str(self.emulator_socket)]
        return self._keeper(NodeState("emulator", "emulator", self.layout.sites[0], None, None), command)


@contextmanager
def supervise(options: Options, tell: Tell) -> Iterator[Supervisor]:
    """Yields once the cluster is healthy, and ends every process on the way out."""
    profile = load_profile(options.profile)
    stages = preflight.stage_count(options, profile)
    preflight.check_options(options)
    with ExitStack() as stack:
        ports = stack.enter_context(closing(Ports()))
        port = DEFAULT_PORT if options.port is None else options.port or ports.reserve()
        preflight.check_port(options.host, port)
        state_dir = stack.enter_context(preflight.claimed(options.state_dir or Path(".relay") / str(port)))
        layout = Layout(options, profile, stages, port, ports)
        group = stack.enter_context(closing(ProcessGroup()))
        supervisor = Supervisor(layout, state_dir, group, ports)
        obeying = faults.Faults(supervisor.keepers, supervisor.etcd, supervisor.emulator_socket)
        stack.enter_context(faults.serving(obeying, [gateway.port for gateway in layout.gateways]))
        stack.callback(supervisor.emulator_socket.unlink, missing_ok=True)
        supervisor.start(tell)
        yield supervisor
