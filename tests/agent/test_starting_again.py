"""The same commands bring a cluster back, whatever has happened meanwhile to its host's ports and files."""

import signal
from collections.abc import Iterator
from contextlib import ExitStack, closing
from dataclasses import replace
from pathlib import Path

import pytest

from relay.agent.host.default_folders import claimed_folder
from relay.agent.host.state_folder import Identity, StateFolder
from relay.agent.roster.first_keys import make_first_keys
from relay.cluster.roster import Roster
from relay.gateway.own_key import SECRET_VARIABLE, own_key
from relay.options import ApiOptions
from relay.system.disk import state_home
from relay.system.processes import LOOPBACK, Ports, last_line
from relay.transport.tcp import listen_on, split_address
from tools.machines import WAIT_TIMEOUT_S, Machine, Machines


@pytest.fixture(autouse=True)
def own_home(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "home"))


@pytest.fixture
def machines(tmp_path: Path) -> Iterator[Machines]:
    with closing(Machines(tmp_path)) as machines:
        yield machines


def move_home(machine: Machine, name: str) -> None:
    """As if it had been started with no --state-dir."""
    stop(machine)
    state_home().mkdir(parents=True, exist_ok=True)
    machine.folder = StateFolder(machine.folder.path.rename(state_home() / name))
    machine.command = [word for word in machine.command if not word.startswith("--state-dir=")]


def stop(machine: Machine) -> None:
    machine.process.send_signal(signal.SIGINT)
    machine.process.wait(WAIT_TIMEOUT_S)


def comes_up(machines: Machines, machine: Machine) -> bool:
    """By its own words, since a gateway's view may be of its last life."""
    machines.reboot(machine)
    ends = "Ctrl-C", "exited with"
    machines.wait_until(lambda: machine.process.poll() is not None or any(map(machine.has_said, ends)))
    return machine.has_said("Ctrl-C")


@pytest.mark.long
def test_another_port_founds_no_open_cluster_in_place_of_one_with_keys(machines: Machines) -> None:
    first = machines.serve("toy")
    machines.wait_until(first.is_serving)
    assert first.operate("keys", "create", "acme").returncode == 0
    move_home(first, f"serve-{split_address(first.url)[1]}-1")

    with closing(Ports()) as ports:
        command = [*first.command, f"--port={ports.reserve()}"]
        second = replace(first, command=command, log=first.log.with_stem("second"))
        second.log.touch()
        assert not comes_up(machines, second)
        assert f"--state-dir {first.folder.path}" in second.refusal()
        assert list(state_home().glob("serve-*")) == [first.folder.path]

        assert comes_up(machines, first)
        assert comes_up(machines, second), "beside a running cluster, it is plainly meant to be another"


@pytest.mark.parametrize("who_knows", [1, 2])
def test_a_removed_machines_folder_comes_after_a_members_and_before_a_new_one(who_knows: int) -> None:
    for number in (1, 2):
        with claimed_folder(state_home() / f"worker-{number}", "worker") as folder:
            folder.save_identity(Identity(f"site-{number}", b"pin", is_gateway=False))
            folder.worker.removed.add(["site-1"] if number == who_knows else [])

    with ExitStack() as stack:
        taken = [stack.enter_context(claimed_folder(None, "worker")).path.name for _ in range(3)]

    assert taken == ["worker-2", "worker-1", "worker-3"]


@pytest.mark.long
def test_a_busy_port_never_moves_the_only_gateways_control_server(machines: Machines) -> None:
    first = machines.serve("toy")
    second = machines.join("second", first.token())
    machines.wait_until(lambda: second.has_said("Ctrl-C"))
    stop(second)
    stop(first)
    address = first.folder.roster.gateways[first.name].address
    workers_port = int(next(first.folder.path.glob("port-from-*")).read_text())

    with listen_on(LOOPBACK, workers_port):
        assert comes_up(machines, first)
    assert first.folder.roster.gateways[first.name].address == address

    stop(first)
    with listen_on(*split_address(address)):
        assert not comes_up(machines, first)
    assert f"port {split_address(address)[1]}, at which" in first.refusal()


@pytest.mark.long
def test_a_machine_makes_its_damaged_small_files_again_or_names_them(machines: Machines) -> None:
    first = machines.serve("toy")
    second = machines.join("second", first.token())
    machines.wait_until(lambda: second.has_said("Ctrl-C"))
    names = first.name, second.name
    damages = [
        (second, ["tls/worker/ca.pem", "tls/worker/registrar-ca.pem"], ["tls/worker/node.pem"]),
        (second, ["identity.json"], []),
        (first, ["identity.json", "tls/front/node-key.pem", "tls/registrar/node-key.pem"], []),
    ]

    for machine, emptied, lost in damages:
        stop(machine)
        for name in emptied:
            (machine.folder.path / name).write_bytes(b"")
        for name in lost:
            (machine.folder.path / name).unlink()
        assert comes_up(machines, machine), last_line(machine.log)
        assert (first.name, second.name) == names

    stop(second)
    second.folder.worker.key.unlink()
    assert not comes_up(machines, second)
    assert f"{second.folder.worker.key} is missing or damaged" in second.refusal()
    assert not second.has_said("Traceback")


def test_a_gateway_among_others_prints_no_key_that_they_lack(tmp_path: Path) -> None:
    folder, roster, said = StateFolder(tmp_path), Roster(machines={"a": "1", "b": "2"}), list[str]()
    for name in "ab":
        roster = roster.merge(roster.announcement(name, f"{name}:1", f"https://{name}:2", 1, f"{name}:3"))
    folder.save_roster(roster)

    make_first_keys(folder, ApiOptions(host="0.0.0.0"), said.append)

    assert not folder.keys.has_had_any
    assert len(said) == 1 and "relay keys create" in said[0]


@pytest.mark.parametrize("damaged", [b"", b"x", bytes(32)])
def test_a_damaged_secret_gives_no_key_that_others_could_work_out(
    damaged: bytes, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.delenv(SECRET_VARIABLE, raising=False)
    keys = {own_key(8000)}
    for _ in range(2):
        (state_home() / "operator-secret").write_bytes(damaged)
        keys |= {own_key(8000), own_key(8000)}

    assert len(keys) == 3
