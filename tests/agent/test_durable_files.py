"""A file that has been written outlives a power cut, and so does the way to it."""

import os

import pytest

from relay.system.disk import write_whole


@pytest.fixture
def synced(monkeypatch) -> set[int]:
    """The inodes."""
    seen = set()
    monkeypatch.setattr(os, "fsync", lambda descriptor: seen.add(os.fstat(descriptor).st_ino))
    return seen


def test_each_folder_that_gained_an_entry_is_synced(tmp_path, synced):
    write_whole(file := tmp_path / "a" / "b" / "file", b"new")

    assert synced == {each.stat().st_ino for each in (file, *file.parents[:3])}


def test_a_file_that_already_has_the_content_may_still_lack_its_folders_sync(tmp_path, synced):
    (file := tmp_path / "file").write_bytes(b"new")

    write_whole(file, b"new")

    assert tmp_path.stat().st_ino in synced
