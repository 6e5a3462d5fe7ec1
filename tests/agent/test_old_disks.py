"""Real gateways on old, damaged and full disks forget nothing that another machine remembers."""

import resource
import shutil
from pathlib import Path

import httpx
import psutil
import pytest

from relay.agent.roster.witness import encrypted_parts
from relay.cluster.keys.keyring import digest_of
from relay.cluster.roster import Gateway, Roster
from relay.migrations.encrypted import decrypt_copy
from relay.transport.certificates import Authority
from tests.agent.machines import ask, import_keys, power_off, revoke_key, status_for
from tests.agent.machines import machines as machines
from tools.machines import Machine, Machines

pytestmark = pytest.mark.long

OPEN = "--host=0.0.0.0", "--no-worker"


def copy_of(machine: Machine) -> Path:
    ignore = shutil.ignore_patterns(".*", "*.partial", "etcd", "*.log")
    return shutil.copytree(machine.folder.path, machine.folder.path.with_suffix(".old"), ignore=ignore)


def restore(machines: Machines, machine: Machine, copy: Path) -> None:
    shutil.rmtree(machine.folder.path)
    copy.rename(machine.folder.path)
    machines.reboot(machine)
    # On one host, a machine that starts next could take its ports.
    machines.wait_until(lambda: ask(machine, machine.folder.worker, "authority"))


def test_lost_files_lose_no_key_and_a_full_disk_keeps_none(machines: Machines) -> None:
    first = machines.serve("toy", *OPEN)
    second = machines.join("second", first.token("--gateway"), "--gateway", *OPEN)
    machines.wait_until(lambda: status_for(second, "none"))
    import_keys(first, "sk-kept-0123456789 alice\nsk-leaked-0123456789 bob\nsk-ended-0123456789 carol\n")
    assert revoke_key(first, "sk-ended-0123456789").returncode == 0

    power_off(machines, second)
    (second.folder.keys_folder / f"{digest_of('sk-kept-0123456789')[:2]}.json").unlink()
    (second.folder.keys_folder / f"{digest_of('sk-ended-0123456789')[:2]}.json").write_bytes(bytes(100))
    machines.reboot(second)
    machines.wait_until(lambda: status_for(second, "sk-kept-0123456789"))
    assert [
        status_for(second, key)
        for key in ("sk-kept-0123456789", "sk-leaked-0123456789", "sk-ended-0123456789")
    ] == [200, 200, 401]
    assert second.has_said("is damaged")
    machines.wait_until(lambda: second.folder.keys == first.folder.keys)

    psutil.Process(second.process.pid).rlimit(resource.RLIMIT_FSIZE, (0, 0))
    unconfirmed, unmade = revoke_key(second, "sk-leaked-0123456789"), first.operate("keys", "create", "dan")
    assert (unconfirmed.returncode, unmade.returncode, unmade.stdout) == (1, 1, "")
    assert f"{second.name} cannot save it" in unconfirmed.stderr
    machines.wait_until(
        lambda: status_for(first, "sk-leaked-0123456789") == status_for(second, "sk-leaked-0123456789") == 401
    )
    assert status_for(second, "sk-kept-0123456789") == 200


def test_a_worker_reminds_the_only_gateway_of_all_that_its_old_disk_lacks(machines: Machines) -> None:
    first = machines.serve("toy", *OPEN)
    token = first.token()
    import_keys(first, "sk-leaked-0123456789 eve\n")
    removed = machines.join("removed", token)
    machines.wait_until(lambda: removed.folder.identity and status_for(first, "sk-leaked-0123456789") == 200)
    copy = copy_of(first)
    witness = machines.join("witness", token)
    machines.wait_until(lambda: witness.folder.identity)
    import_keys(first, "sk-new-0123456789 alice\n")
    assert revoke_key(first, "sk-leaked-0123456789").returncode == 0
    machines.wait_until(lambda: status_for(first, "sk-new-0123456789") == 200)
    assert first.operate("token", f"--revoke={token}").returncode == 0
    assert first.operate("remove", removed.name).returncode == 0
    assert "has been removed" in removed.refusal()
    machines.wait_until(
        lambda: witness.name in first.nodes() and removed.name in witness.folder.worker.removed()
    )
    machines.wait_until(lambda: has_heard(witness, first))

    power_off(machines, first)
    restore(machines, first, copy)
    machines.wait_until(lambda: status_for(first, "sk-leaked-0123456789"))

    assert [status_for(first, key) for key in ("sk-leaked-0123456789", "sk-new-0123456789")] == [401, 200]
    assert ask(first, removed.folder.worker, "spec") == 403
    assert "has been revoked" in machines.join("thief", token).refusal()
    assert first.operate("remove", witness.name).returncode == 0


