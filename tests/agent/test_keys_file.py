"""Only a whole, new text of a keys file deletes a key, and no old one brings a key back."""

from dataclasses import dataclass, field
from pathlib import Path

import msgspec
import pytest

from relay.agent.state_folder import StateFolder
from relay.control.joining.keyring import Keyring
from relay.control.joining.keys_file import Flaw, KeysFile, Kind
from relay.control.joining.roster import Roster
from relay.gateway.keys import ensure_keys
from relay.options import ApiOptions

BOTH = "first alice\nsecond bob\n"


@dataclass
class Copy:
    """One gateway's."""

    kind: Kind = Kind.STATE
    taken: KeysFile = field(default_factory=KeysFile)
    keys: Keyring = field(default_factory=Keyring)
    now_ns: int = 1

    def save(self, text: str, written_ns: int | None = None) -> Flaw | None:
        self.now_ns += 1
        edit = self.taken.edit(text, written_ns or self.now_ns, self.kind)
        self.taken, self.keys = edit.taken, self.keys.merge(edit.change)
        return edit.flaw

    def hear(self, other: "Copy") -> str:
        """Returns what its file then says."""
        self.keys, taken = self.keys.merge(other.keys), self.taken
        text = taken.rewritten(self.keys) if self.kind == Kind.STATE else taken.text + taken.notes(self.keys)
        self.taken = taken.holding(text, self.now_ns, self.keys)
        return text


def pair(kind: Kind = Kind.STATE) -> tuple[Copy, Copy]:
    ours, theirs = Copy(kind), Copy()
    ours.save(BOTH)
    theirs.hear(ours)
    return ours, theirs


def test_edits_on_gateways_that_are_out_of_touch_both_hold() -> None:
    ours, theirs = pair()
    ours.save("# Mine.\nfirst carol\n")
    theirs.save(BOTH + "third\n")

    assert ours.hear(theirs) == "# Mine.\nfirst carol\nthird\n"
    assert theirs.hear(ours) == "third\nfirst carol\n"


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


def test_an_editors_old_buffer_does_not_bring_a_key_back() -> None:
    ours, theirs = pair()
    theirs.save("first alice\n")
    ours.hear(theirs)

    ours.save(BOTH + "third carol\n")

    assert ours.hear(theirs) == "first alice\nthird carol\n"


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


def folder_of_last_version(path: Path, stamp: int, text: str) -> Copy:
    path.mkdir()
    (path / "roster.json").write_bytes(msgspec.json.encode({"api_keys": {"stamp": stamp, "text": text}}))
    folder = StateFolder(path)
    return Copy(Kind.STATE, folder.keys_file(Kind.STATE), folder.roster.api_keys)


def test_state_folders_of_the_last_version_keep_every_key_and_no_deleted_one(tmp_path: Path) -> None:
    behind = folder_of_last_version(tmp_path / "behind", 1, BOTH + "deleted eve\n")
    latest = folder_of_last_version(tmp_path / "latest", 2, BOTH + "alone")
    behind.save(BOTH + "deleted eve\nunshared dan\n")
    latest.save("")

    assert latest.hear(behind) == BOTH + "alone\nunshared dan\n"
    assert behind.hear(latest) == BOTH + "unshared dan\nalone\n"


def test_a_damaged_roster_is_only_an_old_one(tmp_path: Path) -> None:
    (tmp_path / "roster.json").write_bytes(b'{"machines": {\0\0')

    assert StateFolder(tmp_path).roster == Roster()


def test_keys_are_printed_when_they_are_made_and_never_again(tmp_path: Path) -> None:
    first, second = list[str](), list[str]()
    for said in first, second:
        ensure_keys(ApiOptions(host="0.0.0.0"), tmp_path / "keys", said.append)
    keys = (tmp_path / "keys").read_text().split()[::2]

    assert [[key in str(said) for key in keys] for said in (first, second)] == [[True] * 2, [False] * 2]
