"""A real etcd gets its members back, whatever became of their disks."""

import shutil
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import httpx
import pytest

from relay.processes import wait_until
from relay.testbed.cluster.etcd import Etcd, EtcdError, EtcdMember, running_etcd
from relay.transport.tls import Credentials


@pytest.fixture
def etcd(tmp_path: Path, credentials: Credentials) -> Iterator[Etcd]:
    with running_etcd(tmp_path, credentials) as running:
        yield running


def revive(etcd: Etcd, member: EtcdMember) -> None:
    """As `relay up` does: again and again, until it stays up."""

    def is_back() -> bool:
        with suppress(EtcdError):
            etcd.revive(member)
        return etcd.serves(member)

    assert wait_until(is_back, 90), member.log.read_text()


def identity(etcd: Etcd, member: EtcdMember) -> str:
    return str(etcd.ask(member, "maintenance/status", {})["header"]["member_id"])


def write(etcd: Etcd, member: EtcdMember) -> None:
    etcd.ask(member, "kv/put", {"key": "a2V5", "value": "a2VwdA=="})


def remembers(etcd: Etcd, member: EtcdMember) -> bool:
    return "kvs" in etcd.ask(member, "kv/range", {"key": "a2V5"})


def test_a_member_keeps_its_identity_with_its_disk_and_gets_a_new_one_without(etcd: Etcd) -> None:
    member = next(member for member in etcd.members if member is not etcd.leader())
    before = identity(etcd, member)
    write(etcd, member)

    member.kill()
    revive(etcd, member)
    assert identity(etcd, member) == before

    member.kill()
    member.wipe()
    revive(etcd, member)
    assert identity(etcd, member) != before
    assert remembers(etcd, member)


def test_a_member_on_a_stale_disk_rejoins_as_a_new_one(etcd: Etcd, tmp_path: Path) -> None:
    member = next(member for member in etcd.members if member is not etcd.leader())
    before = identity(etcd, member)
    member.kill()
    shutil.copytree(member.disk, tmp_path / "stale")
    revive(etcd, member)
    write(etcd, member)

    member.kill()
    member.wipe()
    (tmp_path / "stale").rename(member.disk)
    revive(etcd, member)

    assert identity(etcd, member) != before
    assert remembers(etcd, member)


def test_with_most_disks_lost_etcd_starts_afresh(etcd: Etcd) -> None:
    write(etcd, etcd.members[0])
    for member in etcd.members[:2]:
        member.kill()
        member.wipe()

    revive(etcd, etcd.members[0])
    etcd.wait_until_serving()

    assert not remembers(etcd, etcd.members[2])


def test_a_client_without_our_certificate_is_refused(etcd: Etcd) -> None:
    with pytest.raises(httpx.TransportError):
        httpx.post(f"{etcd.endpoints[0]}/v3/kv/range", json={"key": "a2V5"}, verify=False, trust_env=False)
