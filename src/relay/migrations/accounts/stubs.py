"""What 0.6 kept of every finished choice until its day was closed. Only the latest kept a line. No I/O.

A *stub* has enough to make that line again for a resume: short hashes of its request and its id, its length,
and one byte of each mark. Those bytes depend on a secret of the usage log's, so no client can aim at them.
"""

import zlib
from collections import Counter, defaultdict
from collections.abc import Container, Iterable, Iterator, Sequence

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from relay.migrations.accounts.attempts import serial_of
from relay.migrations.accounts.rows import STUBS, Ending, OldRow


class Stub(Struct, frozen=True, array_like=True, gc=False):
    request: int
    answer: int
    length: int
    marks: bytes


_decode = msgspec.msgpack.Decoder(list[Stub]).decode


def _hash(text: str) -> int:
    return zlib.crc32(text.encode())


def forgotten(lines: Sequence[OldRow], rows_of_stubs: Iterable[OldRow]) -> Iterator[OldRow]:
    """A line for each finished choice that has none among these, and that one of their resumes may follow."""
    firsts = {(row.digest, serial_of(row.line)) for row in lines if row.detail and not row.detail.is_resume}
    resumes, named = defaultdict[int, list[OldRow]](list), dict[tuple[int, int], str]()
    for row in lines:
        if row.detail and row.detail.is_resume and (row.digest, row.detail.answer) not in firsts:
            resumes[_hash(row.digest)].append(row)
            named[_hash(row.digest), _hash(row.detail.answer)] = row.detail.answer
    kept = Counter((_hash(row.digest), _hash(serial_of(row.line))) for row in lines if row.is_summed)
    made = Counter[tuple[object, ...]]()
    models = {key: {row.digest: row for row in sorted(rows, key=_read)} for key, rows in resumes.items()}
    for number, (day, secret, stub) in enumerate(_stubs_in(rows_of_stubs if resumes else (), resumes)):
        serial = named.get(choice := (stub.request, stub.answer))
        alike = day, secret, stub.request, stub.length, stub.marks
        if kept[choice]:
            kept[choice] -= 1
        elif serial or made[alike] < len(resumes[stub.request]):
            made[alike] += not serial
            name = f"{STUBS}{number}/{serial or STUBS + str(number)}"
            yield from (_line_of(stub, day, secret, name, each) for each in models[stub.request].values())


def _read(row: OldRow) -> tuple[int, int]:
    assert row.detail
    return row.detail.prompt_tokens, row.detail.cached_tokens


def _line_of(stub: Stub, day: str, secret: bytes, name: str, resume: OldRow) -> OldRow:
    assert resume.detail
    own = {"marks": stub.marks, "body": secret, "is_resume": False, "began_ms": 0, "answer": ""}
    detail = replace(resume.detail, ending=Ending.COMPLETE, seed=b"", request_seed=b"", **own)
    counts = resume.counts._replace(output_tokens=stub.length)
    return OldRow(
        resume.heading._replace(day=day), counts, name, resume.digest, 0, False, False, detail, True
    )


def _stubs_in(rows: Iterable[OldRow], requests: Container[int]) -> Iterator[tuple[str, bytes, Stub]]:
    """Those of these requests, each with its day and its secret."""
    for row in rows:
        if row.detail and (secret := row.detail.body):
            stubs = _decode(row.detail.marks)
            yield from ((row.heading.day, secret, stub) for stub in stubs if stub.request in requests)
