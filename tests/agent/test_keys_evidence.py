"""A missing line deletes a key only if the text's author had it, and only a new text brings one back."""

import asyncio
import errno
import fcntl
import os
import sys
import time
from pathlib import Path
from unittest.mock import Mock, patch

import pytest

from relay.agent.key_sharing import LACKED_S, Contents, WatchedKeys
from relay.agent.state_folder import StateFolder
from relay.control.joining.keyring import Key, Keyring, digest_of, parse
from relay.control.joining.keys_file import NOTE, Flaw, KeysFile, Kind
from relay.control.joining.roster import Gateway, Roster
from relay.gateway.keys import ensure_keys
from relay.options import ApiOptions
from tests.agent.keys_files import (
    BOTH,
    Copy,
    folder_of_last_version,
    gossiper_of,
    pair,
    start_among_others,
    takes_a_key_deleted_after_its_return,
    without,
    write,
)

LINES = 60  # At three a second, these take far longer than `LACKED_S`.


def start(folder: StateFolder, own: Path) -> tuple[set[str], list[str]]:
    """Returns the keys that `serve --api-keys` then shares, and what it says."""
    said, gossiper = list[str](), gossiper_of(folder)
    files = {Kind.SERVE: own, Kind.STATE: folder.api_keys}
    for keys in [WatchedKeys(path, kind, folder, gossiper, said.append) for kind, path in files.items()]:
        keys.begin()
    return set(gossiper.roster.api_keys.shared), said


def test_one_file_is_never_an_edit_of_another(tmp_path: Path) -> None:
    folder = StateFolder(tmp_path / "state")
    start(folder, real := write(tmp_path / "real", BOTH, 1))

    keys, said = start(folder, write(tmp_path / "trial", "first alice\nthird carol\n", 2))
    assert keys == {"first", "second", "third"}
    assert "still take 1 that it lacks" in str(said)

    assert start(folder, write(real, "first alice\n", 3)) == ({"first", "third"}, [])


@pytest.mark.parametrize(
    ("text", "at_s", "keys"),
    [
        ("first alice\n", 3, {"first"}),
        ("new alice\nnewer bob\n", 3, {"new", "newer"}),
        ("first alice\n", 1, {"first", "second"}),  # The other was added later, on another gateway.
        ("trial carol\n", 3, {"first", "second", "trial"}),
    ],
)
def test_an_edit_of_an_operators_file_during_the_upgrade_counts(
    tmp_path: Path, text: str, at_s: int, keys: set[str]
) -> None:
    folder = StateFolder(tmp_path / "state")
    folder.save_roster(Roster(api_keys=Keyring(2000, BOTH)))

    assert start(folder, write(tmp_path / "own", text, at_s))[0] == keys


@pytest.mark.parametrize("earlier", [None, "", "first alice\n"])
def test_a_copy_at_another_path_brings_no_key_back(tmp_path: Path, earlier: str | None) -> None:
    folder, copy = StateFolder(tmp_path / "state"), tmp_path / "copy"
    start(folder, own := write(tmp_path / "own", BOTH, 1))
    write(folder.api_keys, "first alice\n", folder.api_keys.stat().st_mtime + 0.001)
    assert start(folder, own)[0] == {"first"}
    if earlier is not None:
        start(folder, write(copy, earlier, time.time() + 1))

    keys, said = start(folder, write(copy, BOTH + "# Edited.\n" * (not earlier), time.time() + 2))

    assert keys == {"first"} and "stays deleted" in str(said)
    assert start(folder, write(copy, without(copy.read_text(), NOTE), time.time() + 3))[0] == set(parse(BOTH))


def test_a_clock_that_is_set_back_holds_up_no_deletion(tmp_path: Path) -> None:
    folder = StateFolder(tmp_path / "state")
    start(folder, own := write(tmp_path / "own", BOTH, time.time() + 10**6))

    assert start(folder, write(own, "first alice\n", time.time() + 10**5))[0] == {"first"}


@pytest.mark.parametrize("kind", [Kind.STATE, Kind.SERVE])
def test_a_file_that_never_rests_is_still_followed(tmp_path: Path, kind: Kind) -> None:
    gossiper = gossiper_of(folder := StateFolder(tmp_path))
    keys = WatchedKeys(write(folder.api_keys, BOTH, 1), kind, folder, gossiper, print)
    keys.begin()

    text = "first alice\n"
    for step in range(30):
        write(folder.api_keys, text := f"{text}key-{step} user-{step}\n", 2 + step)
        keys.look(10 + (elapsed_s := 0.3 * step))
        if elapsed_s > 0.5:
            assert set(keys.tenants.values()) == set(parse(text).values())
        assert gossiper.roster.api_keys.record("second").is_deleted == (elapsed_s > LACKED_S)


