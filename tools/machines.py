"""Real `relay serve` and `relay join` commands on loopback, each standing for a machine of its own.

with closing(Machines(folder)) as machines:
    first = machines.serve("toy", "--stages=2")
    machines.join("second", first.token())
    machines.wait_until(first.is_serving)
"""

import shutil
import signal
import subprocess
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import psutil

from relay.agent.host.state_folder import StateFolder
from relay.errors import UserError
from relay.gateway.status import Node
from relay.options import flags
from relay.system.processes import (
    LOOPBACK,
    PORT_BLOCKS,
    RELAY,
    Ports,
    Process,
    ProcessGroup,
    last_line,
    wait_until,
)
from relay.testbed.cluster import probes

WAIT_TIMEOUT_S = 600.0  # A first start compiles the kernels, perhaps on two busy cores.


@dataclass
class Machine:
    folder: StateFolder
    command: list[str]
    log: Path  # What its operator sees.
    url: str  # If it is a gateway.
    process: Process

    @property
    def name(self) -> str:
        """Once it has been admitted, which may be after others serve."""
        wait_until(lambda: self.folder.identity or self.process.poll() is not None, WAIT_TIMEOUT_S)
        identity = self.folder.identity
        assert identity, f"see {self.log}"
        return identity.name

    def operate(self, *arguments: str, given: str = "") -> subprocess.CompletedProcess[str]:
        """`relay token`, `relay remove` or `relay keys`, on this machine."""
        command = [*RELAY, *arguments, f"--state-dir={self.folder.path}"]
        return subprocess.run(command, input=given, capture_output=True, text=True, timeout=WAIT_TIMEOUT_S)

    def token(self, *arguments: str) -> str:
        wait_until(lambda: self.folder.roster.gateways or self.process.poll() is not None, WAIT_TIMEOUT_S)
        made = self.operate("token", *arguments)
        assert made.returncode == 0, made
        return made.stdout.strip()

    def has_said(self, words: str) -> bool:
        return words in self.log.read_text()

    def is_serving(self) -> bool:
        return probes.is_healthy(self.url)

    def nodes(self) -> dict[str, Node]:
        """Its cluster's workers and coordinators, as this gateway sees them."""
        status = probes.status(self.url)
        return (
            {node.name: node for node in status.nodes if node.role not in ("lost", "front")} if status else {}
        )

    def child(self, command: str) -> psutil.Process | None:
        """Its `worker`, `gateway` or `front`. The kernel is asked, since a gateway's view may be stale."""
        for each in psutil.Process(self.process.pid).children():
            with suppress(psutil.Error):
                if each.cmdline()[len(RELAY) :][:1] == [command]:
                    return each
        return None

    def refusal(self) -> str:
        """Its last words, once it has given up."""
        assert self.process.wait(WAIT_TIMEOUT_S) == 1, f"see {self.log}"
        return last_line(self.log)

    def power_off(self) -> None:
        self.process.send_signal(signal.SIGKILL)
        self.process.wait()

    def destroy(self) -> None:
        self.power_off()
        shutil.rmtree(self.folder.path, ignore_errors=True)


class Machines:
    def __init__(self, folder: Path, environment: Mapping[str, str] | None = None) -> None:
        self._folder, self._environment = folder, environment
        self._group, self._ports = ProcessGroup(), Ports()
        # A block of its own, or another cluster on this host could take a machine's ports while it reboots.
        self._node_port = self._ports.reserve(PORT_BLOCKS) + 1

    def serve(self, model: str, *arguments: str) -> Machine:
        return self._start("first", ["serve", model, *arguments], has_api=True)

    def join(self, label: str, token: str, *arguments: str) -> Machine:
        """A label names a disk: with the same one, it is the same machine."""
        return self._start(
            label, ["join", token, *arguments], has_api=not {"--gateway", "--front"}.isdisjoint(arguments)
        )

    def reboot(self, machine: Machine) -> None:
        machine.power_off()
        machine.log.unlink()
        machine.process = self._group.spawn(machine.command, machine.log, self._environment)

    def upgrade(self, machine: Machine, build: Mapping[str, str]) -> None:
        """Stop it in good order, and start it again with this in its environment."""
        machine.process.terminate()
        machine.process.wait(WAIT_TIMEOUT_S)
        machine.log.unlink()
        machine.process = self._group.spawn(
            machine.command, machine.log, {**(self._environment or {}), **build}
        )

    def wait_until(self, condition: Callable[[], object], timeout_s: float = WAIT_TIMEOUT_S) -> None:
        if not wait_until(condition, timeout_s):
            words = (f"{log.stem}: {last_line(log)}" for log in sorted(self._folder.glob("*.log")))
            raise UserError(f"still waiting after {timeout_s:g} s. " + "\n".join(words))

    def close(self) -> None:
        self._group.close()
        self._ports.close()
        for path in self._folder.glob("*/"):
            StateFolder(path).overflow.clear()

    def _start(self, label: str, arguments: list[str], *, has_api: bool) -> Machine:
        folder, log, port = self._folder / label, self._folder / f"{label}.log", self._ports.reserve()
        defaults = flags(state_dir=folder, advertise=LOOPBACK, threads=1, port=port if has_api else None)
        defaults += flags(node_port=self._node_port)
        command = [*RELAY, *arguments[:2], *defaults, *arguments[2:]]
        log.unlink(missing_ok=True)
        process = self._group.spawn(command, log, self._environment)
        return Machine(StateFolder(folder), command, log, f"http://{LOOPBACK}:{port}", process)