def has_heard(worker: Machine, gateway: Machine) -> bool:
    secret = Authority.at(gateway.folder.node_authority).secret
    return decrypt_copy(encrypted_parts(worker.folder), secret)[:2] == (
        gateway.folder.roster,
        gateway.folder.keys,
    )


def test_a_disk_that_names_no_other_gateway_admits_nobody_with_a_later_token(machines: Machines) -> None:
    first = machines.serve("toy", "--no-worker")
    invitation = first.token("--gateway")
    copy = copy_of(first)
    second = machines.join("second", invitation, "--gateway", "--no-worker")
    machines.wait_until(lambda: len(first.folder.roster.gateways) == 2)
    leaked = first.token("--gateway")
    assert first.operate("token", f"--revoke={leaked}").returncode == 0
    power_off(machines, second)
    power_off(machines, first)

    restore(machines, first, copy)
    thief = machines.join("thief", leaked, "--gateway", "--no-worker")
    machines.wait_until(lambda: thief.has_said("too few gateways are up") or thief.folder.identity)

    assert thief.folder.identity is None
    assert ask(first, second.folder.worker, "spec") == 503
    thief.power_off()
    machines.reboot(second)
    machines.wait_until(lambda: ask(first, second.folder.worker, "spec") == 200)
    machines.reboot(thief)
    assert "has been revoked" in thief.refusal()


def test_the_only_gateway_admits_nobody_until_a_worker_has_called(machines: Machines) -> None:
    first = machines.serve("toy", "--no-worker")
    witness = machines.join("witness", token := first.token())
    machines.wait_until(lambda: witness.folder.identity and witness.name in first.nodes())
    copy = copy_of(first)
    assert first.operate("token", f"--revoke={token}").returncode == 0
    machines.wait_until(lambda: has_heard(witness, first))
    power_off(machines, witness)
    power_off(machines, first)

    restore(machines, first, copy)
    thief = machines.join("thief", token)
    machines.wait_until(lambda: thief.has_said("no worker has told") or thief.folder.identity)

    assert thief.folder.identity is None
    assert first.has_said("no worker has told")
    thief.power_off()
    machines.reboot(witness)
    machines.wait_until(lambda: witness.has_said("This machine is"))
    machines.reboot(thief)
    assert "has been revoked" in thief.refusal()


def test_gateways_that_have_all_moved_meet_by_way_of_a_token(machines: Machines) -> None:
    first = machines.serve("toy", *OPEN)
    second = machines.join("second", first.token("--gateway"), "--gateway", *OPEN)
    machines.wait_until(lambda: status_for(second, "none"))
    power_off(machines, second)
    power_off(machines, first)

    first = machines.serve("toy", *OPEN, "--advertise=127.0.0.2")
    machines.wait_until(lambda: "127.0.0.2" in first.folder.roster.gateways[first.name].address)
    second = machines.join("second", first.token(), "--gateway", *OPEN, "--advertise=127.0.0.3")

    machines.wait_until(lambda: status_for(first, "none") and status_for(second, "none"), 120)


def test_an_early_disk_is_found_at_an_address_that_its_gateway_had_left(machines: Machines) -> None:
    first = machines.serve("toy", "--no-worker")
    token, copy = first.token("--gateway"), copy_of(first)
    second = machines.join("second", token, "--gateway", "--no-worker")
    machines.wait_until(lambda: len(first.folder.roster.gateways) == 2)
    power_off(machines, first)
    moved = machines.serve("toy", "--no-worker", "--advertise=127.0.0.2")
    machines.wait_until(lambda: "127.0.0.2" in second.folder.roster.gateways[first.name].address)
    power_off(machines, moved)

    restore(machines, first, copy)

    machines.wait_until(lambda: second.name in first.folder.roster.gateways, 120)


def test_a_stranger_cannot_fill_the_terminal_nor_a_restart_log_a_token(machines: Machines) -> None:
    first = machines.serve("toy", "--no-worker")
    second = machines.join("second", first.token())
    machines.wait_until(lambda: second.folder.identity)
    machines.reboot(first)
    machines.wait_until(lambda: ask(first, second.folder.worker, "spec") == 200)

    with httpx.Client(verify=second.folder.worker.control_server_context(), trust_env=False) as http:
        url = f"{first.folder.gateway.control_server_urls()[0]}/enrol"
        for protocol in range(1000, 1100):
            assert http.post(url, json={"request": "", "protocol": protocol}).status_code == 403

    assert 0 < first.log.read_text().count("Refused a machine") < 50
    assert not first.has_said("relay1_")


