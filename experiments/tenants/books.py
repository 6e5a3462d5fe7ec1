"""The books at size: python -m experiments.tenants.books TENANTS DAYS BROKEN [FINISHED [STUBS]]"""

import itertools
import secrets
import sys
import tempfile
import time
from collections.abc import Iterable
from contextlib import contextmanager
from datetime import date, timedelta
from pathlib import Path

from msgspec.structs import replace

from relay.gateway.accounts.database import MAX_SUMMED_LINES, Database, new_book
from relay.gateway.accounts.spare import Spare
from relay.gateway.accounts.stubs import Stubs
from relay.gateway.accounts.totals import Counts, Heading, Row
from relay.gateway.protocol.details import Detail, Ending, marks_of

COUNTS = Counts(1, 900, 800, 200)


@contextmanager
def timed(what: str):
    began_s = time.monotonic()
    yield
    print(f"{what}: {time.monotonic() - began_s:.3f} s")


def line(heading: Heading, ending: Ending) -> Row:
    marks = marks_of(range(200), 0, 200, secrets.token_bytes())
    detail = Detail(ending, 0, 900, 800, marks, False, secrets.token_bytes(8), 2**30, time.time_ns() // 10**6)
    names = f"0/{secrets.token_hex(12)}", secrets.token_hex(16)
    return Row(heading, COUNTS, *names, detail=detail, is_summed=ending == Ending.COMPLETE)


def main(
    folder: Path, tenants: int, days: int, broken: int, finished: int = MAX_SUMMED_LINES, stubs: int = 0
) -> None:
    ours, copy = Database(folder / "ours"), Database(folder / "copy")
    versions = itertools.count(1)

    def write(book: str, rows: Iterable[Row]) -> None:
        ours.write(book, 0, version := next(versions), [(version, row) for row in rows], {})

    for book in (new_book() for _ in range(3)):
        for number in range(days):
            day = str(date(2026, 1, 1) + timedelta(number))
            headings = [Heading(day, f"tenant-{n}", "toy") for n in range(tenants)]
            write(book, (Row(each, COUNTS) for each in headings))
    for ending, count in ((Ending.BROKEN, broken), (Ending.COMPLETE, finished)):
        for start in range(0, count, 1000):
            write(book, (line(headings[n % tenants], ending) for n in range(start, min(start + 1000, count))))
    maker, some = Stubs(), [line(headings[0], Ending.COMPLETE) for _ in range(1000)]
    for _ in range(stubs // len(some)):
        write(book, {row.line: row for row in map(maker.add, some)}.values())
    resume = line(headings[0], Ending.COMPLETE)  # Without one, no stub is read.
    write(book, [resume._replace(detail=replace(resume.detail, is_resume=True), is_summed=False)])
    with timed("1,000 requests' writes, one by one"):
        for number in range(1000):
            write(book, [Row(heading := headings[number % tenants], COUNTS), line(heading, Ending.COMPLETE)])
    with timed("all usage"):
        ours.usage()
    with timed("a check for damage"):
        ours.check()
    with timed("a new spare"):
        Spare(folder / "ours").follow(ours)
    with timed("a copy to an empty disk"):
        while pages := ours.pages_for(copy.books()):
            copy.merge(pages)
    for each in sorted((folder / "ours").iterdir()):
        print(f"{each.name}: {each.stat().st_size / 1e6:.0f} MB")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        main(Path(name), *map(int, sys.argv[1:]))
