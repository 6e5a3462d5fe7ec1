"""Texts of a keys file that an operator may or may not have meant, and that are taken as meant."""

from relay.control.joining.keys_file import Kind
from tests.agent.test_keys_file import BOTH, pair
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
