"""Watches the drafter's file, so that a running ring takes a new one without a restart.

A drafter can only change the speed. So one that is damaged, or was fitted to another model, is logged and
passed over, and whichever was in use stays.
"""

import asyncio
from collections.abc import Awaitable, Callable
from pathlib import Path

import structlog

from relay.model.checkpoint import Checkpoint, CheckpointError
from relay.speculation.drafters.distilled.file import DrafterFile, default_path, read_drafter

POLL_S = 1.0

log = structlog.get_logger()


class DrafterWatch:
    def __init__(self, checkpoint: Checkpoint, path: Path | None) -> None:
        self.file: DrafterFile | None = None  # The latest good one.
        self._checkpoint, self._path = checkpoint, path or default_path(checkpoint)
        self._seen: tuple[int, int, int] | None = None
        self._refresh()

    async def run(self, on_change: Callable[[DrafterFile], Awaitable[None]]) -> None:
        while True:
            await asyncio.sleep(POLL_S)
            if file := await asyncio.to_thread(self._refresh):
                await on_change(file)

    def _refresh(self) -> DrafterFile | None:
        """The file, if it is new and good."""
        try:
            stat = self._path.stat()
            seen, self._seen = self._seen, (stat.st_ino, stat.st_size, stat.st_mtime_ns)
            file = read_drafter(self._checkpoint, self._path) if seen != self._seen else None
        except OSError:
            return None
        except CheckpointError as error:
            log.warning("passing over the drafter", notice=f"Passing over the drafter: {error}")
            return None
        self.file = file or self.file
        return file
