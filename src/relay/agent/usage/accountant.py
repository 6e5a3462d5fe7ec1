"""What a gateway's accounts process does: it keeps usage logs, hands them over, and gives totals."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from relay.accounts.queries import RecordsQuery, UsageQuery
from relay.accounts.records import UNFINISHED, Part, RequestRecord, combined
from relay.accounts.totals import Gap, Scope, UsageReport
from relay.agent.usage.accounts_folder import AccountsFolder
from relay.agent.usage.other_gateways import OtherGateways, call_each
from relay.agent.usage.totals import UNWRITTEN, UsageTotals, short_of_disk
from relay.agent.usage.usage_log_copies import UsageLogCopies, Versions
from relay.cluster.joining.client import NoAnswerError
from relay.gateway.errors import ApiError

ENDING_S = 0.3  # A request's record is written within this time of its reply.
HAND_OVER_TRIES, RETRY_S = 3, 0.3  # A busy gateway may miss one call.
PAUSING_S = 60.0  # For a gateway's front and coordinator to stop.


class Accountant:
    """Methods raise ApiError."""

    def __init__(self, folder: Path, others: OtherGateways) -> None:
        self._others = others
        self.folder = AccountsFolder(folder, others.own_name)
        self.copies = UsageLogCopies(self.folder, others)
        self.totals = UsageTotals(self.folder, others, self.copies)

    async def run(self) -> None:
        """For ever."""
        async with asyncio.TaskGroup() as group:
            for chore in (self.folder.run(), self.copies.run()):
                group.create_task(chore)

    async def usage(self, query: UsageQuery, of_fronts: Sequence[Gap] = ()) -> UsageReport:
        scope = Scope(query.since.isoformat(), query.until.isoformat(), query.tenant, query.by_day)
        return await self.totals.report(scope, of_fronts)

    async def hand_over(self, machine: str) -> None:
        """Returns once another gateway has saved all the usage that this machine has or holds."""
        for _ in range(HAND_OVER_TRIES):
            if (why := await self._try_hand_over(machine)) is None:
                return
            await asyncio.sleep(RETRY_S)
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
            is_alone = not self._others.roster.reachable_gateways.keys() - {self._others.own_name}
            return None if is_alone else await self.copies.hand_over(machine)
        except NoAnswerError as error:
            return str(error)

    async def take_over(self, machine: str) -> Versions:
        """From a gateway that runs, before it is removed. Returns the last versions that it had."""
        await self.hand_over(machine)  # Stopping it would lose what is only in its memory.
        with suppress(TimeoutError, NoAnswerError):
            async with asyncio.timeout(PAUSING_S):
                while True:
                    if await self._has_paused(machine):
                        await self.hand_over(machine)
                        last = await self.copies.usage_logs_at(machine)
                        if await self._has_paused(machine):  # Otherwise that outlasted its pause.
                            return last.versions
                    await asyncio.sleep(RETRY_S)
        problem = f"{machine} did not stop when asked, so its latest usage would be lost"
        raise ApiError(503, "not_confirmed", f"{problem}; send it SIGTERM first")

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