def test_a_file_that_is_slowly_built_again_loses_no_key(tmp_path: Path) -> None:
    gossiper, lines = gossiper_of(folder := StateFolder(tmp_path)), [f"key-{n} user\n" for n in range(LINES)]
    keys = WatchedKeys(write(folder.api_keys, "".join(lines), 1), Kind.STATE, folder, gossiper, print)
    keys.begin()

    for step in range(LINES + 4):
        write(folder.api_keys, "".join(lines[:step]), 2 + min(step, LINES))
        keys.look(10 + 0.3 * step)

    assert len(keys.tenants) == len(gossiper.roster.api_keys.shared) == LINES


class FullFolder(StateFolder):
    def save_roster(self, roster: Roster) -> None:
        raise OSError("No space left on device")


def test_a_deletion_is_shared_though_there_is_no_room_to_save_it(tmp_path: Path) -> None:
    start(StateFolder(tmp_path / "state"), own := write(tmp_path / "own", BOTH, 1))
    write(own, "first alice\nthird carol\n", 2)

    assert start(FullFolder(tmp_path / "state"), own)[0] == {"first"}
    assert start(StateFolder(tmp_path / "state"), own)[0] == {"first", "third"}


def test_a_backup_deletes_nothing_on_a_disk_that_never_held_it() -> None:
    theirs, _ = pair()
    theirs.save(BOTH + "third carol\n")
    ours = Copy(taken=KeysFile(known=theirs.keys), now_ns=10)
    ours.hear(theirs)

    assert ours.save(BOTH, written_ns=5) == Flaw.OLDER
    assert ours.keys == theirs.keys


def test_a_backup_from_the_last_version_neither_deletes_nor_brings_back(tmp_path: Path) -> None:
    ours = folder_of_last_version(tmp_path / "state", 2, BOTH)
    for _ in "before any edit", "and after one":
        keys = ours.keys

        assert ours.save("first alice\nleaked eve\n", written_ns=10**6) == Flaw.OLDER
        assert ours.keys == keys
        ours.save(ours.hear(Copy()) + "third carol\n")


def test_an_edit_that_is_cut_just_before_a_line_break_deletes_nothing() -> None:
    ours, _ = pair()

    assert ours.save("# Edited.\nfirst alice") == Flaw.UNFINISHED
    assert ours.keys.shared == parse(BOTH)


@pytest.mark.parametrize("kind", Kind)
def test_a_byte_order_mark_is_no_part_of_a_key(kind: Kind) -> None:
    ours, _ = pair(kind)
    keys = ours.keys

    for text in "\ufeff" + BOTH, "\ufeff", "\ufeff# Ours.\n" + BOTH, BOTH:
        ours.save(text)
        assert (ours.keys, ours.taken.listed) == (keys, parse(BOTH))


@pytest.mark.parametrize("has_version", [False, True])
@pytest.mark.parametrize(
    ("old", "new"),
    [("first", "mine me\nfirst"), ("first alice\n", ""), ("first", "rotated"), ("alice", "anne")],
)
@pytest.mark.parametrize(("theirs_old", "theirs_new"), [("second", "late bob\nsecond"), ("bob", "robert")])
def test_an_editor_that_was_open_meanwhile_changes_only_its_own_lines(
    has_version: bool, old: str, new: str, theirs_old: str, theirs_new: str
) -> None:
    ours, theirs = pair()
    theirs.save(text := BOTH + "# Ours.\n" + "third carol\n" * has_version)
    ours.save(BOTH + "# Ours.\n")
    buffer = ours.hear(theirs)
    theirs.save(text := text.replace(theirs_old, theirs_new))
    ours.hear(theirs)

    for _ in range(2):
        ours.save(buffer.replace(old, new))
        assert parse(ours.hear(theirs)) == parse(text.replace(old, new))


