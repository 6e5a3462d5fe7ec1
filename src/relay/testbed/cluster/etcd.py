"""A three-member etcd on loopback, with mutual TLS and real disks.

A member that has lost its disk has forgotten its votes and promises, so it never comes back under
its old identity: it is removed, and added as a new member.
"""

import shutil
import threading
from collections.abc import Iterator
from contextlib import closing, contextmanager
from dataclasses import dataclass
from itertools import cycle
from pathlib import Path
from typing import Any

import httpx

from relay.control.etcd.server import ENVIRONMENT, State, member_command
from relay.errors import UserError
from relay.processes import Ports, Process, ProcessGroup, wait_until
from relay.testbed.cluster.layout import Places
from relay.transport.tls import Credentials

MEMBERS = 3
CALL_TIMEOUT_S = 3.0
START_TIMEOUT_S = 60.0


class EtcdError(Exception):
    """No member would do as asked, for now."""


@dataclass(slots=True)
class EtcdMember:
    name: str
    site: str
    address: str
    client_port: int
    peer_port: int
    disk: Path
    log: Path
    process: Process | None = None

    @property
    def endpoint(self) -> str:
        return f"https://{self.address}:{self.client_port}"

    @property
    def peer_url(self) -> str:
        return f"https://{self.address}:{self.peer_port}"

    @property
    def has_lost_disk(self) -> bool:
        """Or has a stale one: etcd stops of its own accord when its log is not what the others remember."""
        code = self.process.poll() if self.process else None
        return code is not None and (code >= 0 or not any(self.disk.glob("member/wal/*.wal")))

    def kill(self) -> None:
        if self.process is not None:
            self.process.kill()
            self.process.wait()

    def wipe(self) -> None:
        shutil.rmtree(self.disk / "member", ignore_errors=True)


class Etcd:
    def __init__(
        self, state_dir: Path, credentials: Credentials, group: ProcessGroup, ports: Ports, places: Places
    ) -> None:
        self._credentials, self._places = credentials, places
        self._group = group
        self._lock = threading.Lock()
        self.members = [
            EtcdMember(
                name,
                site,
                places.address(site),
                ports.reserve(),
                ports.reserve(),
                state_dir / name,
                state_dir / "logs" / f"{name}.log",
            )
            for name, site in zip((f"etcd-{number + 1}" for number in range(MEMBERS)), cycle(places.sites))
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

    def revive(self, member: EtcdMember) -> Process:
        """Have the member running, by the gentlest means that can work. Raises EtcdError; try again then."""
        with self._lock:
            if member.process is None:
                self.start(member)
            elif member.process.poll() is not None:
                if sum(not other.has_lost_disk for other in self.members) <= MEMBERS // 2:
                    self.bootstrap()  # No quorum is left to admit anyone. The nodes will register again.
                elif member.has_lost_disk:
                    self.rejoin(member)
                else:
                    self.start(member)
            assert member.process is not None
            return member.process

    def start(self, member: EtcdMember) -> None:
        """Start a member on whatever its disk holds."""
        self._spawn(member, [f"{other.name}={other.peer_url}" for other in self.members], "new")

    def rejoin(self, member: EtcdMember) -> None:
        """Start a stopped member on an empty disk, as a new member. Raises EtcdError; try again then."""
        member.wipe()
        for known in self._call("cluster/member/list", {})["members"]:
            if member.peer_url in known["peerURLs"]:
                self._call("cluster/member/remove", {"ID": known["ID"]})
        added = self._call("cluster/member/add", {"peerURLs": [member.peer_url]})
        urls = {known["peerURLs"][0] for known in added["members"]}
        peers = [f"{other.name}={other.peer_url}" for other in self.members if other.peer_url in urls]
        self._spawn(member, peers, "existing")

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
        member.process = self._group.spawn(self._places.inside(member.site, command), member.log, ENVIRONMENT)


@contextmanager
def running_etcd(state_dir: Path, credentials: Credentials) -> Iterator[Etcd]:
    """An etcd on its own, serving. Members that are killed stay down until they are started again."""
    with closing(Ports()) as ports, closing(ProcessGroup()) as group:
        etcd = Etcd(state_dir, credentials, group, ports, Places(["local"]))
        etcd.bootstrap()
        etcd.wait_until_serving()
        yield etcd
