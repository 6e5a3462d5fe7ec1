"""A state folder of Relay 0.5 has no notes of flags or commands, and still no start undoes a command.

That in `old_folders/0.5` was made by running that version, as `relay serve MODEL --max-queue-s 200
--kv-disk-gb 5`, and then `relay config set kv-disk-gb=0 max-queue-s=10`.
"""

import asyncio
import shutil
from pathlib import Path

import pytest

from relay.agent.host.state_folder import StateFolder
from relay.agent.serve.command import ServeCommand
from relay.agent.serve.plan import Plan, Planner
from relay.agent.specs.model_files import ModelFiles
from relay.cluster.joining.messages import Layout
from relay.model.checkpoint import TOY
from relay.options import ServingOptions
from relay.system.terminal import Notes
from tests.agent.operations import full_disks

OLD = Path(__file__).with_name("old_folders") / "0.5" / "spec-of-first"


@pytest.fixture
def folder(tmp_path: Path) -> StateFolder:
    for file in shutil.copytree(OLD, tmp_path / "state").rglob("*.json"):
        file.write_text(file.read_text().replace('"MODEL', f'"{TOY}'))
    return StateFolder(tmp_path / "state")


def plan(folder: StateFolder, **changed: object) -> Plan:
    serving = ServingOptions(**{"max_queue_s": 200.0, "kv_disk_gb": 5.0} | changed)
    command = ServeCommand(str(TOY), serving, Layout(1, None, (), 8000, ()))
    return Planner(command, folder, Notes()).plan(folder.roster)


def test_the_same_command_changes_nothing(folder: StateFolder) -> None:
    catalog = plan(folder).catalog

    assert catalog.pools == folder.roster.catalog.pools and catalog.settings.options.max_queue_s == 10


def test_a_flag_that_changes_with_the_upgrade_sets_only_itself(folder: StateFolder) -> None:
    assert plan(folder, speculation="off").replica.spec.options == {"speculation": "off", "kv_disk_gb": 0}
    assert plan(folder, kv_disk_gb=7.0).replica.spec.options == {"kv_disk_gb": 7}
    assert plan(folder, max_queue_s=50.0).catalog.settings.options.max_queue_s == 50


def test_on_a_disk_that_cannot_tell_what_has_changed_no_flag_has(folder: StateFolder) -> None:
    (folder.path / "replica.json").unlink()

    assert plan(folder, kv_disk_gb=7.0).catalog.pools == folder.roster.catalog.pools


def test_its_small_files_are_copied_once_there_is_room(folder: StateFolder) -> None:
    [old], files = folder.replicas(), ModelFiles(folder)

    with full_disks():
        asyncio.run(files.adopt(old.spec, Notes()))
    assert files.replicas[old.spec.id].open().path == TOY

    asyncio.run(files.adopt(old.spec, Notes()))
    assert files.replicas[old.spec.id].open().path.is_relative_to(folder.files)
