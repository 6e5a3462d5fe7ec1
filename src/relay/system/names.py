"""A set of names that only grows. What a process has been told holds, whatever the state of its disk."""

from collections.abc import Iterable
from pathlib import Path

from relay.system.disk import Watched, inside, write_whole


class Names:
    def __init__(self, path: Path) -> None:
        self._saved = _SavedNames(path)
        self._known = self._last_read = frozenset[str]()

    def __call__(self) -> frozenset[str]:
        """The same object for as long as nothing is added."""
        if (saved := self._saved()) is not self._last_read:
            self._last_read = saved
            self.learn(saved)
        return self._known

    def learn(self, names: Iterable[str]) -> None:
        """For as long as this process runs."""
        if new := frozenset(names) - self._known:
            self._known |= new

    def add(self, names: Iterable[str]) -> None:
        """Learn them, and save them. Raises OSError if not even an empty file can be made."""
        self.learn(names)
        self._saved.add(self())


class _SavedNames(Watched[frozenset[str]]):
    """A list in a file. On a full disk, a name is an empty file beside it."""

    def __init__(self, path: Path) -> None:
        super().__init__(path, lambda text: frozenset(text.split()))
        self._prefix = f"{path.name}."

    def add(self, names: frozenset[str]) -> None:
        self.look_again()
        if new := names - self():
            try:
                write_whole(self._path, "\n".join(sorted(self() | new)).encode())
            except OSError:
                for name in new:
                    inside(self._path.parent, self._prefix + name).touch(0o600)

    def _read(self) -> str:
        beside = sorted(self._path.parent.glob(f"{self._prefix}*"))
        return "\n".join([super()._read(), *(each.name.removeprefix(self._prefix) for each in beside)])
