"""A three-member etcd on loopback, such as an operator might bring, with mutual TLS and real disks."""

import shutil
from collections.abc import Iterator
from contextlib import closing, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import httpx

from relay.control.etcd.server import ENVIRONMENT, State, member_command
from relay.errors import UserError
from relay.system.processes import LOOPBACK, Ports, Process, ProcessGroup, wait_until
from relay.transport.tls import Credentials

MEMBERS = 3
CALL_TIMEOUT_S = 3.0
START_TIMEOUT_S = 60.0


class EtcdError(Exception):
    """No member would do as asked, for now."""


@dataclass(slots=True)
class EtcdMember:
    name: str
    client_port: int
    peer_port: int
    disk: Path
    log: Path
    process: Process | None = None

    @property
    def endpoint(self) -> str:
        return f"https://{LOOPBACK}:{self.client_port}"

    @property
    def peer_url(self) -> str:
        return f"https://{LOOPBACK}:{self.peer_port}"

    def kill(self) -> None:
        if self.process is not None:
            self.process.kill()
            self.process.wait()

    def wipe(self) -> None:
        shutil.rmtree(self.disk / "member", ignore_errors=True)


class Etcd:
    def __init__(self, state_dir: Path, credentials: Credentials, group: ProcessGroup, ports: Ports) -> None:
        self._credentials = credentials
        self._group = group
        self.members = [
            EtcdMember(
                name,
                ports.reserve(),
                ports.reserve(),
                state_dir / name,
                state_dir / "logs" / f"{name}.log",
            )
            for name in (f"etcd-{number + 1}" for number in range(MEMBERS))
        ]

    @property
    def endpoints(self) -> list[str]:
        return [member.endpoint for member in self.members]

    def bootstrap(self) -> None:
        """Start every member on an empty disk, as a new cluster."""
        for member in self.members:
            member.kill()
            member.wipe()
        for member in self.members:
            self.start(member)

    def start(self, member: EtcdMember) -> None:
        """Start a member on whatever its disk holds."""
        self._spawn(member, [f"{other.name}={other.peer_url}" for other in self.members], "new")

    def leader(self) -> EtcdMember:
        """Raises EtcdError while there is none."""
        leader = self._call("maintenance/status", {}).get("leader")
        known = self._call("cluster/member/list", {})["members"]
        names = {entry.get("name") for entry in known if entry["ID"] == leader}
        for member in self.members:
            if member.name in names:
                return member
        raise EtcdError("etcd has no leader")

    def serves(self, member: EtcdMember) -> bool:
        """Whether this member can make a linearizable read."""
        try:
            self.ask(member, "kv/range", {"key": "AA=="})
        except httpx.HTTPError:
            return False
        return True

    def wait_until_serving(self) -> None:
        if not wait_until(lambda: all(map(self.serves, self.members)), START_TIMEOUT_S):
            raise UserError(f"etcd did not start; see {self.members[0].log}")

    def _call(self, path: str, body: dict[str, Any]) -> Any:
        for member in self.members:
            try:
                return self.ask(member, path, body)
            except httpx.HTTPError as error:
                failure = error
        raise EtcdError(f"{path}: {failure}")

    def ask(self, member: EtcdMember, path: str, body: dict[str, Any]) -> Any:
        """One call to one member's JSON API. Raises httpx.HTTPError."""
        reply = httpx.post(
            f"{member.endpoint}/v3/{path}",
            json=body,
            verify=self._credentials.client_context(),
            timeout=CALL_TIMEOUT_S,
            trust_env=False,
        )
        return reply.raise_for_status().json()

    def _spawn(self, member: EtcdMember, peers: list[str], state: State) -> None:
        command = member_command(
            member.name, member.disk, member.endpoint, member.peer_url, peers, state, self._credentials
        )
        member.process = self._group.spawn(command, member.log, ENVIRONMENT)


@contextmanager
def running_etcd(state_dir: Path, credentials: Credentials) -> Iterator[Etcd]:
    """An etcd on its own, serving. Members that are killed stay down until they are started again."""
    with closing(Ports()) as ports, closing(ProcessGroup()) as group:
        etcd = Etcd(state_dir, credentials, group, ports)
        etcd.bootstrap()
        etcd.wait_until_serving()
        yield etcd
