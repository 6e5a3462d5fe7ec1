"""A gateway's copy of the cluster's keys. What it hears holds at once, and is saved when the disk can.

A file that is lost, damaged or replaced meanwhile is one more copy: it is merged, and then written again.
"""

import asyncio
from collections.abc import Callable, Mapping

from relay.agent.host.state_folder import StateFolder
from relay.cluster.keys.keyring import Keyring, Shard

SHARDS_A_TURN = 8  # Of the event loop, which also carries the leases of etcd.


class KeyStore:
    def __init__(self, folder: StateFolder) -> None:
        self._stamps, self.keys = folder.key_stamps(), folder.keys
        self._written: set[str] = set()  # Since those stamps were taken.
        self.on_change: Callable[[], None] = lambda: None
        self._folder, self._saved, self._saving = folder, dict(self.keys.shards), asyncio.Lock()

    async def merge(self, shards: Mapping[str, Shard]) -> bool:
        """Whether they held anything new."""
        entries, has_changed = list(shards.items()), False
        for start in range(0, len(entries), SHARDS_A_TURN):
            if start:
                await asyncio.sleep(0)
            if (merged := self.keys.merge(dict(entries[start : start + SHARDS_A_TURN]))) is not self.keys:
                self.keys, has_changed = merged, True
                _ = merged.hashes  # Now, or the next message would hash every slice in one turn.
                self.on_change()
        return has_changed

    async def save(self, *, check: bool = True) -> bool:
        """Whether all that had been merged by the time of the call is now on disk.

        Without `check`, it trusts that the files are as it last saw them.
        """
        return await asyncio.shield(self._save(check))  # An abandoned write could overtake a later one.

    async def _save(self, check: bool) -> bool:
        async with self._saving:
            try:
                if check:
                    await self._read_changed_files()
                shards = self.keys.shards.items()
                if unsaved := {name: each for name, each in shards if each is not self._saved.get(name)}:
                    self._written |= unsaved.keys()
                    await asyncio.to_thread(self._folder.save_keys, Keyring(unsaved))
            except OSError:
                return False
            self._saved |= unsaved
            return True

    async def _read_changed_files(self) -> None:
        stamps = await asyncio.to_thread(self._folder.key_stamps)
        for name in sorted(self._written | {name for name, *_ in stamps ^ self._stamps}):
            found = (await asyncio.to_thread(self._folder.keys_in, [name])).shards
            if found.get(name) != self._saved.get(name):
                self._saved.pop(name, None)
                await self.merge(found)
        self._stamps, self._written = stamps, set()
