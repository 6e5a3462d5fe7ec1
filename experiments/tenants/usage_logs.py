"""The usage logs at size: python -m experiments.tenants.usage_logs TENANTS DAYS CARRIED"""

import itertools
import secrets
import sys
import tempfile
import time
from collections.abc import Iterable
from contextlib import contextmanager
from datetime import date, timedelta
from pathlib import Path

from relay.accounts.database import Database
from relay.accounts.spare import Spare
from relay.accounts.totals import LINE, Counts, Heading, Row, Scope, total

COUNTS = Counts(1, 900, 800, 200)


@contextmanager
def timed(what: str):
    began_s = time.monotonic()
    yield
    print(f"{what}: {time.monotonic() - began_s:.3f} s")


def line(heading: Heading) -> Row:
    return Row(heading, COUNTS, f"{LINE}{secrets.token_hex(12)}\n{heading.tenant}")


def main(folder: Path, tenants: int, days: int, carried: int) -> None:
    ours, copy = Database(folder / "ours"), Database(folder / "copy")
    versions = itertools.count(1)

    def write(usage_log: str, rows: Iterable[Row]) -> None:
        ours.write(usage_log, 0, version := next(versions), [(version, row) for row in rows], {})

    for usage_log in (secrets.token_hex(8) for _ in range(3)):
        for number in range(days):
            day = str(date(2026, 1, 1) + timedelta(number))
            headings = [Heading(day, f"tenant-{n}", "toy") for n in range(tenants)]
            write(usage_log, (Row(each, COUNTS) for each in headings))
    for start in range(0, carried, 1000):
        write(usage_log, (line(headings[n % tenants]) for n in range(start, min(start + 1000, carried))))
    with timed("1,000 requests' writes, one by one"):
        for number in range(1000):
            write(usage_log, [row := line(headings[number % tenants])._replace(is_open=True)])
            write(usage_log, [Row(row.heading, COUNTS), Row(row.heading, Counts(), row.name)])
    with timed("all usage"):
        total([ours.subtotal(ours.versions(), Scope())], Scope())
    with timed("a check for damage"):
        ours.check()
    with timed("a new spare"):
        Spare(folder / "ours").follow(ours)
    with timed("a copy to an empty disk"):
        while pages := ours.pages_after(dict.fromkeys(ours.versions(), 0) | copy.versions()):
            copy.merge(pages)
    for each in sorted((folder / "ours").iterdir()):
        print(f"{each.name}: {each.stat().st_size / 1e6:.0f} MB")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        main(Path(name), *map(int, sys.argv[1:]))
