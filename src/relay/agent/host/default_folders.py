"""Which state folder a command takes when it names none. Agents that share a host number theirs."""

import fcntl
import itertools
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from relay.agent.host.state_folder import StateFolder
from relay.errors import UserError
from relay.migrations.folder import locked
from relay.system.disk import LOCK, FolderInUseError, state_home


@contextmanager
def claimed_folder(state_dir: Path | None, kind: str) -> Iterator[StateFolder]:
    """Lock a state folder: by default a free one of this kind."""
    with ExitStack() as stack:
        candidates = _candidates(kind)
        while state_dir is None:
            with suppress(FolderInUseError):
                path = stack.enter_context(locked(next(candidates)))
                break
        else:
            path = stack.enter_context(locked(state_dir))
        (folder := StateFolder(path)).overflow.clear()
        stack.callback(folder.overflow.clear)
        yield folder


def _candidates(kind: str) -> Iterator[Path]:
    """Members' folders, then removed machines', which must not come back as new ones, and only then any."""
    numbered = (each for each in state_home().glob(f"{kind}-*") if each.name[len(kind) + 1 :].isdigit())
    folders = [StateFolder(path) for path in sorted(numbered, key=lambda path: (len(path.name), path.name))]
    names = {folder.path: identity.name for folder in folders if (identity := folder.identity)}
    removed = {name for folder in folders for name in folder.worker.removed()}
    yield from sorted(names, key=lambda path: names[path] in removed)
    yield from (state_home() / f"{kind}-{number}" for number in itertools.count(1))


def check_leaves_no_keys_behind(new: StateFolder) -> None:
    """`serve` has a folder for each --port, so one who only meant to move a cluster would open its API."""
    for other in map(StateFolder, sorted(state_home().glob("serve-*/"))):
        if other.path != new.path and other.demands_keys and not _is_running(other):
            raise UserError(
                f"this would found a new cluster, without the API keys of the one in {other.path}; "
                f"to serve that one, add --state-dir {other.path}; for a new one, add --state-dir {new.path}"
            )


def _is_running(folder: StateFolder) -> bool:
    """Not by claiming it, which would draw the operator's commands to it."""
    with suppress(FileNotFoundError), (folder.path / LOCK).open() as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
    return False
