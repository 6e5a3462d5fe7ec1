"""Real machines lose power, and come back before their addresses do. Each has a network namespace."""

import subprocess
import sys
from collections.abc import Callable, Iterator
from contextlib import closing
from pathlib import Path

import pytest

from relay.agent.host.state_folder import StateFolder
from relay.system.processes import RELAY, Process, ProcessGroup, wait_until
from tests.support.namespaces import has_namespaces
from tools.machines import WAIT_TIMEOUT_S

pytestmark = [
    pytest.mark.long,
    pytest.mark.skipif(not has_namespaces(), reason="needs root, iproute2 and network namespaces"),
]

SERVE = "serve", "toy", "--stages=2"
IS_HEALTHY = "import httpx; httpx.get('http://127.0.0.1:8000/health', trust_env=False).raise_for_status()"


class NetworkedMachine:
    """It is given no `--advertise`. Its namespace lasts as long as the process that holds it."""

    process: Process

    def __init__(self, group: ProcessGroup, folder: Path, address: str) -> None:
        self.folder, self.address, self._group = StateFolder(folder), address, group
        self._log = folder.with_suffix(".log")
        hold = "ip link set lo up && echo held && exec sleep infinity"
        self.process = self.holder = group.spawn(["unshare", "--net", "sh", "-c", hold], self._log)
        self._inside = ["nsenter", f"--target={self.holder.pid}", "--net"]
        self.wait_until(lambda: self.has_said("held"))

    def run(self, *command: str) -> str:
        return subprocess.check_output([*self._inside, *command], text=True, timeout=WAIT_TIMEOUT_S).strip()

    def get_address(self) -> None:
        self.run("ip", "address", "add", f"{self.address}/24", "dev", "eth0")
        self.run("ip", "link", "set", "eth0", "up")

    def start(self, *arguments: str) -> None:
        self._log.unlink()
        command = [*self._inside, *RELAY, *arguments, "--threads=1", f"--state-dir={self.folder.path}"]
        self.process = self._group.spawn(command, self._log)

    def token(self, *arguments: str) -> str:
        self.wait_until(lambda: self.has_said("relay join"))
        return self.run(*RELAY, "token", *arguments, f"--state-dir={self.folder.path}")

    def restart_before_its_network(self, *arguments: str) -> None:
        self.process.kill()
        self.process.wait()
        self.run("ip", "address", "flush", "dev", "eth0")
        self.start(*arguments)
        self.wait_until(lambda: self.has_said("Waiting for") or self.has_said("This machine is"))
        self.get_address()
        self.wait_until(lambda: self.has_said("This machine is"))

    def has_said(self, words: str) -> bool:
        return words in self._log.read_text()

    def is_serving(self) -> bool:
        probe = [*self._inside, sys.executable, "-c", IS_HEALTHY]
        return subprocess.run(probe, capture_output=True).returncode == 0

    def wait_until(self, condition: Callable[[], object]) -> None:
        wait_until(lambda: condition() or self.process.poll() is not None, WAIT_TIMEOUT_S)
        assert condition(), self._log.read_text()


@pytest.fixture
def pair(tmp_path: Path) -> Iterator[tuple[NetworkedMachine, NetworkedMachine]]:
    with closing(ProcessGroup()) as group:
        first = NetworkedMachine(group, tmp_path / "first", "10.77.0.1")
        second = NetworkedMachine(group, tmp_path / "second", "10.77.0.2")
        first.run(*f"ip link add eth0 type veth peer name eth0 netns {second.holder.pid}".split())
        first.get_address()
        second.get_address()
        first.start(*SERVE)
        yield first, second


@pytest.mark.parametrize("role", ["serve", "worker", "gateway"])
def test_a_machine_that_is_back_before_its_network_takes_its_own_address_and_serves(pair, role: str) -> None:
    first, second = pair
    flags = ["--gateway"] * (role == "gateway")
    join = "join", first.token(*flags), *flags
    second.start(*join)
    asked = second if role == "gateway" else first
    asked.wait_until(asked.is_serving)
    late, command = (first, SERVE) if role == "serve" else (second, join)

    late.restart_before_its_network(*command)

    assert late.has_said(f"at {late.address}.")
    late.wait_until(lambda: late.has_said("This machine is stage"))  # Its loss may not yet have been noticed.
    late.wait_until(asked.is_serving)


def test_so_does_a_gateway_whose_first_fetch_never_ended(pair, tmp_path: Path) -> None:
    first, second = pair
    join = "join", first.token("--gateway"), "--gateway"
    (no_model := tmp_path / "empty").mkdir()
    second.start(*join, f"--model={no_model}")  # It gives up where it would fetch, once it has been admitted.
    second.process.wait(WAIT_TIMEOUT_S)
    assert second.folder.identity
    assert second.folder.identity.name not in second.folder.roster.gateways

    second.restart_before_its_network(*join)

    assert second.has_said(f"at {second.address}.")
    second.wait_until(second.is_serving)
