"""The cluster's files on this machine, kept in step with the latest charter."""

import asyncio
from pathlib import Path

import msgspec

from relay.agent.chartering import with_new_drafter
from relay.agent.copying import copy_files
from relay.agent.folder import Folder
from relay.control.joining.messages import Charter
from relay.control.joining.replica import Replica
from relay.disk import write_whole
from relay.terminal import Terminal


class Holdings:
    def __init__(
        self, folder: Folder, replica: Replica, *, is_origin: bool, own_copy: Path | None = None
    ) -> None:
        """The origin is the machine of `relay serve`, whose replica is the operator's own files."""
        self._folder, self._is_origin, self._own_copy = folder, is_origin, own_copy
        self._drafter_written_ns: int | None = 0
        self.changed = asyncio.Event()  # In a way that takes new processes.
        self._use(replica)

    async def adopt(self, charter: Charter, terminal: Terminal) -> None:
        """Raises UserError, and then the last charter still holds."""
        before = self.replica
        self._use(await copy_files(self._folder, charter, self._own_copy, terminal))
        self._is_origin = False
        if before.charter.takes_new_processes(charter) or before.paths != self.replica.paths:
            terminal.say("The cluster's model or settings have changed")
            self.changed.set()

    async def look_for_new_drafter(self) -> None:
        path = self.replica.path(self.replica.charter.drafter)
        written_ns = path.stat().st_mtime_ns if path.exists() else None
        if self._is_origin and written_ns != self._drafter_written_ns:
            self._use(await asyncio.to_thread(with_new_drafter, self.replica))
            self._drafter_written_ns = written_ns

    def _use(self, replica: Replica) -> None:
        write_whole(self._folder.replica, msgspec.json.encode(replica))
        self.replica = replica
