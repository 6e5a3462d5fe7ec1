"""A copy of the plans on the gateway's disk, since no etcd outlives a reboot of all its members.

Without it rings would be formed afresh, and machines given other layers than those whose weights and pages
they hold. Nothing waits for it, and it may be old or missing: see `PlanMemory`.
"""

import asyncio
from collections.abc import Callable, Mapping
from contextlib import suppress
from pathlib import Path

from msgspec import Struct

from relay.cluster.checked_files import read_checked, with_checksum
from relay.cluster.plan import Plan
from relay.cluster.protocols import EDITION
from relay.system.disk import write_whole

SAVE_EVERY_S = 1.0

ByPool = Mapping[str, Mapping[int, Plan]]


class _File(Struct, frozen=True):
    edition: int  # Each has its own keys in etcd.
    pools: dict[str, tuple[Plan, ...]]


class SavedPlans:
    def __init__(self, path: Path) -> None:
        self._path, self._pools = path, dict[str, tuple[Plan, ...]]()
        with suppress(OSError):
            if (found := read_checked(path, _File)) and found.edition == EDITION:
                self._pools = found.pools

    def of(self, pool: str) -> dict[int, Plan]:
        return {plan.ring: plan for plan in self._pools.get(pool, ())}

    def save(self, present: ByPool) -> None:
        """A pool that shows no plans has yet to open, or to get them back. Raises OSError."""
        pools = {id: tuple((plans or self.of(id)).values()) for id, plans in present.items()}
        if pools and pools != self._pools:
            write_whole(self._path, with_checksum(_File(EDITION, pools)))
            self._pools = pools

    async def follow(self, present: Callable[[], ByPool]) -> None:
        """For ever."""
        while True:
            await asyncio.sleep(SAVE_EVERY_S)
            with suppress(OSError):
                await asyncio.to_thread(self.save, present())