@pytest.mark.parametrize("is_joiner", [False, True])
@pytest.mark.parametrize("keeps_the_rest", [False, True])
@pytest.mark.parametrize("prefix", ["relay-", "rotated-"])
def test_nor_does_one_on_a_file_that_relay_has_just_made_delete_the_first_key_to_arrive(
    tmp_path: Path, is_joiner: bool, keeps_the_rest: bool, prefix: str
) -> None:
    ensure_keys(ApiOptions(host="0.0.0.0"), tmp_path / "keys", print)
    founder, joiner = Copy(), Copy()
    founder.save((tmp_path / "keys").read_text())
    joiner.hear(founder)
    ours, theirs = (joiner, founder) if is_joiner else (founder, joiner)
    buffer = ours.taken.text
    theirs.save(theirs.taken.text * keeps_the_rest + "late bob\n")
    ours.hear(theirs)

    ours.save(buffer.replace("relay-", prefix))
    assert "late" in ours.keys.shared

    ours.save(without(ours.hear(theirs), "late"))
    assert "late" not in ours.keys.shared


@pytest.mark.parametrize("more", ["", "rotated carol\n"])
def test_an_editor_that_was_opened_afterwards_deletes_another_gateways_key(more: str) -> None:
    ours, theirs = pair()
    for text in BOTH + "third carol\n", BOTH + "third carol\nfourth dan\n", BOTH + "third carol\n":
        theirs.save(text)
        ours.hear(theirs)

    ours.save(without(ours.hear(theirs), "third") + more)

    assert ours.keys.shared == parse(BOTH + more)


@pytest.mark.parametrize("text", [BOTH, "# Nobody.\n", "fresh alice\n"])
def test_so_does_a_text_that_is_written_whole(text: str) -> None:
    ours, theirs = pair()
    theirs.save(BOTH + "third carol\n")
    ours.hear(theirs)

    ours.save(text)

    assert ours.keys.shared == parse(text)


def test_a_plain_copy_with_an_earlier_version_line_deletes_no_key_that_arrived_since() -> None:
    ours, theirs = pair()
    theirs.save(BOTH + "third carol\n")
    backup = ours.hear(theirs)
    theirs.save(BOTH + "third carol\nfourth dan\n")
    ours.hear(theirs)

    ours.save(backup)

    assert ours.keys == theirs.keys


@pytest.mark.parametrize("kind", [Kind.SERVE, Kind.JOIN])
@pytest.mark.parametrize("is_deleted_here", [False, True])
def test_taking_out_the_note_brings_a_key_back_and_a_tools_usual_text_never_does(
    kind: Kind, is_deleted_here: bool
) -> None:
    ours, other = pair(kind)
    for _ in "once", "and again":
        other.hear(ours)
        if is_deleted_here or kind == Kind.JOIN:
            ours.save(without(ours.taken.text, "second"))
        else:
            other.save("first alice\n")
        for _ in range(3):
            ours.hear(other)
            ours.save(BOTH)
            assert ours.keys.record("second").is_deleted

        ours.save(without(ours.hear(other), NOTE))

        assert not ours.keys.record("second").is_deleted


@pytest.mark.parametrize(
    ("flawed", "then", "keys"),
    [
        ("first alice\n", "first alice\nfourth dan\n", {"first", "second", "third", "fourth"}),
        ("first alice\n", "first alice\n", {"first", "second", "third"}),
        ("first alice\n", "fourth dan\n", {"second", "third", "fourth"}),
        ("", "fourth dan\n", {"first", "second", "third", "fourth"}),
        ("first alice\nsecond b", "first alice\nsecond bob\n", {"first", "second", "third"}),
        ("first alice\n\0\0", "first alice\nfourth dan\n", {"first", "second", "third", "fourth"}),
        ("", "first alice\nthird carol\n", {"first", "third"}),
        ("", "# Nobody.\n", set()),
        ("", "new alice\nnewer bob\nnewest carol\n", {"new", "newer", "newest"}),
        ("second bob\n", "second bob\n", {"second"}),  # From a machine whose clock is behind, and touched.
        ("second bob\n", "second bob\nfourth dan\n", {"first", "second", "third", "fourth"}),
        ("first alice", "first alice\n", {"first"}),
    ],
)
def test_an_edit_of_a_flawed_file_deletes_only_what_its_author_had(
    tmp_path: Path, flawed: str, then: str, keys: set[str]
) -> None:
    folder, own = StateFolder(tmp_path / "state"), tmp_path / "own"
    start(folder, write(own, "first alice\n", 1))
    start(folder, write(own, BOTH + "third carol\n", 3))
    start(folder, write(own, flawed, 1 if flawed.endswith("\n") else 4))

    assert start(folder, write(own, then, 5))[0] == keys
    assert start(folder, write(own, then + "# Later.\n", 6))[0] == keys


