"""Adds up the cluster's usage. Each usage log is added up where its newest copy is, and no copy comes here.

What must always hold: a total is whole, or names what it lacks.
"""

import asyncio
from collections.abc import Mapping, Sequence
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from relay.accounts.database import Database, damage_notice, those_set_aside
from relay.accounts.gaps import SILENT, given_up, lacking
from relay.accounts.holders import covers, holders_of, newest, owner_of
from relay.accounts.pages import UsageLogs
from relay.accounts.queries import SubtotalQuery
from relay.accounts.totals import IMPORTED_USAGE_LOG, Gap, Scope, Subtotal, UsageReport, is_imported, total
from relay.agent.usage.accounts_folder import AccountsFolder
from relay.agent.usage.other_gateways import OtherGateways, call_each
from relay.agent.usage.usage_log_copies import UsageLogCopies, Versions
from relay.cluster.roster import Roster
from relay.gateway.errors import ApiError
from relay.migrations.accounts.totals import ImportedUsage

TRIES = 4  # A gateway may be lost, or drop a copy, between two of our calls.
ON_ITS_WAY_S = 0.3  # What a coordinator cannot write, it gives to another gateway within this time.
COPYING_S = 3.0

UNWRITTEN = "it holds usage in memory that no disk has taken; make room on its disk"
APART = "it has usage from before an upgrade, and could not give that to the gateway that has the rest"


