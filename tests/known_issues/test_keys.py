"""Texts of a keys file that an operator may or may not have meant, and that are taken as meant."""

from pathlib import Path

from relay.control.joining.keyring import parse
from relay.control.joining.keys_file import Kind
from tests.agent.keys_files import BOTH, folder_of_last_version, pair, takes_a_key_deleted_after_its_return
from tests.known_issues.marks import known_issue


@known_issue(
    "L1: a file that has lost whole lines, or a plain copy of a backup, deletes the keys that it lacks"
)
def test_a_backup_that_is_copied_back_with_the_present_time_deletes_no_key() -> None:
    ours, _ = pair()
    ours.save(BOTH + "third carol\n")

    ours.save(BOTH)

    assert "third" in ours.keys.shared


@known_issue("L1: a new text of an operator's own file brings back a deleted key that it lists")
def test_a_tool_that_writes_the_whole_file_does_not_undo_another_gateways_deletion() -> None:
    ours, theirs = pair(Kind.SERVE)
    theirs.save("first alice\n")
    ours.hear(theirs)

    ours.save(BOTH + "third carol\n")

    assert "second" not in ours.keys.shared


@known_issue(
    "L7: Relay 0.3 recorded no deletions, so a plain copy of a backup from then brings its keys back"
)
def test_a_plain_copy_of_a_backup_does_not_undo_a_deletion_under_the_last_version(tmp_path: Path) -> None:
    ours = folder_of_last_version(tmp_path / "state", 2, BOTH)

    ours.save(BOTH + "leaked eve\n")

    assert "leaked" not in ours.keys.shared


@known_issue("L7: an editor's text without a version line can look just like one that was written whole")
def test_an_editor_on_a_file_with_no_version_line_deletes_no_key_that_arrived_meanwhile() -> None:
    ours, theirs = pair()
    buffer = ours.taken.text
    theirs.save(theirs.taken.text + "third carol\n")
    ours.hear(theirs)

    ours.save(buffer)

    assert "third" in ours.keys.shared


@known_issue("L14: a deletion in a joiner's own file is lost if it was off while that key was brought back")
def test_a_joiners_deletion_holds_though_it_missed_the_keys_return(tmp_path: Path) -> None:
    assert not takes_a_key_deleted_after_its_return(tmp_path, Kind.JOIN)


@known_issue("L14: so is a deletion on any gateway that is cut off while that key is brought back")
def test_a_deletion_holds_though_its_gateway_was_cut_off_at_the_keys_return() -> None:
    theirs, ours = pair(Kind.SERVE)
    for text in "first alice\n", BOTH + "# Again.\n":
        theirs.save(text)

    ours.save("first alice\n")

    assert "second" not in parse(ours.hear(theirs))


@known_issue("L1: a new last line that is cut within its tenant's name counts")
def test_a_key_is_not_taken_under_half_of_its_tenants_name() -> None:
    ours, _ = pair()

    ours.save(BOTH + "third car")

    assert "third" not in ours.keys.shared
