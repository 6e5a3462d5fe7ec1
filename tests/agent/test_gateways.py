"""With three gateways, any one machine may lose its disk, get an old one back, or be destroyed."""

import shutil
from contextlib import closing
from pathlib import Path

import httpx
import pytest

from experiments.own_etcd import Etcd, running_etcd
from relay.cluster.roster import GATEWAY_SUFFIX
from relay.control import keys
from relay.transport.tls import Credentials
from tests.agent.machines import (
    import_keys,
    is_in,
    is_whole,
    keys_on_disk,
    power_off,
    revoke_key,
    status_for,
    voters,
)
from tests.gateway.readings import Reading, connect, reference
from tools.machines import Machine, Machines

pytestmark = pytest.mark.long


def test_the_cluster_outlives_an_old_disk_and_then_its_first_machine(tmp_path: Path) -> None:
    with closing(Machines(tmp_path)) as machines:
        first = machines.serve("toy", "--stages=2", "--rings=1", "--site=a", "--suspect-after-s=5")
        token = first.token("--gateway")
        early = first.operate("keys", "create", "alice").stdout.strip()
        second, third = (machines.join(site, token, "--gateway", f"--site={site}") for site in "bc")
        machines.wait_until(lambda: is_whole([first, second, third]))

        # Keys are the same on every gateway, wherever they are changed.
        assert [status_for(second, each) for each in (early, "none")] == [200, 401]
        late = second.operate("keys", "create", "bob").stdout.strip()
        assert revoke_key(second, early).returncode == 0
        machines.wait_until(lambda: all(keys_on_disk(each) == {"bob"} for each in (first, third)))

        # The third machine comes back with a disk from before a token was revoked.
        shutil.copytree(third.folder.path, tmp_path / "old", ignore=shutil.ignore_patterns(".*", "*.partial"))
        old_id = voters(first)[third.name]
        assert first.operate("token", f"--revoke={token}").returncode == 0
        power_off(machines, third)
        shutil.rmtree(third.folder.path)
        (tmp_path / "old").rename(third.folder.path)
        machines.reboot(third)
        machines.wait_until(lambda: is_whole([first, second, third]))
        assert voters(first)[third.name] != old_id
        assert third.folder.roster.revoked == first.folder.roster.revoked != set()

        # Mending the ring now needs the third machine's vote.
        lost = first.name
        assert third.nodes()[lost].role == "stage"
        with connect(third.url) as http:
            http.headers["x-api-key"] = late
            reading = Reading(http, max_tokens=1500).until(20)
            first.destroy()
            assert reading.until().tokens == reference(1500)
        newcomer = machines.join("newcomer", third.token(), "--site=d")
        machines.wait_until(lambda: newcomer.folder.identity and newcomer.name in second.nodes())
        assert second.operate("remove", lost, "--force").returncode == 0
        machines.wait_until(lambda: is_whole([second, third]))

        # With half of etcd's disks gone there is no quorum to be had, so it starts afresh.
        stamp = second.folder.roster.etcd_stamp
        power_off(machines, third)
        shutil.rmtree(third.folder.etcd)
        # Meanwhile the gateway that is left cannot know what the other has revoked, so it admits nobody.
        early = machines.join("early", second.token(), "--site=e")
        machines.wait_until(lambda: early.has_said("too few gateways are up") or early.folder.identity)
        assert early.folder.identity is None
        early.power_off()
        machines.reboot(third)
        machines.wait_until(lambda: second.folder.roster.etcd_stamp > stamp and is_whole([second, third]))
        with connect(third.url) as http:
            http.headers["x-api-key"] = late
            assert Reading(http, max_tokens=40).until().tokens == reference(40)
        assert lost in third.folder.roster.removed


def test_a_gateway_on_an_old_disk_catches_up_on_keys_before_it_answers(
    tmp_path: Path, credentials: Credentials
) -> None:
    """With an operator's own etcd, since then a gateway can serve while every other is down."""
    with running_etcd(tmp_path, credentials) as etcd, closing(Machines(tmp_path)) as machines:
        outside = [f"--etcd={','.join(etcd.endpoints)}", f"--etcd-tls-dir={credentials.directory}"]
        first = machines.serve("toy", "--stages=1", "--rings=1", "--site=a", "--host=0.0.0.0", *outside)
        token = first.token("--gateway")
        import_keys(first, "sk-deleted-0123456789 alice\n")
        second = machines.join("b", token, "--gateway", "--site=b", "--host=0.0.0.0")
        machines.wait_until(
            lambda: second.is_serving() and status_for(second, "sk-deleted-0123456789") == 200
        )
        shutil.copytree(
            second.folder.path, tmp_path / "old", ignore=shutil.ignore_patterns(".*", "*.partial")
        )
        import_keys(first, "sk-kept-0123456789 bob\n")
        assert revoke_key(first, "sk-deleted-0123456789").returncode == 0
        machines.wait_until(lambda: status_for(second, "sk-deleted-0123456789") == 401)

        # Both lose power, and the second is back first, with nobody to tell it that its disk is old.
        power_off(machines, first)
        power_off(machines, second)
        shutil.rmtree(second.folder.path)
        (tmp_path / "old").rename(second.folder.path)
        shutil.rmtree(second.folder.logs)
        second.folder.logs.mkdir()
        machines.reboot(second)
        machines.wait_until(
            lambda: second.has_said("API stays closed") or status_for(second, "sk-deleted-0123456789")
        )
        assert status_for(second, "sk-deleted-0123456789") is None
        machines.wait_until((second.folder.logs / "worker.log").exists)
        assert not (second.folder.logs / "gateway.log").exists()

        def is_back() -> bool:
            assert status_for(second, "sk-deleted-0123456789") in (None, 401)
            return (
                first.is_serving() and second.is_serving() and status_for(second, "sk-kept-0123456789") == 200
            )

        machines.reboot(first)
        machines.wait_until(is_back)


def is_registered(machine: Machine, etcd: Etcd) -> bool:
    try:
        return is_in(etcd, machine, keys.member_key(machine.name + GATEWAY_SUFFIX))
    except httpx.HTTPError:
        return False


def test_a_joined_gateway_follows_serve_to_the_operators_etcd_and_back(
    tmp_path: Path, credentials: Credentials
) -> None:
    with running_etcd(tmp_path, credentials) as etcd, closing(Machines(tmp_path)) as machines:
        first = machines.serve("toy", "--advertise=127.0.0.1", "--suspect-after-s=5")
        second = machines.join("second", first.token("--gateway"), "--gateway", "--no-worker")
        machines.wait_until(lambda: second.is_serving() and is_whole([first, second]))

        first.command += [f"--etcd={','.join(etcd.endpoints)}", f"--etcd-tls-dir={credentials.directory}"]
        machines.reboot(first)
        machines.wait_until(lambda: is_registered(second, etcd))
        machines.wait_until(lambda: second.is_serving() and not voters(second))

        del first.command[-2:]
        machines.reboot(first)
        machines.wait_until(lambda: is_whole([first, second]))
