"""Gateways' keys files, without the gateways."""

import os
import time
from dataclasses import dataclass, field
from pathlib import Path
from unittest.mock import Mock

import msgspec

from relay.agent.gossip import Gossiper
from relay.agent.key_sharing import WatchedKeys
from relay.agent.state_folder import StateFolder
from relay.control.joining.catching_up import CatchUp, Standing
from relay.control.joining.keyring import Keyring
from relay.control.joining.keys_file import Flaw, KeysFile, Kind
from relay.control.joining.roster import Gateway, Roster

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


def without(text: str, start: str) -> str:
    """As an operator deletes lines."""
    return "".join(line for line in text.splitlines(keepends=True) if not line.startswith(start))


def pair(kind: Kind = Kind.STATE) -> tuple[Copy, Copy]:
    ours, theirs = Copy(kind), Copy()
    ours.save(BOTH)
    theirs.hear(ours)
    return ours, theirs


def folder_of_last_version(path: Path, stamp: int, text: str) -> Copy:
    path.mkdir()
    (path / "roster.json").write_bytes(msgspec.json.encode({"api_keys": {"stamp": stamp, "text": text}}))
    folder = StateFolder(path)
    return Copy(Kind.STATE, folder.keys_file(Kind.STATE), folder.roster.api_keys, now_ns=stamp * 10**6)


def gossiper_of(folder: StateFolder) -> Gossiper:
    """It calls nobody."""
    return Gossiper(folder, "a", CatchUp("a", is_new=True, needs_company=False), Mock(), Mock(), Mock())


def write(path: Path, text: str, at_s: float) -> Path:
    path.write_text(text)
    os.utime(path, (at_s, at_s))
    return path


def start_among_others(folder: StateFolder, own: Path, theirs: Roster, kind: Kind = Kind.SERVE) -> set[str]:
    keys = WatchedKeys(own, kind, folder, gossiper := gossiper_of(folder), print)
    keys.begin()
    gossiper.hear(Mock(roster=theirs, standing=Standing("b", has_listened=True)))
    keys.look(time.monotonic())
    return set(gossiper.roster.api_keys.shared)


def takes_a_key_deleted_after_its_return(tmp_path: Path, kind: Kind) -> bool:
    """The gateway whose file it is was off while the key was deleted and brought back."""
    folder = StateFolder(tmp_path / "state")
    own = folder.api_keys if kind == Kind.STATE else tmp_path / "own"
    gossiper_of(folder).record(Roster(gateways={"b": Gateway(1, "b:1", "https://b:2")}))
    WatchedKeys(write(own, BOTH, 1), kind, folder, gossiper_of(folder), print).begin()
    theirs = Copy(Kind.SERVE)
    for text in BOTH, "first alice\n", BOTH + "# Again.\n":
        theirs.save(text)
    assert "second" in theirs.keys.shared
    write(own, without(own.read_text(), "second"), time.time())

    return "second" in start_among_others(
        folder, own, folder.roster.merge(Roster(api_keys=theirs.keys)), kind
    )
