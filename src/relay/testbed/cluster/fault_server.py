"""The far end of `relay fault`: carries out commands on the processes, and passes cuts to the emulator."""

import signal
import socket
import socketserver
import threading
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import msgspec
from msgspec.structs import replace

from relay.agent.host.child import Child
from relay.errors import UserError
from relay.system.disk import remove_digests
from relay.testbed.fault_commands import (
    MAX_LINE_BYTES,
    Action,
    Command,
    FaultReply,
    NodeState,
    send,
    socket_path,
    to_line,
)

SHUTDOWN_POLL_S = 0.05


@dataclass(frozen=True)
class Service:
    """One process that an agent keeps running."""

    node: NodeState
    child: Child
    disks: Path | None = None

    @property
    def state(self) -> NodeState:
        process = self.child.process
        return replace(self.node, pid=process.pid if process and process.poll() is None else None)

    def signal(self, number: signal.Signals) -> None:
        if process := self.child.process:
            process.send_signal(number)
            if number == signal.SIGKILL:
                process.wait()

    def stop(self) -> None:
        self.child.is_held = True
        self.signal(signal.SIGKILL)

    def resume(self) -> None:
        self.child.is_held = False
        self.signal(signal.SIGCONT)


class FaultServer:
    def __init__(self, services: Mapping[str, Service], emulator_socket: Path) -> None:
        self._services = services
        self._emulator_socket = emulator_socket

    def execute(self, command: Command) -> FaultReply:
        try:
            self._check(command)
            if command.action in ("cut", "impair", "heal", "reset"):
                send(self._emulator_socket, command)
            else:
                for name in command.names:
                    self._act(command.action, self._services[name])
        except UserError as error:
            return FaultReply(error=str(error))
        except OSError:
            return FaultReply(error="the link emulator is not running yet; try again in a moment")
        return FaultReply(nodes=tuple(service.state for service in list(self._services.values())))

    def _check(self, command: Command) -> None:
        for name in command.names:
            if name not in self._services:
                raise UserError(f"there is no node {name!r}; the nodes are {', '.join(self._services)}")
            if command.action == "wipe" and self._services[name].node.kind != "etcd":
                raise UserError(f"{name} has no disk to lose; only etcd's members do")
        if command.action in ("cut", "heal", "reset") and "emulator" not in self._services:
            raise UserError(f"with --wan the links are not emulated, so there are none to {command.action}")
        if command.action in ("cut", "heal") and len(command.names) > 2:
            raise UserError(f"{command.action} takes one node, or two")

    def _act(self, action: Action, service: Service) -> None:
        match action:
            case "kill":
                service.signal(signal.SIGKILL)
            case "stop":
                service.stop()
            case "drain":
                service.signal(signal.SIGTERM)
            case "pause":
                service.signal(signal.SIGSTOP)
            case "resume":
                service.resume()
            case "wipe":
                service.stop()
                assert service.disks
                remove_digests(service.disks)
                service.resume()


@contextmanager
def serving(faults: FaultServer, ports: Sequence[int]) -> Iterator[None]:
    """Take commands from whoever names the port of any of the cluster's gateways."""

    class Handler(socketserver.StreamRequestHandler):
        def handle(self) -> None:
            if line := self.rfile.readline(MAX_LINE_BYTES):
                self.wfile.write(to_line(faults.execute(msgspec.json.decode(line, type=Command))))

    first, *others = paths = [socket_path(port) for port in ports]
    if _answers(first):
        raise UserError(f"another `relay up` has port {ports[0]}; stop it, or choose another with --port")
    _remove(paths)
    with socketserver.ThreadingUnixStreamServer(str(first), Handler) as server:
        server.daemon_threads = True
        for path in others:
            path.symlink_to(first)
        threading.Thread(target=server.serve_forever, args=(SHUTDOWN_POLL_S,), daemon=True).start()
        try:
            yield
        finally:
            server.shutdown()
            _remove(paths)


def _answers(path: Path) -> bool:
    with socket.socket(socket.AF_UNIX) as sock:
        return sock.connect_ex(str(path)) == 0


def _remove(paths: Sequence[Path]) -> None:
    for path in paths:
        path.unlink(missing_ok=True)
