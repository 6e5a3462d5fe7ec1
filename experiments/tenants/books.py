"""How long the books take at size: python -m experiments.tenants.books TENANTS DAYS BROKEN_STREAMS"""

import sys
import tempfile
import time
from contextlib import contextmanager
from datetime import date, timedelta
from pathlib import Path

from relay.gateway.accounts.database import Changes, Database, new_book
from relay.gateway.accounts.totals import Counts, Heading, Row


@contextmanager
def timed(what: str):
    began_s = time.monotonic()
    yield
    print(f"{what}: {time.monotonic() - began_s:.3f} s")


def main(folder: Path, tenants: int, days: int, broken: int) -> None:
    ours, copy, counts = Database(folder / "ours"), Database(folder / "copy"), Counts(1, 900, 800, 200)
    for book in (new_book() for _ in range(3)):
        for number in range(days):
            day = str(date(2026, 1, 1) + timedelta(number))
            headings = [Heading(day, f"tenant-{n}", "toy") for n in range(tenants)]
            ours.write(book, 1 + number, Changes(sums=dict.fromkeys(headings, counts)))
    rows = [Row(headings[n % tenants], counts, f"0/{new_book()}", new_book()) for n in range(broken)]
    ours.write(book, days + 1, Changes({row.line: row for row in rows}))
    with timed("1,000 requests' writes, one by one"):
        for number in range(1000):
            ours.write(book, days + 2 + number, Changes(sums={headings[number % tenants]: counts}))
    with timed("all usage"):
        ours.usage()
    with timed("a copy to an empty disk"):
        while pages := ours.pages_for(copy.versions()):
            copy.merge(pages)
    print(f"{sum(each.stat().st_size for each in (folder / 'ours').iterdir()) / 1e6:.0f} MB")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        main(Path(name), *map(int, sys.argv[1:]))
