"""Only a whole, new text of a keys file deletes a key, and no old one brings a key back."""

import os
from pathlib import Path

import pytest

from relay.agent.state_folder import StateFolder
from relay.agent.writers import is_remote
from relay.control.joining.arrivals import VERSION
from relay.control.joining.keyring import parse
from relay.control.joining.keys_file import Flaw, Kind
from relay.control.joining.roster import Roster
from relay.gateway.keys import ensure_keys
from relay.options import ApiOptions
from tests.agent.keys_files import BOTH, Copy, folder_of_last_version, pair, without


def test_edits_on_gateways_that_are_out_of_touch_both_hold() -> None:
    ours, theirs = pair()
    ours.save("# Mine.\nfirst carol\n")
    theirs.save(BOTH + "third\n")

    assert without(ours.hear(theirs), VERSION) == "# Mine.\nfirst carol\nthird\n"
    assert without(theirs.hear(ours), VERSION) == "third\nfirst carol\n"


@pytest.mark.parametrize("kind", Kind)
def test_a_file_that_is_cut_within_any_line_changes_nothing(kind: Kind) -> None:
    cuts = [BOTH[:length] for length in range(len(BOTH)) if not BOTH[:length].endswith("\n")]
    for text in [*cuts, *(cut + "\0" * 5 for cut in cuts), BOTH + "relay-", BOTH + "third oper"]:
        ours, _ = pair(kind)
        keys = ours.keys

        assert ours.save(text)
        assert (ours.keys, ours.taken.listed) == (keys, {"first": "alice", "second": "bob"})


def test_a_line_counts_once_it_is_finished() -> None:
    ours, _ = pair()

    ours.save("first alice\nthird carol\nfou")
    assert ours.keys.shared.keys() == {"first", "second", "third"}
    ours.save("first alice\nthird carol\nfourth dan\n")
    assert ours.keys.shared.keys() == {"first", "third", "fourth"}


def test_a_tool_that_never_ends_its_last_line_is_believed() -> None:
    ours = Copy(Kind.SERVE)

    assert [ours.save(text) for text in ("first", "second", "seco")] == [None, None, Flaw.TORN]
    assert ours.keys.shared == {"second": ""}


@pytest.mark.parametrize("kind", [Kind.STATE, Kind.SERVE])
def test_an_earlier_copy_of_the_file_neither_deletes_nor_brings_back(kind: Kind) -> None:
    ours, _ = pair(kind)
    written_ns = ours.now_ns
    ours.save("first alice\nthird carol\n")

    assert ours.save(BOTH, written_ns) == Flaw.OLDER
    assert ours.keys.shared.keys() == {"first", "third"}
    ours.save(BOTH)
    assert "second" not in ours.keys.shared


@pytest.mark.parametrize("kind", [Kind.STATE, Kind.SERVE])
@pytest.mark.parametrize(
    "text",
    [BOTH + "third carol", BOTH + "t" * 32, BOTH + "# Done.", "second bob", "first alice\nrotated bob"],
)
def test_an_editor_need_not_end_a_last_line_that_is_plainly_whole(kind: Kind, text: str) -> None:
    ours, _ = pair(kind)

    assert ours.save(text) is None
    assert ours.keys.shared == parse(text)


@pytest.mark.parametrize("kind", [Kind.STATE, Kind.SERVE])
def test_a_new_text_that_is_cut_within_any_line_deletes_nothing(kind: Kind) -> None:
    text = "third carol\nfourth alice\n" + BOTH
    for length in (each for each in range(len(text)) if "\n" not in text[max(each - 1, 0) : each + 1]):
        ours, _ = pair(kind)

        ours.save(text[:length])

        assert parse(BOTH).items() <= ours.keys.shared.items() <= parse(text).items()


def test_a_write_that_stopped_with_a_block_deletes_nothing_though_a_line_ends_there() -> None:
    ours, lines = Copy(), [f"relay-{number:050} tenant\n" for number in range(100)]
    ours.save("".join(lines[1:]))

    assert ours.save("".join(lines)[:4096]) == Flaw.TORN
    assert len(ours.keys.shared) == 100


@pytest.mark.parametrize("kind", [Kind.STATE, Kind.SERVE])
def test_a_backup_from_before_a_key_was_replaced_does_not_delete_the_new_one(kind: Kind) -> None:
    ours, _ = pair(kind)
    ours.save("first alice\nthird bob\n")

    assert ours.save(BOTH) == Flaw.OLDER
    assert ours.keys.shared.keys() == {"first", "third"}


@pytest.mark.parametrize(("kind", "written_ns"), [(Kind.SERVE, 1), (Kind.JOIN, 1), (Kind.JOIN, 100)])
def test_an_old_file_that_a_gateway_is_newly_given_brings_no_key_back(
    tmp_path: Path, kind: Kind, written_ns: int
) -> None:
    ours, folder = pair()[0], StateFolder(tmp_path)
    ours.save("first alice\n")
    folder.save_roster(Roster(api_keys=ours.keys))
    folder.save_keys_file(Kind.STATE, ours.taken)

    edit = folder.keys_file(kind).edit(BOTH, written_ns, kind)

    assert edit.refused == ["bob"]
    assert ours.keys.merge(edit.change).record("second").is_deleted


