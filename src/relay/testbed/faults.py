"""The far end of `relay fault`: carries out orders on the processes, and passes cuts to the emulator."""

import signal
import socket
import socketserver
import threading
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from pathlib import Path

import msgspec

from relay.errors import UserError
from relay.testbed import control
from relay.testbed.control import Order, Reply
from relay.testbed.etcd import Etcd
from relay.testbed.service import Service

SHUTDOWN_POLL_S = 0.05


class Faults:
    def __init__(self, services: Mapping[str, Service], etcd: Etcd, emulator_socket: Path) -> None:
        self._services = services
        self._members = {member.name: member for member in etcd.members}
        self._emulator_socket = emulator_socket

    def obey(self, order: Order) -> Reply:
        try:
            self._check(order)
            if order.action in ("cut", "impair", "heal", "reset"):
                control.send(self._emulator_socket, order)
            else:
                for name in order.names:
                    self._act(order.action, self._services[name])
        except UserError as error:
            return Reply(error=str(error))
        except OSError:
            return Reply(error="the link emulator is not running yet; try again in a moment")
        return Reply(nodes=tuple(service.state for service in self._services.values()))

    def _check(self, order: Order) -> None:
        for name in order.names:
            if name not in self._services:
                raise UserError(f"there is no node {name!r}; the nodes are {', '.join(self._services)}")
            if order.action == "wipe" and name not in self._members:
                raise UserError(f"{name} has no disk to lose; only {', '.join(self._members)} do")
        if order.action in ("cut", "heal", "reset") and "emulator" not in self._services:
            raise UserError(f"with --wan the links are not emulated, so there are none to {order.action}")
        if order.action in ("cut", "heal") and len(order.names) > 2:
            raise UserError(f"{order.action} takes one node, or two")

    def _act(self, action: control.Action, service: Service) -> None:
        match action:
            case "kill":
                service.kill()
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
                self._members[service.node.name].wipe()
                service.resume()


@contextmanager
def serving(faults: Faults, ports: Sequence[int]) -> Iterator[None]:
    """Take orders from whoever names the port of any of the cluster's gateways."""

    class Handler(socketserver.StreamRequestHandler):
        def handle(self) -> None:
            if line := self.rfile.readline(control.MAX_LINE_BYTES):
                self.wfile.write(control.to_line(faults.obey(msgspec.json.decode(line, type=Order))))

    first, *others = paths = [control.socket_path(port) for port in ports]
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
