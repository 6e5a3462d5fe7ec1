"""A folder in memory, for what a machine can get again and has no room for in its state folder.

It lasts no longer than the agent. If that is killed, the next one to claim the state folder empties it.
"""

import hashlib
import os
import shutil
import stat
from pathlib import Path

MEMORY = Path("/dev/shm")


class Overflow:
    def __init__(self, state_dir: Path) -> None:
        self.path = MEMORY / f"relay-{hashlib.sha256(bytes(state_dir.absolute())).hexdigest()[:16]}"
        self._is_open = False

    def open(self) -> Path:
        """Raises OSError."""
        self.path.mkdir(mode=0o700, exist_ok=True)
        found = self.path.lstat()
        if not stat.S_ISDIR(found.st_mode) or found.st_uid != os.geteuid() or found.st_mode & 0o077:
            raise PermissionError(f"{self.path} is not this user's alone")
        self._is_open = True
        return self.path

    def find(self, pattern: str) -> list[Path]:
        """Nothing until it is open, since any user could have made a folder of that name."""
        return list(self.path.glob(pattern)) if self._is_open else []

    def clear(self) -> None:
        self._is_open = False
        shutil.rmtree(self.path, ignore_errors=True)
