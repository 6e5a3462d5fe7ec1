"""A real `relay up` for the length of a `with` block: what tests, benchmarks and fault runs stand on.

with local_cluster(Options(profile="lan")) as cluster:
    httpx.post(f"{cluster.url}/v1/completions", json=...)
    cluster.kill(cluster.stage(2))
"""

import os
import shutil
import subprocess
import tempfile
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from dataclasses import replace
from pathlib import Path
from typing import Any

from relay.agent.host.state_folder import StateFolder
from relay.cluster.roster import machine_of
from relay.errors import UserError
from relay.system.disk import adopt
from relay.system.processes import (
    LOOPBACK,
    RELAY,
    Ports,
    Process,
    ProcessGroup,
    last_line,
    temporary_folder,
    wait_until,
)
from relay.testbed.cluster import probes
from relay.testbed.cluster.options import Options
from relay.testbed.fault_commands import FaultClient

START_TIMEOUT_S = 600.0  # A first start compiles the kernels, perhaps on two busy cores.
WAIT_TIMEOUT_S = 120.0
STOP_TIMEOUT_S = 10.0


class LocalCluster(FaultClient):
    def __init__(self, url: str, options: Options, state_dir: Path, process: Process) -> None:
        super().__init__(url)
        self.options = options
        self.state_dir = state_dir
        self.process = process  # Of `relay up` itself.

    @property
    def gateway_urls(self) -> list[str]:
        """Those of the first city, where the clients are."""
        gateways = [node for node in self.nodes() if node.kind == "gateway"]
        return [node.url for node in gateways if node.url and node.site == gateways[0].site]

    def gateway(self, number: int = 0) -> str:
        return [node.name for node in self.nodes() if node.kind == "gateway"][number]

    def front(self, number: int = 0) -> str:
        return [node.name for node in self.nodes() if node.kind == "front"][number]

    def folder(self, name: str) -> StateFolder:
        """Of the machine that runs this process."""
        return StateFolder(self.state_dir / machine_of(name).removesuffix("-etcd"))

    def log(self, name: str) -> Path:
        return self.state_dir / "logs" / f"{name}.log"

    def status(self) -> list[dict[str, Any]]:
        """The nodes that `relay status --json` lists; none while the first gateway is down."""
        return probes.listed_nodes(self.url)

    def stage(self, stage: int, ring: int = 0) -> str:
        """The name of the worker that holds this stage now."""
        for node in self.status():
            if (node["role"], node["ring"], node["stage"]) == ("stage", ring, stage):
                return str(node["name"])
        raise LookupError(f"no worker is stage {stage} of ring {ring}")

    def is_whole(self) -> bool:
        """Whether every process is up and registered, every ring formed and every gateway healthy."""
        try:
            nodes = self.nodes()
        except UserError:
            return False
        return probes.is_whole(nodes, self.options)

    def wait_until(self, condition: Callable[[], object], timeout_s: float = WAIT_TIMEOUT_S) -> None:
        if not wait_until(lambda: condition() or self._has_ended(), timeout_s):
            raise TimeoutError(f"still waiting after {timeout_s:g} s; see {self.state_dir / 'logs'}")
        if self._has_ended():
            raise UserError(f"`relay up` ended: {last_line(self.log('up')).removeprefix('relay: ')}")

    def _has_ended(self) -> bool:
        return self.process.poll() is not None


@contextmanager
def local_cluster(options: Options) -> Iterator[LocalCluster]:
    """Yields once the cluster is whole. The port defaults to a free one, the state to a temporary folder."""
    with ExitStack() as stack:
        state_dir = options.state_dir or stack.enter_context(temporary_folder("-relay"))
        adopt(state_dir)  # Before its log is put there.
        port = options.port or stack.enter_context(closing(Ports())).reserve()
        options = replace(options, port=port, state_dir=state_dir)
        group = stack.enter_context(closing(ProcessGroup()))
        process = group.spawn([*RELAY, "up", *options.arguments()], state_dir / "logs" / "up.log")
        stack.callback(_stop, process)
        cluster = LocalCluster(options.url(port, LOOPBACK), options, state_dir, process)
        try:
            cluster.wait_until(cluster.is_whole, START_TIMEOUT_S)
            yield cluster
        except Exception as error:
            with suppress(OSError):
                error.add_note(f"The nodes' logs are kept in {keep_logs(state_dir)}")
            raise


def keep_logs(folder: Path) -> Path:
    """Copy them out of a folder that is about to be deleted."""
    kept = Path(tempfile.mkdtemp(prefix=kept_logs_prefix()))
    for log in folder.rglob("*.log"):
        shutil.copy(log, kept / "-".join(log.relative_to(folder).parts))
    return kept


def kept_logs_prefix() -> str:
    return f"relay-logs-{os.getpid()}-"


def _stop(process: Process) -> None:
    process.terminate()
    with suppress(subprocess.TimeoutExpired):  # Closing the group then kills it.
        process.wait(STOP_TIMEOUT_S)
