"""`relay up`: runs the agent of `relay serve`, those of `relay join`, and the link emulator between them.

Each agent has a thread of this process, and its own state folder. They are admitted by the real control
server, and their nodes reach etcd through its guard. Two things differ from real machines: names are given
and not drawn, and all share one copy of the model's files.

Every start founds a new cluster, since the last run's machines may not be this one's. Keys and usage stay.
"""

import asyncio
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from contextlib import AbstractContextManager, ExitStack, closing, contextmanager, nullcontext, suppress
from dataclasses import fields, replace
from functools import partial
from itertools import chain
from pathlib import Path
from typing import TypeVar, cast

import msgspec
import uvloop

from relay.agent import startup
from relay.agent.agent import GATEWAY_GRACE_S, Agent
from relay.agent.host.child import Child
from relay.agent.host.network import Listeners
from relay.agent.host.preflight import check_api, check_serving, on_this_machine
from relay.agent.host.state_folder import TOPOLOGY, StateFolder
from relay.agent.roster.first_keys import gather_keys, make_first_keys
from relay.agent.roster.operator_actions import new_token
from relay.agent.serve.command import ServeCommand
from relay.agent.specs.draft_choice import with_draft_model
from relay.cluster.joining.messages import Layout
from relay.cluster.roster import Roster
from relay.errors import UserError, first_of
from relay.migrations.folder import locked
from relay.model.checkpoint import Checkpoint, CheckpointError, open_checkpoint
from relay.options import ApiOptions, NodeOptions, ServingOptions, flags
from relay.system.disk import adopt
from relay.system.logs import LogFile
from relay.system.processes import (
    LOOPBACK,
    NODE_ENVIRONMENT,
    POLL_S,
    PORT_BLOCKS,
    PYTHON,
    Ports,
    ProcessGroup,
    last_line,
    wait_until,
)
from relay.system.terminal import Terminal
from relay.system.unsaved import nodes_input
from relay.testbed.cluster import probes
from relay.testbed.cluster.earlier_usage import gather_usage
from relay.testbed.cluster.fault_server import FaultServer, Service, serving
from relay.testbed.cluster.layout import Places, Role, roles
from relay.testbed.cluster.options import Options
from relay.testbed.cluster.shares import shared_among
from relay.testbed.emulator.network import EmulatedHost, Topology
from relay.testbed.fault_commands import Kind, NodeState, socket_path
from relay.testbed.profile import Profile, load_profile
from relay.transport import certificates
from relay.worker.memory import usable_bytes

DEFAULT_PORT = 8000
START_TIMEOUT_S = 300.0  # After the kernels are compiled.
STOP_TIMEOUT_S = 5.0

_WARM = "from relay.worker.warm import warm; warm()"

Group = TypeVar("Group", ApiOptions, ServingOptions)


class _Logged(Terminal):
    """What an agent would tell its operator."""

    def __init__(self, log: Path, operators: Terminal) -> None:
        super().__init__()
        self._log, self._operators = LogFile(log), operators

    def warn(self, notice: str) -> None:
        self.say(notice)
        self._operators.warn(notice)

    def say(self, news: str) -> None:
        self._log.append(f"{news}\n".encode())

    def wait(self, what: str | None, done_bytes: int = 0, total_bytes: int = 0) -> None:
        pass


