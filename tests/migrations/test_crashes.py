"""A start that dies at any change to its folder is finished by the next, with the same result."""

import itertools
import os
import shutil
from collections.abc import Callable
from pathlib import Path

import pytest

from relay.agent.host.state_folder import StateFolder
from relay.migrations.folder import locked, migrate
from relay.model.checkpoint import TOY

FOLDERS = Path(__file__).parents[1] / "agent" / "old_folders"


class Crash(BaseException):
    pass


def start(folder: StateFolder) -> None:
    with locked(folder.path):
        migrate(folder.path, None, lambda _: None)


def dies_in_start(folder: StateFolder, changes: int) -> bool:
    """After so many files have been put in place, renamed or deleted."""
    count = itertools.count()

    def failing(call: Callable[..., None]) -> Callable[..., None]:
        def change(*arguments: object, **options: object) -> None:
            if next(count) >= changes:
                raise Crash
            call(*arguments, **options)

        return change

    with pytest.MonkeyPatch.context() as patch:
        for name in "replace", "rename", "unlink":
            patch.setattr(os, name, failing(getattr(os, name)))
        try:
            start(folder)
        except Crash:
            return True
    return False


@pytest.mark.parametrize("name", ["0.4/first", "0.3/spec-of-first", "0.4/spec-of-first", "0.6/first"])
def test_wherever_it_died(name: str, tmp_path: Path) -> None:
    def copied(label: object) -> StateFolder:
        path = shutil.copytree(FOLDERS / name, tmp_path / str(label))
        for file in path.glob("replica.json"):
            file.write_text(file.read_text().replace('"MODEL', f'"{TOY}'))
        for each in "made-by-relay", "lock":
            (path / each).touch()
        return StateFolder(path)

    def contents(folder: StateFolder) -> object:
        return folder.roster, folder.keys, folder.replicas(), (folder.path / "lock").is_dir()

    start(whole := copied("whole"))

    for changes in itertools.count():
        if not dies_in_start(folder := copied(changes), changes):
            break
        start(folder)
        assert contents(folder) == contents(whole), changes
    assert changes
