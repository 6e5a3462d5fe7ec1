"""The lock that gateways share, for commands whose checks no merge of rosters could keep true.

It is a key with a lease. Its holder may be paused for longer than that, so it writes only through `Turn`,
which etcd refuses once another may hold the lock.
"""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from typing import NamedTuple

from relay.agent.etcd.connection import EtcdConnection
from relay.control.etcd.bodies import EtcdError, Json, last_changed_at, put
from relay.control.keys import ROOT

LOCK = ROOT + b"commands/lock"  # It is in no pool, so no worker can reach it.
LEASE_S = 10  # A holder that dies keeps it for no longer.
RENEW_EVERY_S = 1.0
RETRY_S = 0.1


class Turn(NamedTuple):
    etcd: EtcdConnection
    lease: int

    async def write(self, *writes: Json) -> None:
        """Raises EtcdError."""
        is_ours = {"key": LOCK, "target": "LEASE", "result": "EQUAL", "lease": self.lease}
        if not (await self.etcd.ask("kv/txn", compare=[is_ours], success=writes)).get("succeeded"):
            raise EtcdError("this gateway was out of touch, and lost its turn")


@asynccontextmanager
async def locked(etcd: EtcdConnection) -> AsyncIterator[Turn]:
    """It waits for as long as another holds it. Raises EtcdError, but only before the lock is held."""
    lease = int((await etcd.ask("lease/grant", TTL=LEASE_S))["ID"])
    is_free, take = [last_changed_at(LOCK, 0)], [put(LOCK, b"", lease)]
    renewing = asyncio.create_task(_renew(etcd, lease))
    try:
        while not (await etcd.ask("kv/txn", compare=is_free, success=take)).get("succeeded"):  # noqa: ASYNC110
            await asyncio.sleep(RETRY_S)
        yield Turn(etcd, lease)
    finally:
        renewing.cancel()
        with suppress(EtcdError):  # Then it lapses.
            await etcd.ask("lease/revoke", ID=lease)


async def _renew(etcd: EtcdConnection, lease: int) -> None:
    while True:
        await asyncio.sleep(RENEW_EVERY_S)
        with suppress(EtcdError):  # If it lapses, the next write says so.
            await etcd.ask("lease/keepalive", ID=lease)
