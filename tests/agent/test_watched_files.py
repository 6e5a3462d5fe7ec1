"""Small files that several threads and processes read."""

import threading
from pathlib import Path

import pytest

from relay.system.disk import Watched
from relay.system.names import Names


def test_a_thread_that_asks_during_the_first_read_does_not_find_the_file_empty(tmp_path: Path):
    (file := tmp_path / "gateways").write_text("perth:7401")
    found = list[list[str]]()
    other = threading.Thread(target=lambda: found.append(watched()))

    def parse(text: str) -> list[str]:
        if text and other.ident is None:
            other.start()
            other.join()
        return text.split()

    watched = Watched(file, parse)

    assert [watched(), *found] == [["perth:7401"]] * 2


def test_names_hold_though_no_file_can_be_made_and_are_saved_once_one_can(tmp_path: Path):
    (folder := tmp_path / "tls").touch()  # Nothing can be made inside a file.
    names = Names(folder / "removed")

    with pytest.raises(OSError):
        names.add(["perth-1"])
    assert names() == {"perth-1"}

    folder.unlink()
    names.add([])
    assert Names(folder / "removed")() == {"perth-1"}