@pytest.mark.parametrize("was_upgraded", [False, True])
def test_a_disk_from_before_the_upgrade_asks_whether_it_has_been_made(
    tmp_path: Path, was_upgraded: bool
) -> None:
    first, restored, own = StateFolder(tmp_path / "first"), StateFolder(tmp_path / "copy"), tmp_path / "own"
    other = Gateway(1, "b:1", "https://b:2")
    for folder in first, restored:
        folder.save_roster(Roster(gateways={"b": other}, api_keys=Keyring(2000, BOTH)))
    if was_upgraded:
        start_among_others(first, write(own, "first alice\n", 1), first.roster)
    write(own, "first alice\nthird carol\n", 3)
    start(restored, own)  # It is killed before it has caught up.

    keys = start_among_others(restored, own, first.roster)

    assert keys == {"first", "third"} | ({"second"} if was_upgraded else set())


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux tells of writers")
@pytest.mark.parametrize("is_made_anew", [False, True])
def test_a_slow_writer_of_another_users_file_deletes_only_what_it_leaves_out(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_made_anew: bool
) -> None:
    monkeypatch.setattr(fcntl, "fcntl", Mock(side_effect=PermissionError(errno.EACCES, "not the owner")))
    gossiper = gossiper_of(folder := StateFolder(tmp_path / "state"))
    own = write(tmp_path / "own", BOTH + "third carol\n", 1)
    keys = WatchedKeys(own, Kind.SERVE, folder, gossiper, print)
    keys.begin()
    if is_made_anew:
        own.unlink()

    with own.open("w") as file:
        for now_s, line in enumerate(BOTH.splitlines(), 1):
            print(line, file=file, flush=True)
            for look_s in now_s, now_s + 0.9:
                keys.look(look_s)
            assert len(gossiper.roster.api_keys.shared) == 3
    keys.look(10)

    assert gossiper.roster.api_keys.shared == parse(BOTH)