class Supervisor:
    def __init__(self, options: Options, profile: Profile, state_dir: Path, terminal: Terminal) -> None:
        self.options, self.logs = options, state_dir / "logs"
        self.services: dict[str, Service] = {}
        self.emulator_socket = socket_path(f"{options.port}-emulator")
        self._profile, self._state_dir, self._terminal = profile, state_dir, terminal
        self._places = Places(profile.sites, options.wan)
        self._ports, self._group = Ports(), ProcessGroup(nodes_input())
        self.api_ports = [options.port or 0, *(self._ports.reserve() for _ in range(options.gateways - 1))]
        self._node_port = options.node_port or self._ports.reserve(PORT_BLOCKS) + 1
        # In one process, or every node would compile the same kernels at the same time.
        self._warming = self._group.spawn([*PYTHON, "-c", _WARM], self._log("kernels"), NODE_ENVIRONMENT)
        self._hosts: list[EmulatedHost] = []
        self._agents: list[Agent] = []
        # Each runs an event loop, and must end before Python does: uvloop crashes if it is woken after that.
        self._threads: list[threading.Thread] = []
        self._failures: list[Exception] = []  # Of agents that have given up.

    @property
    def urls(self) -> list[str]:
        return list(map(self._url, self.api_ports))

    def _url(self, port: int) -> str:
        return self.options.url(port, "::1" if ":" in self.options.host else LOOPBACK)

    def found(self, checkpoint: Checkpoint, stages: int) -> None:
        """Returns once every machine has been admitted. Their nodes are held back until `start`."""
        first, *others = everyone = list(roles(self.options, self._profile, stages))
        folders = {role.name: StateFolder(self._state_dir / role.name) for role in everyone}
        origin = folders[first.name]
        machines = {name: _start_afresh(each) for name, each in folders.items()}
        origin.save_roster(Roster(machines=machines))
        gather_keys(self._state_dir, origin, self.options, self._terminal.say)
        gather_usage(self._state_dir, origin, {role.name for role in everyone if role.is_gateway})
        make_first_keys(origin, self.options, self._terminal.say)
        api = replace(_part(self.options, ApiOptions), front_processes=self.options.front_processes or 1)
        ports = chain(self.api_ports, iter(self._ports.reserve, None))
        layout = Layout(stages, self.options.rings, tuple(self._profile.sites[:stages]), next(ports), ())
        workers, serving = (
            sum(role.compute is not None for role in everyone),
            _part(self.options, ServingOptions),
        )
        shared = shared_among(workers, stages, serving, checkpoint.config, usable_bytes(None))
        serve = partial(startup.serve, ServeCommand(str(checkpoint.path), shared, layout, checkpoint), api)
        self._run(first, partial(serve, etcd_credentials=None, invites=False)).result()
        join = partial(startup.join, new_token(origin, role="gateway"), origin.replicas()[-1])
        joining = [
            self._run(
                role,
                partial(
                    join,
                    "gateway" if role.is_gateway else "worker",
                    next(ports) if role.is_gateway else None,
                    api,
                ),
            )
            for role in others
        ]
        for each in joining:
            each.result()
        names = (role.name + kind for role in everyone for kind in ("", "-gateway", "-front", "-etcd"))
        self.services = {name: self.services[name] for name in names if name in self.services}  # In order.

    def start(self, terminal: Terminal) -> None:
        """Returns once the cluster is healthy. Until then, a process that ends is an error."""
        if not self.options.wan:
            self._start_emulator()
        terminal.wait("Preparing the kernels; the first time, this compiles them")
        if self._warming.wait() != 0:
            raise UserError(
                f"the kernels do not compile: {last_line(self._log('kernels'))} (see {self.logs})"
            )
        terminal.wait("Starting the workers and the gateway")
        # Distant gateways start last, so that the planner is elected among those that clients use.
        everyone, home = self.services.values(), self._profile.sites[0]
        distant = [each for each in everyone if each.node.kind == "gateway" and each.node.site != home]
        for service in everyone:
            if service not in distant:
                service.resume()
        if not wait_until(partial(self._is_healthy, terminal), START_TIMEOUT_S):
            raise UserError(f"no ring formed in {START_TIMEOUT_S:g} s; see {self.logs}")
        for service in distant:
            service.resume()
        terminal.wait(None)

    def watch(self, terminal: Terminal) -> None:
        """Tell of each process that ends. Raises UserError if an agent does."""
        told: dict[str, str] = {}
        while True:
            time.sleep(POLL_S)
            before, told = told, self._endings()
            for name in told.keys() - before.keys():
                terminal.say(f"{name}: {told[name]}")

    def _endings(self) -> dict[str, str]:
        if self._failures:
            raise first_of(self._failures[0])
        return {name: failure for name, each in self.services.items() if (failure := each.child.failure)}

    def _is_healthy(self, terminal: Terminal) -> bool:
        for name, ending in self._endings().items():
            if self.services[name].node.kind != "etcd":  # A member that is joining may take several tries.
                raise UserError(f"{name} did not start: {ending}")
        status = probes.status(self.urls[0])
        nodes = sum(each.node.kind in ("worker", "gateway") for each in self.services.values())
        if status is None or sum(node.role != "front" for node in status.nodes) < nodes:
            return bool(status and status.ready)
        if status.is_stuck:
            raise UserError(status.problem)
        terminal.wait(status.problem and f"Not serving yet: {status.problem}")
        return status.ready

    def _log(self, name: str) -> Path:
        return self.logs / f"{name}.log"

    def _run(self, role: Role, set_up: Callable[..., AbstractContextManager[Agent]]) -> Future[None]:
        """The future is done once the agent is listening."""
        listening, terminal = Future[None](), _Logged(self._log(f"{role.name}-agent"), self._terminal)
        node = NodeOptions(
            advertise=self._places.address(role.site),
            node_port=self._node_port,
            state_dir=self._state_dir / role.name,
        )

        def run() -> None:
            try:
                with (
                    self._places.entered(role.site) if self.options.wan else nullcontext(),
                    set_up(node=node, compute=role.compute, terminal=terminal, group=self._group) as agent,
                ):
                    self._agents.append(agent)
                    self._threads.append(threading.current_thread())
                    uvloop.run(agent.run(partial(self._take_over, role, agent, listening)))
            except Exception as error:
                self._failures.append(error)
                if not listening.done():
                    listening.set_exception(first_of(error))

        threading.Thread(target=run, name=role.name, daemon=True).start()
        return listening

    def _take_over(self, role: Role, agent: Agent, listening: Future[None]) -> None:
        """Put the agent's children, which have yet to start, on the emulator and within reach of faults."""
        machine = agent.machine
        for kind, child in agent.children.items():
            name = role.name if kind == "worker" else f"{role.name}-{kind}"
            child.log.path, proxy_port, url = self._log(name), self._ports.reserve(), None
            if kind == "etcd" and agent.services:  # Nodes reach it through the control server.
                url = agent.services.etcd_url
                host = EmulatedHost(name, role.site, machine.folder.gateway.gateways()[0], None)
            else:
                child.is_held = True
                child.arguments = flags(proxy=None if self.options.wan else f"{LOOPBACK}:{proxy_port}")
                ports = {
                    "worker": machine.worker_port,
                    "gateway": agent.services.ports.coordinator if agent.services else 0,
                }
                address = machine.address(ports[kind]) if kind in ports else None
                host = EmulatedHost(name, role.site, address, proxy_port)
            if kind in ("gateway", "front") and machine.api:
                url = self._url(machine.api.port)
            if kind == "gateway":
                child.arguments += flags(emulated=self._profile.summary)
            self._hosts.append(host)
            node = NodeState(name, cast(Kind, kind), role.site, url, None)
            self.services[name] = Service(node, child, machine.folder.etcd)
        listening.set_result(None)

    def _start_emulator(self) -> None:
        path = self._state_dir / TOPOLOGY
        child = Child("emulator", self._group, self.logs, NODE_ENVIRONMENT)
        path.write_bytes(
            msgspec.json.format(msgspec.json.encode(Topology(self._profile, tuple(self._hosts))))
        )
        command = [*PYTHON, "-m", "relay.testbed.emulator", str(path), str(self.emulator_socket)]
        self.services["emulator"] = Service(
            NodeState("emulator", "emulator", self._profile.sites[0], None, None), child
        )

        async def keep_until_closed() -> None:
            keeping = asyncio.create_task(child.keep(command, lambda _: None))
            # Not on a thread of the loop's, for which Python would wait even if `close` was never reached.
            while not self._group.closed.is_set():  # noqa: ASYNC110
                await asyncio.sleep(POLL_S)
            keeping.cancel()

        thread = threading.Thread(
            target=uvloop.run, args=(keep_until_closed(),), name="emulator", daemon=True
        )
        thread.start()
        self._threads.append(thread)

    def close(self) -> None:
        for agent in self._agents:
            agent.stop()
        owing = [each.child.process for each in list(self.services.values()) if each.child.grace_s]
        with suppress(SystemExit):  # A second Ctrl-C ends this wait, and not what follows.
            wait_until(lambda: all(each.poll() is not None for each in owing if each), GATEWAY_GRACE_S)
        for service in list(self.services.values()):
            service.child.is_held = True
        self._group.close()
        for agent in self._agents:
            agent.stop()
        for thread in self._threads:
            thread.join(STOP_TIMEOUT_S)
        self._ports.close()
        self.emulator_socket.unlink(missing_ok=True)


