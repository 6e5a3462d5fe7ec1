"""A small file that several threads read."""

import threading
from pathlib import Path

from relay.system.disk import Watched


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
