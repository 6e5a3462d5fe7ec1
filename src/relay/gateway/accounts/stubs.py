"""What is kept of every finished choice until its day is closed, though only the latest keep a line. No I/O.

A *stub* is a short hash of a choice's request and its whole output. A resume that ends with the same output
has the same stub. The forgotten line is then made again, from the resume's own.
"""

import hashlib
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence

from msgspec.structs import replace

from relay.gateway.accounts.totals import Counts, Heading, Row
from relay.gateway.protocol.details import MARK_BYTES, Detail, Ending, by_place

STUBS = "#"  # Begins the name of a row that has some, in place of marks.
STUB_BYTES = 8
STUBS_A_ROW = 64  # It is written again as each is added.


def stub_of(row: Row) -> bytes:
    assert row.detail
    length = row.counts.output_tokens
    marks, resumed = row.detail.marks, row.resumed_tokens
    mark = by_place(marks, resumed, length).get(length, b"") if resumed else marks[-MARK_BYTES:]
    return hashlib.blake2b(f"{row.digest} {length} ".encode() + mark, digest_size=STUB_BYTES).digest()


class Stubs:
    """Those of a core's own book."""

    def __init__(self) -> None:
        self._rows = 0
        self._last: dict[str, tuple[int, bytes]] = {}  # By day, the row that is being filled.

    def add(self, finished: Row) -> Row:
        """Returns the row that now has its stub."""
        number, stubs = self._last.pop(day := finished.heading.day, (self._rows, b""))
        self._rows += not stubs
        if len(stubs := stubs + stub_of(finished)) < STUBS_A_ROW * STUB_BYTES:
            self._last[day] = number, stubs
        detail = Detail(Ending.COMPLETE, 0, 0, 0, stubs, False, b"", 0, 0)
        return Row(Heading(day, "", ""), Counts(), f"{STUBS}{number}", detail=detail, is_summed=True)


def forgotten(lines: Sequence[Row], rows_of_stubs: Iterable[Row]) -> Iterator[Row]:
    """A line for each finished choice that has none among these, and that one of their resumes repeats."""
    ended = {row.line: row for row in lines if row.detail and row.detail.ending == Ending.COMPLETE}
    resumes = defaultdict[bytes, list[Row]](list)
    for _, row in sorted(ended.items()):
        if row.detail and row.detail.is_resume:
            resumes[stub_of(row)].append(row)
    found = Counter[tuple[str, bytes]]()
    for row in rows_of_stubs if resumes else ():
        stubs = row.detail.marks if row.detail else b""
        each = [stubs[start : start + STUB_BYTES] for start in range(0, len(stubs), STUB_BYTES)]
        if not resumes.keys().isdisjoint(each):
            found.update((row.heading.day, stub) for stub in each if stub in resumes)
    found.subtract((row.heading.day, stub_of(row)) for row in lines if row.is_summed)
    for (day, stub), count in found.items():
        for number, resume in zip(range(count), resumes[stub], strict=False):
            yield _first_attempt(resume, day, f"0/{day} {stub.hex()} {number}")


def _first_attempt(resume: Row, day: str, name: str) -> Row:
    assert resume.detail
    length = resume.counts.output_tokens
    marks = by_place(resume.detail.marks, resume.resumed_tokens, length)
    own = b"".join(marks[place] for place in by_place(resume.detail.marks, 0, length))
    detail = replace(resume.detail, marks=own, is_resume=False, body=b"", began_ms=0, answer="")
    return Row(
        resume.heading._replace(day=day), resume.counts, name, resume.digest, detail=detail, is_summed=True
    )