def test_no_roster_is_too_large_for_a_revocation(machines: Machines) -> None:
    first = machines.serve("toy", "--no-worker")
    token = first.token("--gateway")
    second = machines.join("second", token, "--gateway", "--no-worker")
    machines.wait_until(lambda: len(first.folder.roster.gateways) == 2)
    power_off(machines, first)
    crowd = Roster(machines={f"{'y' * 40}-{number:05x}": "0" * 64 for number in range(40_000)})
    first.folder.save_roster(first.folder.roster.merge(crowd))
    machines.reboot(first)
    machines.wait_until(lambda: len(second.folder.roster.machines) > 40_000, 120)

    assert first.operate("token", f"--revoke={token}").returncode == 0


def test_a_gateway_that_hears_of_a_crowd_does_not_stop_to_name_them_all(machines: Machines) -> None:
    first = machines.serve("toy", "--no-worker")
    second = machines.join("second", first.token("--gateway"), "--gateway", "--no-worker")
    machines.wait_until(lambda: len(first.folder.roster.gateways) == 2)
    power_off(machines, first)
    names = [f"crowd-{number:05x}" for number in range(1000)]
    crowd = Roster(machines=dict.fromkeys(names, "0" * 64), removed=frozenset(names))
    first.folder.save_roster(first.folder.roster.merge(crowd))

    machines.reboot(first)

    machines.wait_until(lambda: second.has_said("been removed"))
    assert not second.has_said("crowd-")


def test_gateways_that_change_places_wait_for_each_other_and_meet(machines: Machines) -> None:
    first = machines.serve("toy", *OPEN)
    second = machines.join("second", first.token("--gateway"), "--gateway", *OPEN)
    machines.wait_until(lambda: status_for(second, "none"))
    import_keys(first, "sk-kept-0123456789 alice\nsk-leaked-0123456789 bob\n")
    machines.wait_until(
        lambda: status_for(first, "sk-leaked-0123456789") == status_for(second, "sk-leaked-0123456789") == 200
    )
    power_off(machines, first)
    assert "only 1 of 2 gateways have it" in revoke_key(second, "sk-leaked-0123456789").stderr
    power_off(machines, second)
    before = first.folder.roster

    # A gateway takes the ports that its roster says it had, so this gives each the other's.
    for machine, other in (first, second), (second, first):
        roster, theirs = machine.folder.roster, before.gateways[other.name]
        moved = Gateway(roster.gateways[machine.name].stamp + 1, theirs.address, theirs.peer_url)
        machine.folder.save_roster(roster.merge(Roster(gateways={machine.name: moved})))
    machines.reboot(first)
    machines.wait_until(
        lambda: first.has_said(f"Start {second.name}") or status_for(first, "sk-leaked-0123456789")
    )
    assert status_for(first, "sk-leaked-0123456789") is None

    machines.reboot(second)
    machines.wait_until(
        lambda: status_for(first, "sk-kept-0123456789") == status_for(second, "sk-kept-0123456789") == 200
    )
    assert status_for(first, "sk-leaked-0123456789") == 401


def test_a_stand_in_is_not_awaited_once_the_gateways_own_disk_is_back(machines: Machines) -> None:
    first = machines.serve("toy", *OPEN)
    token = first.token("--gateway")
    second = machines.join("second", token, "--gateway", *OPEN)
    machines.wait_until(lambda: status_for(second, "none"))
    import_keys(first, "sk-kept-0123456789 alice\n")
    machines.wait_until(lambda: status_for(second, "sk-kept-0123456789") == 200)
    third = machines.join("third", token, "--gateway", *OPEN)  # Or the stand-in could not be admitted.
    machines.wait_until(
        lambda: all(status_for(each, "sk-kept-0123456789") == 200 for each in (first, second, third))
    )
    machines.wait_until(lambda: len(first.folder.roster.current_gateways) == 3)
    names = first.folder.roster.current_gateways.keys()
    power_off(machines, second)
    own_disk = copy_of(second)
    shutil.rmtree(second.folder.path)
    machines.reboot(second)
    machines.wait_until(lambda: status_for(second, "sk-kept-0123456789") == 200)
    machines.wait_until(lambda: first.folder.roster.current_gateways.keys() - names)

    power_off(machines, second)
    restore(machines, second, own_disk)

    machines.wait_until(lambda: first.folder.roster.current_gateways.keys() == names)
