"""What a machine can get again, and cannot write in its state folder, it keeps in memory.

A limit on files' size binds memory too, so here a file stands in the way of each folder.
"""

import shutil
from collections.abc import Iterator
from pathlib import Path
from types import SimpleNamespace

import pytest

from relay.agent.etcd.member import ROOM_BYTES, place_for_etcd
from relay.agent.host.overflow import MEMORY
from relay.agent.host.state_folder import Identity, StateFolder
from tests.agent.changing import SIBLING, change, serves
from tests.agent.fickle_gateway import FickleGateway
from tests.agent.fickle_gateway import gateway as gateway
from tests.agent.machines import machines as machines
from tests.agent.machines import power_off
from tests.agent.model_files import folder as folder
from tests.agent.model_files import join, move
from tools.machines import WAIT_TIMEOUT_S, Machines

pytestmark = pytest.mark.skipif(not MEMORY.is_dir(), reason="There is no tmpfs.")


def obstruct(*folders: Path) -> None:
    for each in folders:
        shutil.rmtree(each, ignore_errors=True)
        each.touch()


@pytest.fixture
def front(folder: StateFolder) -> Iterator[StateFolder]:
    folder.node_authority.rmdir()
    folder.save_identity(Identity("front", b"", is_gateway=False, is_front=True))
    obstruct(folder.files, folder.specs)
    yield folder
    folder.overflow.clear()


def test_a_front_takes_up_each_new_model_and_frees_the_last(
    gateway: FickleGateway, front: StateFolder, tmp_path: Path
) -> None:
    files = join(front, gateway.serve_next(tmp_path, "old"))

    move(files, spec := gateway.serve_next(tmp_path, "next"))

    assert front.replica_of(spec.id).open().tokenizer()
    assert len(front.overflow.find("*/*")) == 2  # Its files, and its record.


def test_but_not_in_a_folder_that_others_can_write(
    gateway: FickleGateway, front: StateFolder, tmp_path: Path
) -> None:
    front.overflow.path.mkdir()
    front.overflow.path.chmod(0o777)

    with pytest.raises(PermissionError):
        join(front, gateway.serve_next(tmp_path, "old"))


def test_a_gateway_has_a_model_only_once_that_is_on_its_disk(
    gateway: FickleGateway, folder: StateFolder, tmp_path: Path
) -> None:
    obstruct(folder.specs)

    with pytest.raises(OSError, match="specs"):
        join(folder, gateway.serve_next(tmp_path, "old"))


@pytest.mark.parametrize(
    ("disk_mb", "memory_mb", "is_in_memory"), [(200, 200, False), (1, 200, True), (100, 64, False)]
)
def test_etcd_goes_into_memory_if_only_that_has_room(
    folder: StateFolder, monkeypatch: pytest.MonkeyPatch, disk_mb: int, memory_mb: int, is_in_memory: bool
) -> None:
    def disk_usage(path: Path) -> SimpleNamespace:
        return SimpleNamespace(free=10**6 * (disk_mb if path == folder.etcd else memory_mb))

    monkeypatch.setattr(shutil, "disk_usage", disk_usage)

    place = place_for_etcd(folder)
    folder.overflow.clear()

    assert place.parent == (folder.overflow.path if is_in_memory else folder.path)


@pytest.mark.long
def test_a_model_is_replaced_with_no_room_for_etcd_nor_for_a_fronts_files(machines: Machines) -> None:
    if shutil.disk_usage(MEMORY).free < 2 * ROOM_BYTES:
        pytest.skip("There is no room for etcd in memory.")
    first = machines.serve("toy", "--front-processes=1")
    front = machines.join("front", first.token("--front"), "--front", "--front-processes=1")
    machines.wait_until(front.is_serving)
    for machine in first, front:
        power_off(machines, machine)
    obstruct(front.folder.files, front.folder.specs, first.folder.etcd)

    for machine in first, front:
        machines.reboot(machine)
    machines.wait_until(lambda: first.is_serving() and front.is_serving())
    change(first, "replace", "toy", SIBLING, "--yes")

    assert serves(front.url, SIBLING)
    for machine in front, first:
        machine.process.terminate()
        machine.process.wait(WAIT_TIMEOUT_S)
        assert not machine.folder.overflow.path.exists()
