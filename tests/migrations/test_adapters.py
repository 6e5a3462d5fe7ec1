"""An upgrade does not go on serving a folder with an adapter as its base."""

import shutil
from pathlib import Path

import pytest

from relay.errors import UserError
from relay.migrations.folder import locked
from tests.agent.used_folder import OLD, copied


def add_adapter(model: Path) -> Path:
    model.mkdir(exist_ok=True)
    (adapter := model / "adapter_config.json").write_text("{}")
    return adapter


def start(folder: Path) -> None:
    with locked(folder):
        assert (folder / "lock").is_dir()


@pytest.mark.parametrize("model", ["main", "small"], ids=["served", "added"])
def test_it_waits_until_the_adapter_is_moved_out_and_asks_only_once(model: str, tmp_path: Path) -> None:
    folder, adapter = copied(tmp_path).path, add_adapter(tmp_path / model)
    (folder / "lock").touch()

    with pytest.raises(UserError, match=f"{model} has a LoRA adapter .adapter_config.json"):
        start(folder)
    assert (folder / "lock").is_file()  # So the earlier release still starts.

    adapter.unlink()
    start(folder)
    add_adapter(tmp_path / model)
    start(folder)


@pytest.mark.parametrize("release", ["0.3", "0.4"])
def test_so_does_that_of_a_release_with_one_model(release: str, tmp_path: Path) -> None:
    folder = shutil.copytree(OLD.with_name(release) / "spec-of-first", tmp_path / "first")
    record = folder / "replica.json"
    record.write_text(record.read_text().replace('"MODEL', f'"{tmp_path / "model"}'))
    (folder / "made-by-relay").touch()
    add_adapter(tmp_path / "model")

    with pytest.raises(UserError, match="has a LoRA adapter"):
        start(folder)
