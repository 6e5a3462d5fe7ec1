"""What is kept of every finished choice until its day is closed, though only the latest keep a line. No I/O.

A *stub* has enough to make that line again for a resume: short hashes of its request and its id, its length,
and one byte of each mark. Those bytes depend on a secret of the book's, so no client can aim at them.
"""

import hashlib
import secrets
import zlib
from collections import Counter, defaultdict
from collections.abc import Container, Iterable, Iterator, Sequence
from functools import cache

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from relay.gateway.accounts.attempts import serial_of
from relay.gateway.accounts.totals import STUBS, Counts, Heading, Row
from relay.gateway.protocol.details import MARK_BYTES, Detail, Ending, by_place, shortened

ROW_BYTES = 740  # It is written again as each is added. With one more, it must still fit a `Detail`.
_WHOLE_BYTES = 8


class Stub(Struct, frozen=True, array_like=True, gc=False):
    request: int
    answer: int
    length: int
    marks: bytes


_decode = msgspec.msgpack.Decoder(list[Stub]).decode


def _hash(text: str) -> int:
    return zlib.crc32(text.encode())


def _stub_of(row: Row, secret: bytes) -> Stub:
    assert row.detail
    marks = shortened(row.detail.marks, secret)
    return Stub(_hash(row.digest), _hash(serial_of(row.line)), row.counts.output_tokens, marks)


class Stubs:
    """Those of a core's own book."""

    def __init__(self) -> None:
        self._rows, self._secret = 0, secrets.token_bytes(8)
        self._last: dict[str, tuple[int, list[Stub]]] = {}  # By day, the row that is being filled.

    def add(self, finished: Row) -> Row:
        """Returns the row that now has its stub."""
        number, stubs = self._last.pop(day := finished.heading.day, (self._rows, []))
        self._rows += not stubs
        stubs.append(_stub_of(finished, self._secret))
        if len(encoded := msgspec.msgpack.encode(stubs)) < ROW_BYTES:
            self._last[day] = number, stubs
        detail = Detail(Ending.COMPLETE, 0, 0, 0, encoded, False, self._secret, 0, 0)
        return Row(Heading(day, "", ""), Counts(), f"{STUBS}{number}", detail=detail, is_summed=True)


def forgotten(lines: Sequence[Row], rows_of_stubs: Iterable[Row]) -> Iterator[Row]:
    """A line for each finished choice that has none among these, and that one of their resumes may follow."""
    firsts = {(row.digest, serial_of(row.line)) for row in lines if row.detail and not row.detail.is_resume}
    resumes, named = defaultdict[int, list[Row]](list), dict[tuple[int, int], str]()
    for row in lines:
        if row.detail and row.detail.is_resume and (row.digest, row.detail.answer) not in firsts:
            resumes[_hash(row.digest)].append(row)
            named[_hash(row.digest), _hash(row.detail.answer)] = row.detail.answer
    kept = Counter((_hash(row.digest), _hash(serial_of(row.line))) for row in lines if row.is_summed)
    made = Counter[tuple[object, ...]]()
    models = {key: {row.digest: row for row in sorted(rows, key=_read)} for key, rows in resumes.items()}
    for number, (day, secret, stub) in enumerate(_stubs_in(rows_of_stubs if resumes else (), resumes, lines)):
        serial = named.get(choice := (stub.request, stub.answer))
        alike = day, secret, stub.request, stub.length, stub.marks
        if kept[choice]:
            kept[choice] -= 1
        elif serial or made[alike] < len(resumes[stub.request]):
            made[alike] += not serial
            name = f"{STUBS}{number}/{serial or STUBS + str(number)}"
            yield from (_line_of(stub, day, secret, name, each) for each in models[stub.request].values())


def _read(row: Row) -> tuple[int, int]:
    assert row.detail
    return row.detail.prompt_tokens, row.detail.cached_tokens


def _line_of(stub: Stub, day: str, secret: bytes, name: str, resume: Row) -> Row:
    assert resume.detail
    own = {"marks": stub.marks, "body": secret, "is_resume": False, "began_ms": 0, "answer": ""}
    detail = replace(resume.detail, ending=Ending.COMPLETE, seed=b"", request_seed=b"", **own)
    counts = resume.counts._replace(output_tokens=stub.length)
    return Row(resume.heading._replace(day=day), counts, name, resume.digest, detail=detail, is_summed=True)


def _stubs_in(
    rows: Iterable[Row], requests: Container[int], lines: Sequence[Row]
) -> Iterator[tuple[str, bytes, Stub]]:
    """Those of these requests, each with its day and its secret."""
    first_format = cache(lambda: _FirstFormat(lines))
    for row in rows:
        assert row.detail
        secret, encoded = row.detail.body, row.detail.marks
        for stub in _decode(encoded) if secret else first_format().decode(encoded):
            if stub.request in requests:
                yield row.heading.day, secret, stub


class _FirstFormat:
    """A row with no secret has only a hash of each whole output. A line with the same output has the rest."""

    def __init__(self, lines: Sequence[Row]) -> None:
        ended = (row for row in lines if row.detail and row.detail.ending == Ending.COMPLETE)
        self._resumes = {self._whole(row): row for row in ended if row.detail and row.detail.is_resume}
        self._kept = defaultdict[bytes, list[Row]](list)
        for row in (each for each in lines if each.is_summed):
            self._kept[self._whole(row)].append(row)

    def decode(self, encoded: bytes) -> Iterator[Stub]:
        for start in range(0, len(encoded), _WHOLE_BYTES):
            if (whole := encoded[start : start + _WHOLE_BYTES]) in self._resumes:
                row = self._kept[whole].pop() if self._kept[whole] else self._resumes[whole]
                yield replace(_stub_of(row, b""), marks=shortened(self._marks(row), b""))

    @staticmethod
    def _marks(row: Row) -> bytes:
        """As they would be had it not been resumed."""
        assert row.detail
        marks, length = row.detail.marks, row.counts.output_tokens
        own = by_place(marks, row.resumed_tokens, length)
        return b"".join(own.get(place, b"") for place in by_place(marks, 0, length))

    def _whole(self, row: Row) -> bytes:
        text = f"{row.digest} {row.counts.output_tokens} ".encode() + self._marks(row)[-MARK_BYTES:]
        return hashlib.blake2b(text, digest_size=_WHOLE_BYTES).digest()
