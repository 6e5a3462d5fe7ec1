"""What a command confirmed is served, whatever befalls the operator's files or the gateways' records."""

import asyncio
import shutil
from unittest.mock import Mock

import pytest

from relay.agent.host.state_folder import StateFolder
from relay.agent.pools.pool_controller import PoolController
from relay.control.changes.commands import NameModel, ServeModel
from relay.errors import UserError
from relay.model.checkpoint import CheckpointError
from relay.system.terminal import Notes
from tests.agent.operations import Site, full_disks, write_template
from tests.agent.operations import site as site

pytestmark = pytest.mark.untimed


@pytest.mark.parametrize("name", ["t.jinja", "config.json", "tokenizer.json"])
def test_no_edit_reaches_a_node_that_restarts(site: Site, name: str) -> None:
    before = site.serve(chat_template=write_template(site.model("a") / "t.jinja", "one"))

    (site.model("a") / name).write_text("{}")

    assert site.state == before and site.first.replica.open().tokenizer()


def test_nor_does_a_file_that_is_added_even_after_a_change_of_settings(site: Site) -> None:
    site.serve()
    before = site.first.replica.open().chat_templates
    write_template(site.model("a") / "chat_template.jinja", "added")

    site.do(site.first.set(kv_disk_gb=3))

    assert site.first.replica.open().chat_templates == before


def test_a_new_drafter_does_though_another_gateway_has_changed_a_setting(site: Site) -> None:
    site.serve()
    site.do(site.last.set(kv_disk_gb=3))
    (site.model("a") / "drafter.safetensors").write_bytes(b"distilled")

    asyncio.run(site.first.files.look_for_new_drafters())

    spec = site.first.replica.spec
    assert spec.drafter in spec.files and site.first.replica.path(spec.drafter).read_bytes() == b"distilled"


def test_weights_whose_header_has_changed_are_refused(site: Site) -> None:
    site.serve()
    weights = site.model("a") / "model.safetensors"

    content = weights.read_bytes()  # Two tensors of one shape change places.
    weights.write_bytes(
        b"v_proj".join(each.replace(b"v_proj", b"k_proj") for each in content.split(b"k_proj"))
    )

    with pytest.raises(CheckpointError, match=f"{weights} has changed"):
        site.first.replica.open()


def test_a_model_is_moved_by_replacing_it_with_its_copy(site: Site) -> None:
    before = site.serve()

    site.do(site.first.replace(shutil.copytree(site.model("a"), site.path / "new-disk" / "a")))
    shutil.rmtree(site.model("a"))

    assert site.state == site.serve() == before


def test_a_state_folder_may_move(site: Site) -> None:
    site.serve()
    template = write_template(site.path / "t.jinja", "one")
    chosen = site.do(site.first.replace(site.model("b"), chat_template=template))
    template.unlink()

    site.first.folder = StateFolder(site.first.folder.path.rename(site.path / "elsewhere"))

    assert site.serve() == chosen


def test_gateways_that_are_all_restored_serve_the_settings_that_their_workers_remember(site: Site) -> None:
    site.serve()
    backups = [box.back_up() for box in site.boxes]
    chosen = site.do(site.last.set(kv_disk_gb=5))

    for box, backup in zip(site.boxes, backups, strict=True):
        box.restore(backup)

    assert site.serve() == chosen


@pytest.mark.parametrize("site", [3], indirect=True)
def test_so_does_the_last_gateway_though_it_was_off_for_the_change(site: Site) -> None:
    site.serve()
    site.last.is_up = False
    chosen = site.do(site.first.set(kv_disk_gb=5))
    for box in site.boxes:
        box.is_up = False
    shutil.rmtree(site.model("a"))

    site.last.power_on()

    assert site.settle() == chosen


def test_a_command_whose_pool_is_given_up_changes_nothing(site: Site) -> None:
    before = site.serve()
    site.begin(site.first.set(max_queue_s=7, kv_disk_gb=3))

    assert site.do(site.last.cancel()) == before
    assert site.do(site.first.set(max_queue_s=7, kv_disk_gb=3)) == before | {
        "max_queue_s": 7,
        "kv_disk_gb": 3,
    }


@pytest.mark.parametrize("site", [3], indirect=True)
def test_a_file_that_changes_before_it_is_fetched_is_named(site: Site) -> None:
    site.serve()
    site.begin(site.first.replace(site.model("b")))
    [pool] = site.encrypted.catalog.starting.values()
    shutil.copy(site.model("c") / "model.safetensors", site.model("b"))

    with pytest.raises(UserError):
        asyncio.run(site.last.files.adopt(site.first.files.replicas[pool.spec].spec, Notes()))

    pool_controller = PoolController(site.last, Mock(connection=lambda: site.last), site.last.files, Mock())
    assert "model.safetensors" in asyncio.run(pool_controller.look()).unsound[pool.spec]


def test_a_backup_from_before_a_move_finds_the_model_in_its_new_place(site: Site) -> None:
    before, backup = site.serve(), site.first.back_up()
    site.do(site.first.replace(shutil.copytree(site.model("a"), site.path / "new-disk" / "a")))
    shutil.rmtree(site.model("a"))

    site.first.restore(backup)

    assert site.serve() == before


def test_a_model_keeps_its_weights_when_a_copy_of_it_is_removed_and_deleted(site: Site) -> None:
    before, copy = site.serve(), shutil.copytree(site.model("a"), site.path / "trial" / "a")
    site.do(site.first.models.add(ServeModel(name="trial", model=str(copy), wait=False)))
    site.do(site.first.models.remove(NameModel(name="trial", wait=False)))

    shutil.rmtree(copy)

    assert site.state == before


def test_a_setting_that_a_gateway_cannot_save_is_refused(site: Site) -> None:
    before = site.serve()

    with full_disks():
        [answer] = site.begin(site.first.set(stall_s=50))

    assert "nothing has changed" in str(answer) and site.settle() == before


def test_a_model_keeps_its_weights_when_a_copy_that_is_served_too_is_overwritten(site: Site) -> None:
    before, copy = site.serve(), shutil.copytree(site.model("a"), site.path / "trial" / "a")
    site.do(site.first.models.add(ServeModel(name="trial", model=str(copy), wait=False)))

    (copy / "model.safetensors").write_bytes(b"half written")

    assert site.settle() == before
