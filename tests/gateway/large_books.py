"""Books with many lines, and the memory that a gateway's agent needs for them."""

import hashlib
import tracemalloc
from collections.abc import Iterable
from contextlib import closing
from pathlib import Path

from relay.gateway.accounts.database import Database
from relay.gateway.accounts.totals import Counts, Heading, Row
from relay.gateway.protocol.details import Detail, Ending

HEADING = Heading("2026-01-09", "acme", "toy")


def line(
    number: int, request: int = 0, choice: int = 0, ending: Ending = Ending.BROKEN, resumed: int = 0
) -> Row:
    """Lines with one `request` have the same body, prompt and seed."""
    serial = hashlib.sha256(b"%d" % number).hexdigest()[:24]
    detail = Detail(ending, 0, 10, 0, b"", bool(resumed), b"%d" % request, 1, number + 1)
    return Row(
        HEADING, Counts(1, 10, 0, 9), f"{choice}/{serial}", f"{request} {choice}", resumed, detail=detail
    )


def peak_bytes(folder: Path, lines: Iterable[Row]) -> int:
    with closing(Database(folder)) as database:
        database.write("book", 0, 1, [(1, row) for row in lines], {})
        tracemalloc.start()
        try:
            database.usage()
            database.close_days("2026-01-05")
            database.forget_summed("2026-01-05")
            return tracemalloc.get_traced_memory()[1]
        finally:
            tracemalloc.stop()
