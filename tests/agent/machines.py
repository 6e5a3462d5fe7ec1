"""Real machines, and what a test asks of them."""

from base64 import b64encode
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path
from subprocess import CompletedProcess
from typing import Any

import httpx
import psutil
import pytest
from typer.testing import CliRunner

from experiments.own_etcd import Etcd
from relay.agent.etcd.connection import pool_prefix, prefix_of, with_edition
from relay.cli import build_app
from relay.cluster.keys.keyring import digest_of, id_of
from relay.cluster.protocols import PROTOCOLS_HEADER, SPOKEN
from relay.system.processes import wait_until
from relay.transport.tls import Credentials
from tests.processes import has_ended
from tools.machines import WAIT_TIMEOUT_S, Machine, Machines

OUR_VERSION = {PROTOCOLS_HEADER: str(SPOKEN)}  # As an agent calls a control server.


def voters(machine: Machine) -> dict[str, int]:
    """Each voter's id by its name, as this machine's member of etcd knows them."""
    try:
        commands = (each.cmdline() for each in psutil.Process(machine.process.pid).children())
        (flag,) = [word for command in commands for word in command if word.startswith("--listen-peer-urls=")]
        url = f"{flag.partition('=')[2]}/members"
        members: list[dict[str, Any]] = httpx.get(
            url, verify=machine.folder.control_server.client_context(), trust_env=False
        ).json()
    except (httpx.TransportError, psutil.Error, ValueError):
        return {}
    return {
        member["name"]: member["id"] for member in members if "name" in member and "isLearner" not in member
    }


def is_whole(gateways: list[Machine]) -> bool:
    return all(
        each.is_serving() and voters(each).keys() == {each.name for each in gateways} for each in gateways
    )


def list_each_other(gateways: list[Machine], workers: list[Machine]) -> bool:
    """Whether each gateway lists, as healthy, just the processes that now run. An old view names others."""
    running = [each.child("gateway") for each in gateways] + [each.child("worker") for each in workers]
    expected = {(each and each.pid, "healthy") for each in running}
    return all({(node.pid, node.health) for node in each.nodes().values()} == expected for each in gateways)


def import_keys(machine: Machine, text: str) -> None:
    """As soon as it has caught up."""
    (file := machine.log.with_suffix(".keys")).write_text(text)
    assert wait_until(lambda: machine.operate("keys", "list").returncode == 0, WAIT_TIMEOUT_S)
    done = machine.operate("keys", "import", str(file))
    assert done.returncode == 0, done.stderr


def revoke_key(machine: Machine, key: str) -> CompletedProcess[str]:
    return machine.operate("keys", "revoke", id_of(digest_of(key)))


def keys_on_disk(machine: Machine) -> set[str]:
    """The tenants of those in use."""
    return {issue.tenant for _, issue in machine.folder.keys.in_use()}


def power_off(machines: Machines, machine: Machine) -> None:
    children = psutil.Process(machine.process.pid).children(recursive=True)
    machine.power_off()
    machines.wait_until(lambda: all(map(has_ended, children)))


def status_for(machine: Machine, key: str) -> int | None:
    """None while nothing listens."""
    try:
        return httpx.get(f"{machine.url}/v1/models", headers={"x-api-key": key}, trust_env=False).status_code
    except httpx.TransportError:
        return None


@pytest.fixture
def machines(tmp_path: Path) -> Iterator[Machines]:
    with closing(Machines(tmp_path)) as machines:
        yield machines


def ask(gateway: Machine, caller: Credentials, path: str) -> int | None:
    url = f"https://{gateway.folder.gateway.gateways()[0]}/{path}"
    try:
        return httpx.get(
            url, headers=OUR_VERSION, verify=caller.control_server_context(), trust_env=False
        ).status_code
    except httpx.TransportError:
        return None


def is_in(etcd: Etcd, machine: Machine, key: bytes, member: int = 0) -> bool:
    assert machine.folder.identity
    pool = pool_prefix(with_edition(next(iter(machine.folder.roster.catalog.current))))
    query = {"key": b64encode(prefix_of(machine.folder.identity.pin) + pool + key).decode()}
    return "kvs" in etcd.ask(etcd.members[member], "kv/range", query)


def relay(*words: object) -> str:
    return CliRunner().invoke(build_app(), list(map(str, words)), catch_exceptions=False).stdout
