"""A gateway's copy of the cluster's keys. What it hears holds at once, and is saved when the disk can."""

import asyncio
from collections.abc import Callable, Mapping

from relay.agent.state_folder import StateFolder
from relay.control.joining.keyring import Keyring, Shard

SHARDS_A_TURN = 8  # Of the event loop, which also carries the leases of etcd.


class KeyStore:
    def __init__(self, folder: StateFolder) -> None:
        self.keys = folder.keys
        self.on_change: Callable[[], None] = lambda: None
        self._folder, self._saved, self._saving = folder, dict(self.keys.shards), asyncio.Lock()

    async def merge(self, shards: Mapping[str, Shard]) -> bool:
        """Whether they held any news."""
        entries, has_news = list(shards.items()), False
        for start in range(0, len(entries), SHARDS_A_TURN):
            if start:
                await asyncio.sleep(0)
            if (merged := self.keys.merge(dict(entries[start : start + SHARDS_A_TURN]))) is not self.keys:
                self.keys, has_news = merged, True
                _ = merged.hashes  # Now, or the next message would hash every slice in one turn.
                self.on_change()
        return has_news

    async def save(self) -> bool:
        """Whether all that had been merged by the time of the call is now on disk."""
        return await asyncio.shield(self._save())  # A write that was abandoned could overtake a later one.

    async def _save(self) -> bool:
        async with self._saving:
            unsaved = {
                name: each for name, each in self.keys.shards.items() if each is not self._saved.get(name)
            }
            try:
                if unsaved:
                    await asyncio.to_thread(self._folder.save_keys, Keyring(unsaved))
            except OSError:
                return False
            self._saved |= unsaved
            return True
