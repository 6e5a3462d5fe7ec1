"""How faults reach a local cluster: one JSON line each way over a Unix socket.

The socket is found from a gateway's port, in a folder that only this user can enter. That is the
whole of the access control, and why no fault can be injected from another machine.
"""

import os
import socket
import stat
from contextlib import suppress
from pathlib import Path
from typing import Literal
from urllib.parse import urlsplit

import msgspec
from msgspec import Struct

from relay.errors import UserError
from relay.transport.tcp import is_own

MAX_LINE_BYTES = 1 << 20
REPLY_TIMEOUT_S = 30.0

Action = Literal[
    "nodes", "kill", "stop", "drain", "pause", "resume", "wipe", "cut", "impair", "reset", "heal"
]
Kind = Literal["worker", "gateway", "front", "etcd", "emulator"]


class Command(Struct, frozen=True):
    action: Action
    names: tuple[str, ...] = ()
    one_way: bool = False
    delay_ms: float = 0
    loss_percent: float = 0


class NodeState(Struct, frozen=True):
    """A process as `relay up` sees it. Which worker is which stage is for `relay status` to say."""

    name: str
    kind: Kind
    site: str
    url: str | None  # Of a gateway, a front or an etcd member.
    pid: int | None  # None while it is down.


class FaultReply(Struct, frozen=True):
    error: str | None = None
    nodes: tuple[NodeState, ...] = ()


def socket_path(name: str | int) -> Path:
    # Not under TMPDIR: `relay up` and `relay fault` must agree whatever their environments.
    folder = Path(f"/tmp/relay-{os.getuid()}")
    folder.mkdir(mode=0o700, exist_ok=True)
    found = folder.lstat()
    if found.st_uid != os.getuid() or not stat.S_ISDIR(found.st_mode) or found.st_mode & 0o077:
        raise UserError(f"{folder} is not private to this user; remove it and try again")
    return folder / f"{name}.sock"


def send(path: Path, command: Command) -> FaultReply:
    """Returns once the command has taken effect. Raises OSError if nobody answers."""
    with socket.socket(socket.AF_UNIX) as sock:
        sock.settimeout(REPLY_TIMEOUT_S)
        sock.connect(str(path))
        sock.sendall(to_line(command))
        with sock.makefile("rb") as replies:
            line = replies.readline(MAX_LINE_BYTES)
    if not line:
        raise ConnectionError(f"{path} closed without a reply")
    return msgspec.json.decode(line, type=FaultReply)


def to_line(message: Command | FaultReply) -> bytes:
    return msgspec.json.encode(message) + b"\n"


class FaultClient:
    """Faults on the cluster that `relay up` serves at a URL. Each call blocks for a few milliseconds."""

    def __init__(self, url: str) -> None:
        self.url = url
        self._path = socket_path(_local_port(url))

    def nodes(self) -> tuple[NodeState, ...]:
        return self._command(Command("nodes")).nodes

    def kill(self, *names: str) -> None:
        """SIGKILL a node. It comes back by itself, a worker as a spare."""
        self._command(Command("kill", names))

    def stop(self, *names: str) -> None:
        """SIGKILL a node, and keep it down until `resume`."""
        self._command(Command("stop", names))

    def drain(self, *names: str) -> None:
        """SIGTERM a node, so that it hands over its work. It then comes back."""
        self._command(Command("drain", names))

    def pause(self, *names: str) -> None:
        """Freeze a node until `resume`."""
        self._command(Command("pause", names))

    def resume(self, *names: str) -> None:
        """Wake a paused node, or start a stopped one."""
        self._command(Command("resume", names))

    def wipe(self, *names: str) -> None:
        """Kill an etcd member and erase its disk. It rejoins as a new member."""
        self._command(Command("wipe", names))

    def cut(self, name: str, other: str | None = None, *, one_way: bool = False) -> None:
        """Silently cut `name` from `other`, or from all. If `one_way`, only what `name` sends is held."""
        self._command(Command("cut", (name,) if other is None else (name, other), one_way))

    def impair(self, name: str, *, delay_ms: float = 0, loss_percent: float = 0) -> None:
        """Delay or lose the datagrams that a node sends, until `heal`."""
        self._command(Command("impair", (name,), delay_ms=delay_ms, loss_percent=loss_percent))

    def reset(self, *names: str) -> None:
        """Break a node's connections, losing what is in flight. It may reconnect at once."""
        self._command(Command("reset", names))

    def heal(self, *names: str) -> None:
        """End every cut; or, given names, those of one node or between two."""
        self._command(Command("heal", names))

    def _command(self, command: Command) -> FaultReply:
        try:
            reply = send(self._path, command)
        except OSError:
            raise UserError(f"no `relay up` of yours is serving {self.url}; check --url") from None
        if reply.error is not None:
            raise UserError(reply.error)
        return reply


def _local_port(url: str) -> int:
    with suppress(ValueError):
        parts = urlsplit(url if "//" in url else f"//{url}")
        if is_own(parts.hostname or ""):
            return parts.port or 80
    raise UserError(f"{url} is not on this machine; run this where `relay up` runs")
