"""The store of pages beside its rivals: see journal/page-store.md.

python -m experiments.page_store disk FOLDER   # What a page costs to write, and to read from a cold disk.
python -m experiments.page_store protocol      # A turn after a restart, in virtual time.
"""

import hashlib
import os
import sqlite3
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random
from unittest.mock import patch

import typer

from relay.ring.scheduler import Scheduler
from relay.speculation.config import SpeculationConfig
from relay.store.files import Address, Read, Update
from relay.testbed.profile import Profile
from relay.worker.page_files import THREADS, Folder, answer
from tools.simulator import Simulation

PAGE_BYTES = {"toy": 24 * 2**10, "SmolLM2": 110 * 2**10, "30B": 450 * 2**10}
TOTAL_BYTES = 256 * 2**20

app = typer.Typer(help=__doc__, add_completion=False)


class Files:
    def __init__(self, path: Path, threads: int = THREADS) -> None:
        self._folder, self._threads = Folder(path), threads

    def write(self, addresses: list[Address], page: bytes) -> None:
        answer(self._folder, Update([], [(address, memoryview(page)) for address in addresses], []))

    def read(self, addresses: list[Address], page: bytes) -> None:
        reads = [Read(addresses[at : at + 8], len(page)) for at in range(0, len(addresses), 8)]
        with ThreadPoolExecutor(self._threads) as pool:
            assert all(all(found.pages) for found in pool.map(lambda read: answer(self._folder, read), reads))


class Sqlite:
    """A row for each page, with its SHA-256. It must sync, or a power cut could spoil every page at once."""

    def __init__(self, path: Path) -> None:
        self._path = path / "pages.db"

    def write(self, addresses: list[Address], page: bytes) -> None:
        database = sqlite3.connect(self._path)
        database.executescript("pragma journal_mode=wal; create table pages (name primary key, digest, page)")
        for at in range(0, len(addresses), 8):
            rows = [(each.name, hashlib.sha256(page).digest(), page) for each in addresses[at : at + 8]]
            with database:
                database.executemany("insert into pages values (?, ?, ?)", rows)
        database.close()

    def read(self, addresses: list[Address], _: bytes) -> None:
        database = sqlite3.connect(self._path)
        for each in addresses:
            digest, page = database.execute(
                "select digest, page from pages where name=?", [each.name]
            ).fetchone()
            assert hashlib.sha256(page).digest() == digest


def _timed(work: Callable[[list[Address], bytes], None], addresses: list[Address], page: bytes) -> str:
    began = time.perf_counter(), time.process_time()
    work(addresses, page)
    wall_ms, core_ms = (
        1000 * (now - then) / len(addresses)
        for now, then in zip((time.perf_counter(), time.process_time()), began, strict=True)
    )
    return f"{wall_ms:.3f} ms ({core_ms:.3f} of a core)"


def _make_cold(path: Path) -> None:
    os.sync()
    for file in path.iterdir():
        with file.open("rb") as opened:
            os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


@app.command()
def disk(folder: Path) -> None:
    rivals = {"files": Files, "files, one thread": lambda path: Files(path, 1), "SQLite": Sqlite}
    for model, size in PAGE_BYTES.items():
        page, addresses = os.urandom(size), [Address.of(b"", b"%d" % n) for n in range(TOTAL_BYTES // size)]
        for name, rival in rivals.items():
            with tempfile.TemporaryDirectory(dir=folder) as path:
                store = rival(Path(path))
                writing = _timed(store.write, addresses, page)
                _make_cold(Path(path))
                print(f"{model:8} {name:18} write {writing}, read {_timed(store.read, addresses, page)}")


def _turn_after_restart_s(disk_bytes: int) -> tuple[float, float]:
    """Warm, and after every worker has restarted. A stage computes the prompt in 8 s, and loads it in 1."""
    profile = Profile(hops_ms=(20, 50, 60, 30), layer_step_ms=3, layer_row_us=20_000)
    sim = Simulation(profile=profile, spares=0, speculation=SpeculationConfig("off"), disk_bytes=disk_bytes)
    prompt = Random(0).choices(range(1, 60), k=401)

    def turn_s() -> float:
        stream = sim.submit(prompt, 2)
        sim.finish()
        assert stream.tokens == sim.unsplit(stream.job)
        return stream.arrivals_s[0] - stream.sent_s

    turn_s()
    warm_s = turn_s()
    for name in list(sim.workers):
        sim.crash(name)
        sim.disks[name].request_s = 1
        sim.restart(name)
    sim.run_for(30)
    return warm_s, turn_s()


@app.command()
def protocol() -> None:
    print("no store: warm {:.2f} s, after a restart {:.2f} s".format(*_turn_after_restart_s(0)))
    print("all stages load at once: {:.2f}, {:.2f}".format(*_turn_after_restart_s(2**30)))
    with patch.object(Scheduler, "take_fetches", lambda _: ()):
        print("each loads when the first window comes: {:.2f}, {:.2f}".format(*_turn_after_restart_s(2**30)))


if __name__ == "__main__":
    app()
