"""A total should take no more memory for more requests. Hang-ups and resumes leave no row of their own."""

import hashlib
import tracemalloc
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

import pytest

from relay.accounts.database import Database
from relay.accounts.totals import LINE, Counts, Heading, Row
from relay.migrations.accounts.rows import Detail, Ending, OldRow
from relay.migrations.accounts.usage_logs import pages_of
from tests.gateway.billing import total, write
from tests.known_issues.marks import known_issue

pytestmark = [pytest.mark.long, pytest.mark.untimed]

HEADING, COUNTS = Heading("2026-01-09", "acme", "toy"), Counts(1, 10, 0, 9)
BYTES_A_REQUEST = 50


def write_moved(database: Database, serials: list[str]) -> None:
    write(
        database,
        "gateway/1",
        *(Row(HEADING, COUNTS, f"{LINE}{each}/acme", is_final=True) for each in serials),
    )


def write_hung_up_under_06(database: Database, serials: list[str]) -> None:
    def line(serial: str) -> OldRow:
        detail = Detail(Ending.BROKEN, 0, 10, 0, b"", False, serial.encode(), 1, 1)
        return OldRow(HEADING, COUNTS, f"0/{serial}", serial, 0, False, False, detail)

    database.merge(pages_of("gateway/1", "copy", 0, 1, 1, [(1, line(each)) for each in serials]))


def peak_bytes(folder: Path, fill: Callable[[Database, list[str]], None], requests: int) -> int:
    with closing(Database(folder)) as database:
        fill(database, [hashlib.sha256(b"%d" % number).hexdigest()[:24] for number in range(requests)])
        tracemalloc.start()
        try:
            if (counted := total(database).requests) != requests:
                pytest.fail(f"{counted} of {requests} requests were counted")
            return tracemalloc.get_traced_memory()[1]
        finally:
            tracemalloc.stop()


@known_issue("H3208")
@pytest.mark.parametrize("fill", [write_moved, write_hung_up_under_06])
def test_memory_does_not_grow_with_the_requests_that_keep_a_row(tmp_path: Path, fill) -> None:
    few, many = (peak_bytes(tmp_path / str(requests), fill, requests) for requests in (1000, 5000))

    assert many - few < 4000 * BYTES_A_REQUEST