def test_a_writer_who_finishes_just_after_a_look_loses_no_key(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    gossiper = gossiper_of(folder := StateFolder(tmp_path / "state"))
    keys = WatchedKeys(own := write(tmp_path / "own", BOTH, 1), Kind.SERVE, folder, gossiper, print)
    keys.begin()
    half = Contents.of(write(own, "first alice\n", 2))
    keys.look(1)
    monkeypatch.setattr(Contents, "of", Mock(side_effect=[half, Contents.of(write(own, BOTH, 3))]))

    keys.look(2)

    assert gossiper.roster.api_keys.shared == parse(BOTH)


@pytest.mark.parametrize("kind", [Kind.STATE, Kind.SERVE])
def test_a_deletion_holds_though_its_gateway_missed_the_keys_return(tmp_path: Path, kind: Kind) -> None:
    assert not takes_a_key_deleted_after_its_return(tmp_path, kind)


def test_an_image_that_still_has_the_last_version_changes_no_key(tmp_path: Path) -> None:
    folder = StateFolder(tmp_path / "state")
    folder.save_roster(Roster(api_keys=Keyring(2000, BOTH)))
    WatchedKeys(write(folder.api_keys, BOTH, 2), Kind.STATE, folder, gossiper_of(folder), print).begin()

    ours, images = folder.roster.api_keys, Keyring(3000, "first alice\nleaked carol\n")

    assert ours.merge(images).shared == images.merge(ours).shared == parse(BOTH)


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux swaps files")
def test_an_edit_at_the_last_moment_before_a_rewrite_is_kept(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    gossiper = gossiper_of(folder := StateFolder(tmp_path))
    keys = WatchedKeys(write(folder.api_keys, BOTH, 1), Kind.STATE, folder, gossiper, print)
    keys.begin()
    (theirs := Copy()).save("third carol\n")
    gossiper.merge(Roster(api_keys=theirs.keys))
    read, draft = Contents.of, tmp_path / ".api-keys-next"

    def read_and_be_overtaken(path: Path) -> Contents:
        contents = read(path)
        if path == folder.api_keys and draft.exists() and contents.text == BOTH:
            write(tmp_path / "edited", "first alice\n", 2).replace(path)
        return contents

    monkeypatch.setattr(Contents, "of", read_and_be_overtaken)
    for now_s in 1, 2, 3:
        keys.look(now_s)

    assert gossiper.roster.api_keys.shared.keys() == {"first", "third"}


def test_a_workers_copy_from_an_upgrade_that_was_undone_changes_no_key(tmp_path: Path) -> None:
    (folder := StateFolder(tmp_path)).save_roster(Roster(api_keys=Keyring(3000, BOTH)))
    first_try = Keyring(2000, "leaked carol\n", is_upgraded=True, is_final=True)

    asyncio.run(gossiper_of(folder).hear_say(Roster(api_keys=first_try), "worker"))

    assert folder.roster.api_keys == Keyring(3000, BOTH)


def test_a_deletion_that_waited_for_room_does_not_undo_a_later_return(tmp_path: Path) -> None:
    gossiper, theirs = gossiper_of(folder := StateFolder(tmp_path)), Copy(Kind.SERVE)
    keys = WatchedKeys(write(folder.api_keys, BOTH, 1), Kind.STATE, folder, gossiper, print)
    keys.begin()
    for text in BOTH, "first alice\n", BOTH + "# Again.\n":
        theirs.save(text)

    with patch.object(StateFolder, "save_roster", side_effect=OSError(errno.ENOSPC, "no room")):
        write(folder.api_keys, "first alice\n", 2)
        for now_s in 1, 2:
            keys.look(now_s)
        assert "second" not in gossiper.roster.api_keys.shared
        gossiper.hear(Mock(roster=Roster(api_keys=theirs.keys)))
        write(folder.api_keys, "first alice\nthird carol\n", 3)
        for now_s in 3, 4:
            keys.look(now_s)
    keys.look(5)

    assert gossiper.roster.api_keys.shared.keys() == {"first", "second", "third"}


def test_the_only_key_can_be_replaced_by_way_of_an_empty_file(tmp_path: Path) -> None:
    folder, own = StateFolder(tmp_path / "state"), tmp_path / "own"
    for at_s, text in enumerate(["leaked\n", ""], 1):
        start(folder, write(own, text, at_s))

    assert start(folder, write(own, "new\n", 3))[0] == {"new"}


def test_any_gateway_that_is_level_makes_the_deletions_of_the_upgrade(tmp_path: Path) -> None:
    serves, other = StateFolder(tmp_path / "serve"), StateFolder(tmp_path / "other")
    for folder in serves, other:
        folder.save_roster(
            Roster(gateways={"b": Gateway(1, "b:1", "https://b:2")}, api_keys=Keyring(2000, BOTH))
        )
    start(serves, write(tmp_path / "own", "first alice\n", 3))  # It is never level.

    assert start_among_others(other, write(other.api_keys, BOTH, 2), serves.roster, Kind.STATE) == {"first"}


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux tells of writers")
def test_another_users_file_is_not_open_for_having_been_cut(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(fcntl, "fcntl", Mock(side_effect=PermissionError(errno.EACCES, "not the owner")))
    gossiper = gossiper_of(folder := StateFolder(tmp_path / "state"))
    keys = WatchedKeys(own := write(tmp_path / "own", BOTH, 1), Kind.SERVE, folder, gossiper, print)
    keys.begin()

    os.truncate(own, len("first alice\n"))
    for now_s in 1, 2:
        keys.look(now_s)

    assert gossiper.roster.api_keys.shared.keys() == {"first"}


def test_a_key_that_is_listed_again_during_the_upgrade_stays(tmp_path: Path) -> None:
    folder, own = StateFolder(tmp_path / "state"), tmp_path / "own"
    folder.save_roster(Roster(gateways={"b": Gateway(1, "b:1", "https://b:2")}, api_keys=Keyring(2000, BOTH)))
    start(folder, write(own, "first alice\n", 3))

    assert start_among_others(folder, write(own, BOTH, 4), folder.roster) == {"first", "second"}


def test_but_a_backup_that_lists_it_undoes_no_deletion_that_the_others_have(tmp_path: Path) -> None:
    folder, own = StateFolder(tmp_path / "state"), tmp_path / "own"
    folder.save_roster(Roster(gateways={"b": Gateway(1, "b:1", "https://b:2")}, api_keys=Keyring(2000, BOTH)))
    deleted = Keyring(records={digest_of("second"): Key().deleted()}, is_upgraded=True)
    theirs = folder.roster.merge(Roster(api_keys=deleted))
    start(folder, write(own, "first alice\n", 4))

    assert start_among_others(folder, write(own, BOTH, 3), theirs) == {"first"}