@contextmanager
def supervise(options: Options, terminal: Terminal) -> Iterator[Supervisor]:
    """Yields once the cluster is healthy, and ends every process on the way out."""
    profile = load_profile(options.profile)
    model, hub_id = on_this_machine(options.model, terminal)
    options = replace(options, model=model, served_model_name=options.served_model_name or hub_id)
    checkpoint = _open_model(options)
    stages = min(len(profile.sites), checkpoint.config.layers) if options.stages is None else options.stages
    options = with_draft_model(options, checkpoint, stages, terminal)
    check_api(options)
    check_serving(checkpoint, options, stages, terminal.say)
    with ExitStack() as stack:
        port = (
            DEFAULT_PORT
            if options.port is None
            else options.port or stack.enter_context(closing(Ports())).reserve()
        )
        with ExitStack() as trial:
            startup.hold_api_port(Listeners(LOOPBACK, trial), options.host, port)
        state_dir = stack.enter_context(locked(options.state_dir or Path(".relay") / str(port)))
        options = replace(options, port=port)
        supervisor = stack.enter_context(closing(Supervisor(options, profile, state_dir, terminal)))
        terminal.wait("Starting each machine's agent, and etcd")
        supervisor.found(checkpoint, stages)
        faults = FaultServer(supervisor.services, supervisor.emulator_socket)
        stack.enter_context(serving(faults, supervisor.api_ports))
        supervisor.start(terminal)
        yield supervisor


def _start_afresh(folder: StateFolder) -> str:
    """Have a machine forget its last cluster. Returns the digest of its new key."""
    adopt(folder.path)
    folder.forget_cluster()
    certificates.write_key(folder.worker.key, key := certificates.new_key())
    return certificates.key_digest(key.public_key())


def _part(options: Options, group: type[Group]) -> Group:
    return group(**{field.name: getattr(options, field.name) for field in fields(group)})


def _open_model(options: Options) -> Checkpoint:
    try:
        checkpoint = open_checkpoint(options.model)
    except CheckpointError as error:
        raise UserError(f"{error}; check --model") from None
    return checkpoint.with_cache(options.kv_cache_dtype)