def test_a_text_that_was_written_before_a_deletion_does_not_undo_it() -> None:
    ours, _ = pair(Kind.SERVE)
    written_ns = ours.now_ns
    ours.save("first alice\n")

    ours.save("# Never read here.\n" + BOTH, written_ns)

    assert "second" not in ours.keys.shared


def test_a_lease_says_nothing_of_writers_on_a_file_system_that_is_shared() -> None:
    mounts = (
        "30 1 8:1 / / rw shared:1 - ext4 /dev/sda1 rw\n"
        "41 30 0:52 / /home rw shared:9 master:2 - nfs4 store:/home rw\n"
        "42 30 0:5 / /run rw - tmpfs tmpfs rw\n"
    )
    devices = os.makedev(8, 1), os.makedev(0, 52), os.makedev(0, 5)

    assert [is_remote(device, mounts) for device in devices] == [False, True, False]


def test_an_editors_old_buffer_does_not_bring_a_key_back() -> None:
    ours, theirs = pair()
    theirs.save("first alice\n")
    ours.hear(theirs)

    ours.save(BOTH + "third carol\n")

    assert ours.hear(theirs) == "first alice\nthird carol\n"


@pytest.mark.parametrize(
    "steps", [["first alice\nnew bob\n"], [BOTH + "new bob\n", "first alice\nnew bob\n"]]
)
def test_nor_does_it_delete_the_key_that_replaced_that_one(steps: list[str]) -> None:
    theirs, ours = pair()
    for text in steps:
        theirs.save(text)
        ours.hear(theirs)

    for _ in range(2):
        ours.save("second bob\nthird carol\n")
        assert without(ours.hear(theirs), VERSION) == "third carol\nnew bob\n"

    ours.save("third carol\n")
    assert ours.keys.shared == {"third": "carol"}


def test_a_tool_that_still_lists_a_deleted_key_deletes_any_that_it_has_listed() -> None:
    theirs, ours = pair()
    theirs.save("first alice\nnew bob\n")
    ours.hear(theirs)

    for text in (BOTH + "new bob\n", "# Again.\n" + BOTH):
        ours.save(text)
        ours.hear(theirs)

    assert ours.keys.shared == {"first": "alice"}


def test_an_operators_own_file_brings_a_key_back_only_if_it_is_written_anew() -> None:
    ours, theirs = pair(Kind.SERVE)
    theirs.save("first alice\n")
    noted = ours.hear(theirs)
    assert noted.startswith(BOTH + "# ")

    ours.save(noted + "third carol\n")
    assert "second" not in ours.keys.shared
    ours.save(BOTH + "third carol\n")
    assert "second" in theirs.hear(ours)


def test_a_joiners_own_file_shares_its_deletions_and_no_key() -> None:
    ours, theirs = pair(Kind.JOIN)
    ours.save("first alice\n")

    assert theirs.hear(ours) == ""
    assert theirs.keys.record("second").is_deleted


def test_state_folders_of_the_last_version_keep_every_key_and_no_deleted_one(tmp_path: Path) -> None:
    behind = folder_of_last_version(tmp_path / "behind", 1, BOTH + "deleted eve\n")
    latest = folder_of_last_version(tmp_path / "latest", 2, BOTH + "alone")
    behind.save(BOTH + "deleted eve\nunshared dan\n")
    latest.save("")

    assert without(latest.hear(behind), VERSION) == BOTH + "alone\nunshared dan\n"
    assert without(behind.hear(latest), VERSION) == BOTH + "unshared dan\nalone\n"


@pytest.mark.parametrize(("written_ms", "is_shared"), [(1, False), (3, True)])
def test_an_upgrade_does_not_share_again_what_another_gateway_had_deleted(
    tmp_path: Path, written_ms: int, is_shared: bool
) -> None:
    ours = folder_of_last_version(tmp_path / "state", 2, "first alice\n")
    ours.kind, ours.taken = Kind.SERVE, StateFolder(tmp_path / "state").keys_file(Kind.SERVE)

    ours.save(BOTH, written_ms * 10**6)

    assert ("second" in ours.keys.shared) == is_shared
    assert ours.taken.listed == parse(BOTH)


def test_a_damaged_roster_is_only_an_old_one(tmp_path: Path) -> None:
    (tmp_path / "roster.json").write_bytes(b'{"machines": {\0\0')

    assert StateFolder(tmp_path).roster == Roster()


def test_keys_are_printed_when_they_are_made_and_never_again(tmp_path: Path) -> None:
    first, second = list[str](), list[str]()
    for said in first, second:
        ensure_keys(ApiOptions(host="0.0.0.0"), tmp_path / "keys", said.append)
    keys = without((tmp_path / "keys").read_text(), VERSION).split()[::2]

    assert [[key in str(said) for key in keys] for said in (first, second)] == [[True] * 2, [False] * 2]


@pytest.mark.parametrize("before", ["first acme\n", "first acme\nsecond acme-corp\n"])
def test_a_line_that_is_cut_within_its_tenants_name_gives_the_key_to_no_other_tenant(before: str) -> None:
    ours, text = Copy(), "first acme\nsecond acme-corp\n"
    ours.save(before)

    assert ours.save(text + "third acme") == Flaw.UNFINISHED
    assert "third" not in ours.keys.shared