class UsageTotals:
    """Methods raise ApiError."""

    def __init__(self, folder: AccountsFolder, others: OtherGateways, copies: UsageLogCopies) -> None:
        self._folder, self._others, self._copies = folder, others, copies
        self._imported = ImportedUsage()
        # Threads that go through rows hand each other the GIL at every one, which doubles their work.
        self._adding = asyncio.Lock()

    async def report(self, scope: Scope, of_fronts: Sequence[Gap]) -> UsageReport:
        """With all that the gateways which answer have saved by now."""
        subtotals, gaps = await self._collect(scope)
        damaged = await asyncio.to_thread(those_set_aside, self._folder.path)
        gaps += [Gap(self._others.own_name, damage_notice(each)) for each in damaged]
        gaps += [*of_fronts, *given_up(self._others.roster)]
        gaps = [each for each in gaps if each.concerns(scope.since, scope.until)]
        async with self._adding:
            found = await asyncio.to_thread(total, subtotals, scope)
        return UsageReport([replace(each, may_lack=_named_for(each.day, gaps)) for each in found], gaps)

    async def gaps_without(self, machine: str) -> list[Gap]:
        """Those that the gateways' answers show, if that machine is left out."""
        roster, usage_logs = self._others.roster, await self.survey()
        usage_logs.pop(machine, None)
        return [
            each for each in _gaps_in(usage_logs, roster) if (each.gateway, each.reason) != (machine, SILENT)
        ]

    async def subtotals(self, query: SubtotalQuery) -> list[Subtotal]:
        """Of our own copies. What is shown is copied first, so that no total falls if this disk is lost."""
        async with self._adding:
            found = await self._folder.use(partial(self._read, query=query))
        with suppress(TimeoutError):
            async with asyncio.timeout(COPYING_S):
                await self._copies.copy_to_holders(newest([each.versions for each in found]))
        return found

    def _read(self, database: Database, query: SubtotalQuery) -> list[Subtotal]:
        native = [name for name in query.usage_logs if not is_imported(name)]
        found = [database.subtotal(native, query.scope)]
        if any(map(is_imported, query.usage_logs)):
            found.append(self._imported.subtotal(database, query.scope))
        return found

    async def survey(self) -> dict[str, UsageLogs]:
        """What each gateway that answers has, with our own first.

        All are asked twice. A usage log that moves during the first round of calls is found in the second.
        """
        names = [self._others.own_name, *self._others.answering]
        first, _ = await call_each(names, self._copies.usage_logs_at)
        if short_of_disk(first):
            await asyncio.sleep(ON_ITS_WAY_S)
        second, _ = await call_each(first, self._copies.usage_logs_at)
        return {
            name: replace(second[name], versions=newest([first[name].versions, second[name].versions]))
            for name in names
            if name in second
        }

    async def _collect(self, scope: Scope) -> tuple[list[Subtotal], list[Gap]]:
        failed: set[str] = set()
        for turn in range(TRIES):
            roster = self._others.roster  # First, so that no version in it is later than the answers.
            usage_logs = {name: each for name, each in (await self.survey()).items() if name not in failed}
            held = {name: each.versions for name, each in usage_logs.items()}
            shares, apart = self._share_out(held)
            if apart and turn == 0:
                await call_each(apart, self._copies.hand_over)  # Each gives to the first holder.
                continue
            replies, failures = await call_each(shares, partial(self._subtotals_at, shares, scope))
            subtotals = [each for reply in replies.values() for each in reply]
            if covers(newest([each.versions for each in subtotals]), newest(shares.values())):
                left_out = [Gap(name, APART, is_certain=True) for name in apart]
                return subtotals, _gaps_in(usage_logs, roster) + left_out
            failed.update(failures)
        raise ApiError(503, "not_confirmed", "gateways were lost while usage was being added up; try again")

    def _share_out(self, held: Mapping[str, Versions]) -> tuple[dict[str, dict[str, int]], list[str]]:
        """The usage logs that each gateway is to add up, and the gateways whose imported ones are left out.

        Imported usage logs can only be added up together, so one gateway has them all as its share.
        """
        latest = newest(held.values())
        imported = {usage_log: version for usage_log, version in latest.items() if is_imported(usage_log)}
        shares: dict[str, dict[str, int]] = {}
        for name, versions in held.items():
            for usage_log, version in versions.items():
                if not is_imported(usage_log) and latest.get(usage_log) == version:
                    shares.setdefault(name, {})[usage_log] = latest.pop(usage_log)
        if not imported:
            return shares, []
        holders = holders_of(owner_of(IMPORTED_USAGE_LOG), self._others.roster)
        candidates = [name for name in (*holders, *held) if name in held]
        fullest = max(candidates, key=lambda name: sum(_imported_in(held[name]).values()))
        shares.setdefault(fullest, {}).update(its_own := _imported_in(held[fullest]))
        return shares, [name for name in held if not covers(its_own, _imported_in(held[name]))]

    async def _subtotals_at(self, shares: Mapping[str, Versions], scope: Scope, name: str) -> list[Subtotal]:
        query = SubtotalQuery(list(shares[name]), scope)
        if name == self._others.own_name:
            return await self.subtotals(query)
        return await self._others.ask_patiently(name, "subtotals", list[Subtotal], query)


def _gaps_in(usage_logs: Mapping[str, UsageLogs], roster: Roster) -> list[Gap]:
    return [
        *(Gap(name, SILENT) for name in sorted(roster.current_gateways.keys() - usage_logs.keys())),
        *(Gap(name, UNWRITTEN, is_certain=True) for name in short_of_disk(usage_logs)),
        *lacking(roster, newest([each.versions for each in usage_logs.values()])),
    ]


def _named_for(day: str | None, gaps: Sequence[Gap]) -> tuple[str, ...]:
    return tuple(sorted({each.gateway for each in gaps if day is None or each.concerns(day, day)}))


def _imported_in(versions: Versions) -> dict[str, int]:
    return {usage_log: version for usage_log, version in versions.items() if is_imported(usage_log)}


def short_of_disk(usage_logs: Mapping[str, UsageLogs]) -> list[str]:
    """The gateways whose coordinators have got further than any disk."""
    saved = newest([each.versions for each in usage_logs.values()])
    return [name for name, each in usage_logs.items() if not covers(saved, each.unwritten)]
