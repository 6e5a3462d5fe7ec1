"""An agent's part in the accounts: it keeps usage logs, hands them over, gives totals, and limits rates."""

import asyncio
import time
from collections.abc import Callable
from contextlib import suppress
from datetime import date
from pathlib import Path
from typing import Annotated

from msgspec import Meta, Struct

from relay.accounts.limiter import TICK_S, Limiter
from relay.accounts.records import UNFINISHED, Part, RequestRecord, combined
from relay.accounts.totals import Scope, UsageReport
from relay.agent.roster.gossip import Gossiper
from relay.agent.usage.accounts_folder import AccountsFolder
from relay.agent.usage.other_gateways import OtherGateways, call_each
from relay.agent.usage.totals import UNWRITTEN, UsageTotals, short_of_disk
from relay.agent.usage.usage_log_copies import UsageLogCopies
from relay.cluster.joining.client import NoAnswerError
from relay.gateway.errors import ApiError

ENDING_S = 0.3  # A request's record is written within this time of its reply.
HAND_OVER_TRIES = 3  # A busy gateway may miss one call.
PAUSING_S = 60.0  # For a gateway's front and coordinator to stop.


class UsageQuery(Struct, frozen=True, forbid_unknown_fields=True):
    tenant: str | None = None
    since: date = date.min
    until: date = date.max
    by_day: bool = False


class RecordsQuery(Struct, frozen=True, forbid_unknown_fields=True):
    id: str | None = None
    limit: Annotated[int, Meta(ge=1, le=1000)] = 100


class Accountant:
    """Methods raise ApiError."""

    def __init__(self, folder: Path, gossiper: Gossiper, others: OtherGateways) -> None:
        self._gossiper, self._others = gossiper, others
        self.folder = AccountsFolder(folder, gossiper.name)
        self.copies = UsageLogCopies(self.folder, gossiper, others)
        self.totals = UsageTotals(self.folder, gossiper, others, self.copies)
        self.limiter = Limiter(lambda name: gossiper.keys.tenant(name))
        self.pause: Callable[[], bool] = lambda: True  # Stops this gateway for a while. Says whether it has.

    @property
    def rate_limiter(self) -> str:
        """The address of the first gateway, by name, of those that answer. Empty if that is this one.

        Members of etcd are preferred, since every gateway soon notices the loss of one of those.
        """
        answering, own = self._gossiper.answering.items(), self._gossiper
        others = ((not each.etcd.has_quorum, each.standing.name, address) for address, each in answering)
        return min([(not own.etcd.has_quorum, own.name, ""), *others])[2]

    async def run(self) -> None:
        """For ever."""
        async with asyncio.TaskGroup() as group:
            for chore in (self.folder.run(), self.copies.run(), self._keep_ticking()):
                group.create_task(chore)

    async def _keep_ticking(self) -> None:
        while True:
            self.limiter.tick(time.monotonic())
            await asyncio.sleep(TICK_S)

    async def usage(self, query: UsageQuery) -> UsageReport:
        scope = Scope(query.since.isoformat(), query.until.isoformat(), query.tenant, query.by_day)
        return await self.totals.report(scope)

    async def hand_over(self, machine: str) -> None:
        """Returns once another gateway has saved all the usage that this machine has or holds."""
        for _ in range(HAND_OVER_TRIES):
            await asyncio.sleep(ENDING_S)
            if (why := await self._try_hand_over(machine)) is None:
                return
        problem = f"the latest usage of {machine} is on no other gateway, and would be lost with it"
        raise ApiError(503, "not_confirmed", f"{problem}: {why}")

    async def _try_hand_over(self, machine: str) -> str | None:
        """Why it failed."""
        try:
            # First, since a coordinator that can write again has this on its disk before it stops saying so.
            if (await self.copies.usage_logs_at(machine)).unwritten:
                usage_logs = await self.totals.survey()
                if machine not in usage_logs or machine in short_of_disk(usage_logs):
                    return UNWRITTEN
            return await self.copies.hand_over(machine) if self._gossiper.others else None
        except NoAnswerError as error:
            return str(error)

    async def leave(self, warn: Callable[[str], None]) -> None:
        """After SIGTERM. It is no failure if only this disk has some usage, as when all gateways stop."""
        try:
            await self.hand_over(self._gossiper.name)
        except ApiError as error:
            warn(f"Keep this machine's disk, since {error}")

    async def take_over(self, machine: str) -> None:
        """From a gateway that runs, before it is removed. Nothing that it says afterwards is believed."""
        await self.hand_over(machine)  # Stopping it would lose what is only in its memory.
        try:
            async with asyncio.timeout(PAUSING_S):
                while not await self._has_paused(machine):  # noqa: ASYNC110
                    await asyncio.sleep(ENDING_S)
        except TimeoutError:
            problem = f"{machine} did not stop when asked, so its latest usage would be lost"
            raise ApiError(503, "not_confirmed", f"{problem}; send it SIGTERM first") from None
        await self.hand_over(machine)

    async def _has_paused(self, machine: str) -> bool:
        with suppress(NoAnswerError):
            return await self._others.ask(machine, "pause", bool, {})
        return False

    async def own_parts(self, query: RecordsQuery) -> list[Part]:
        return await self.folder.use(lambda database: database.parts(query.id, query.limit))

    async def records(self, query: RecordsQuery) -> list[RequestRecord]:
        found = await self._records(query)
        if query.id is not None and (not found or found[0].outcome == UNFINISHED):
            await asyncio.sleep(ENDING_S)
            found = await self._records(query)
        return found

    async def _records(self, query: RecordsQuery) -> list[RequestRecord]:
        ours = await self.own_parts(query)
        theirs, _ = await call_each(
            self._others.answering, lambda name: self._others.ask(name, "records", list[Part], query)
        )
        return combined(part for reply in (ours, *theirs.values()) for part in reply)[: query.limit]
