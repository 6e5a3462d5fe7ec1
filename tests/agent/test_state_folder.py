"""Relay deletes only what it made."""

import os
from contextlib import closing
from pathlib import Path

import pytest

from relay.agent.host.default_folders import claimed_folder
from relay.backend import weight_cache
from relay.errors import UserError
from relay.model.disk_cache import cache_folder
from relay.system.disk import claimed
from tools.machines import Machines

pytestmark = pytest.mark.long


def plant(*files: Path) -> tuple[Path, ...]:
    for file in files:
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_text("somebody else's")
    return files


@pytest.mark.parametrize("name", ["etcd/member/snap/db", "files/photos/wedding.jpg", "lock", "logs/up.log"])
def test_a_folder_that_is_neither_empty_nor_relays_is_refused_untouched(name: str, tmp_path: Path) -> None:
    (file,) = plant(tmp_path / name)

    with pytest.raises(UserError, match="--state-dir"), claimed(tmp_path):
        pass

    assert [each for each in tmp_path.rglob("*") if each.is_file()] == [file]
    assert file.read_text() == "somebody else's"


def test_a_folder_of_links_to_other_folders_is_not_empty(tmp_path: Path) -> None:
    (tmp_path / "state").mkdir()
    (tmp_path / "state" / "files").symlink_to(tmp_path, target_is_directory=True)

    with pytest.raises(UserError, match="--state-dir"), claimed(tmp_path / "state"):
        pass


def test_an_unused_folder_is_removed_only_if_relay_made_it(tmp_path: Path) -> None:
    (tmp_path / "given").mkdir()
    (tmp_path / "disk" / "lost+found").mkdir(parents=True)

    for name in ("given", "disk", "made"):
        with claimed_folder(tmp_path / name, "worker"):
            pass

    assert {each.name for each in tmp_path.rglob("*")} == {"given", "disk", "lost+found"}


def test_others_files_survive_in_a_folder_of_the_last_version(tmp_path: Path) -> None:
    with closing(Machines(tmp_path)) as machines:
        first = machines.serve("toy", "--stages=2")
        second = machines.join("second", first.token())
        machines.wait_until(first.is_serving)
        for machine in (first, second):
            machine.power_off()
            (machine.folder.path / "made-by-relay").unlink(missing_ok=True)
        precious = plant(first.folder.etcd / "member/snap/db", second.folder.files / "photos/wedding.jpg")
        (stale,) = plant(second.folder.files / ("0" * 16) / "model.safetensors")
        first.command.append("--speculation=off")  # So etcd starts afresh.

        for machine in (first, second):
            machines.reboot(machine)
        machines.wait_until(lambda: second.has_said("The cluster is serving"))

        assert all(file.exists() for file in precious)
        assert not stale.exists()


def test_the_weight_cache_sweeps_only_its_own_files(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    ours, theirs = plant(cache_folder("weights") / ("0" * 64), cache_folder("weights") / "model.gguf")
    for file in (ours, theirs):
        os.utime(file, (0, 0))

    weight_cache.sweep()

    assert (ours.exists(), theirs.exists()) == (False, True)
