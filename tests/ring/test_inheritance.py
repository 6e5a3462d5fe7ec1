"""Files pass from one real folder to another, within the heir's limit, whatever its predecessor says."""

import math
import time
from pathlib import Path

import pytest

from relay.control import wire
from relay.ring.messages import ProtocolError
from relay.store.files import (
    EXPIRY_S,
    MAX_FILES_AT_ONCE,
    Address,
    Fetch,
    FileIndex,
    Read,
    Update,
    name_prefix,
)
from relay.store.inheritance import MAX_OFFERED_FILES, Bequest, Claim, Estate, Heir
from relay.worker.page_files import Folder, answer

SCOPE, PAGE, FILE_BYTES = b"scope", bytes(300_000), 303_104


def address(age_s: int, scope: bytes = SCOPE) -> Address:
    return Address.of(scope, b"%d" % age_s)


def disk(path: Path, ages_s: list[int], scope: bytes = SCOPE) -> Folder:
    folder = Folder(path)
    for age_s in ages_s:
        answer(folder, Update([], [(address(age_s, scope), memoryview(PAGE))], []))
        folder.touch(address(age_s, scope).name, age_s)
    return folder


def listed(folder: Folder, limit_bytes: int = 2**40) -> FileIndex:
    index = FileIndex(limit_bytes)
    index.on_answer(answer(folder, None)._replace(room_bytes=2**40), 0)
    return index


def inherit(old: Folder, new: Folder, limit_bytes: int = 2**40) -> list[str]:
    """Returns the names that were claimed."""
    index, estate, claimed = listed(new, limit_bytes), Estate(listed(old)), []
    heir = Heir(index, name_prefix(SCOPE), len(PAGE), 0)
    while not heir.is_done:
        for effect in heir.outgoing(0):
            if isinstance(effect, Update):
                index.on_answer(answer(new, effect)._replace(room_bytes=2**40), 0)
                continue
            claimed += effect.wanted
            reply = estate.receive(wire.decode(wire.encode(effect)), 0, 0)
            reply = estate.on_fetched(answer(old, reply), 0)[1] if isinstance(reply, Fetch) else reply
            heir.receive(wire.decode(wire.encode(reply)), 0)
    return claimed


def test_only_the_stages_own_missing_files_are_copied_and_they_keep_their_ages(tmp_path):
    ages_s = [1000 * number for number in range(1, 9)]
    old, new = disk(tmp_path / "old", ages_s), disk(tmp_path / "new", ages_s[:1])
    disk(tmp_path / "old", [500], b"other layers")

    assert inherit(old, new) == [address(age_s).name for age_s in ages_s[1:]]

    assert answer(new, Read([*map(address, ages_s)], len(PAGE))).pages == [PAGE] * len(ages_s)
    dates_s = [(tmp_path / "new" / address(age_s).name).stat().st_mtime for age_s in ages_s]
    assert [round(time.time() - date_s, -3) for date_s in dates_s] == ages_s


def test_a_full_disk_keeps_the_newest_of_both_and_claims_none_that_it_would_delete(tmp_path):
    old = disk(tmp_path / "old", [1000, 3000, 4000, 6000, 7000, 8000])
    new = disk(tmp_path / "new", [2000, 5000, 9000])

    assert len(inherit(old, new, 3 * FILE_BYTES)) == 3

    assert {name for name, *_ in new.list()} == {address(age_s).name for age_s in (1000, 2000, 3000)}


def test_a_file_that_is_gone_or_torn_is_passed_over(tmp_path):
    old, new = disk(tmp_path / "old", [1000, 2000]), Folder(tmp_path / "new")
    old.write(address(1000).name, b"torn")
    inherit(old, new)
    assert [name for name, *_ in new.list()] == [address(2000).name]


@pytest.mark.parametrize(
    ("name", "age_s"),
    [
        ("../key.pem", 0),
        (f"{address(0).name}\n", 0),
        *((address(0).name, age_s) for age_s in (-1, math.nan, 2 * EXPIRY_S)),
    ],
)
def test_a_name_or_an_age_that_no_file_has_is_refused(name, age_s):
    for bequest in (Bequest(0, offered=((name, age_s),)), Bequest(0, files=((name, age_s, b""),))):
        with pytest.raises(ProtocolError):
            wire.decode(wire.encode(bequest))


def test_a_predecessor_cannot_push_files_or_keep_its_heir_asking(tmp_path):
    heir, claims = Heir(listed(Folder(tmp_path)), name_prefix(SCOPE), 0, 0), list[Claim]()
    while not heir.is_done:
        claims += heir.outgoing(0)
        heir.receive(Bequest(claims[-1].turn, files=((address(0).name, 0, bytes(28)),)), 0)

    assert len(claims) == MAX_OFFERED_FILES // MAX_FILES_AT_ONCE and not any(claim.wanted for claim in claims)


def test_a_predecessor_that_answers_a_day_late_is_not_believed(tmp_path):
    heir = Heir(listed(Folder(tmp_path)), name_prefix(SCOPE), 0, 0)
    [claim] = heir.outgoing(0)
    assert heir.outgoing(heir.wake_s) == [claim] and not heir.outgoing(EXPIRY_S)

    heir.receive(Bequest(claim.turn, offered=((address(0).name, 0),)), EXPIRY_S)

    assert heir.is_done and heir.wake_s == math.inf
