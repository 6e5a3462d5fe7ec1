"""`relay remove`, as a control server does it.

A gateway that runs could be removing this one, so that takes the lock, unless it is forced. No other removal
needs etcd, which may have lost its quorum with the very gateways that are to be removed.

What must always hold: unless it is forced, a gateway or a front is removed only once it has said that it has
stopped, and the gateways that stay have all of its usage. One that is silent may be serving out of our sight.
"""

import asyncio
import time
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext, suppress

import msgspec

from relay.accounts import gaps
from relay.accounts.holders import holders_of
from relay.accounts.totals import Gap, day_of
from relay.agent.admin.commands import Commands
from relay.agent.admin.draining import Drains
from relay.agent.roster.gossip import Gossiper
from relay.agent.roster.operator_actions import removal_of
from relay.agent.usage.accounts_child import AccountsChild
from relay.agent.usage.front_words import FrontWords
from relay.cluster.roster import Roster, machine_of
from relay.errors import UserError
from relay.gateway.errors import ApiError

LOOKING_S = 10.0  # After a forced removal, for the usage logs that it has left with no copy.


class Removals:
    """Methods raise ApiError or UserError."""

    def __init__(
        self,
        commands: Commands,
        gossiper: Gossiper,
        accounts: AccountsChild,
        fronts: FrontWords,
        drains: Drains,
    ) -> None:
        self._commands, self._gossiper, self._accounts, self._fronts = commands, gossiper, accounts, fronts
        self._drains = drains

    async def remove(self, node: str, caller: str, *, force: bool) -> list[Gap]:
        """Returns what it has given up. `caller` is the machine on which the command was given."""
        if (name := machine_of(node)) not in self._gossiper.roster.everyone:
            await self._commands.sync()
        change = removal_of(node, roster := self._gossiper.roster)
        has_usage = name in {*roster.gateways, *roster.fronts} - roster.removed
        is_running_gateway = not force and await self._gossiper.answers(name)
        async with self._commands.exclusively() if is_running_gateway else nullcontext() as turn:
            if caller in self._gossiper.roster.removed:
                raise UserError(f"nothing has changed: {caller} has just been removed")
            if has_usage and not force:
                with _as_refusal():
                    if turn:
                        await self._drains.check_heir(name, turn)
                    change = change.merge(
                        await self._account_for(name, is_running_gateway=is_running_gateway)
                    )
            days = {name: day_of(time.time())} if has_usage else {}
            await self._commands.confirm(change.merge(Roster(removed_on=days)))
        return await self._given_up(name) if force else []

    async def _account_for(self, name: str, *, is_running_gateway: bool) -> Roster:
        """Returns what the roster has yet to say of that."""
        await self._gossiper.spread()
        if gaps.has_stopped(name, self._gossiper.roster):
            await self._check_stopped(name)
            return Roster()
        if not is_running_gateway and name in self._gossiper.roster.gateways:
            why = f"{name} does not answer, and did not hand over its usage, so its latest may be lost"
            raise ApiError(503, "not_confirmed", f"{why}; start it or reach it first, if you can")
        _refuse_any(await self._fronts.gaps_of([name]))  # Stopping it would lose what its front holds.
        if not is_running_gateway:
            await self._fronts.stop(name)
            return Roster()
        versions = msgspec.json.decode(await self._accounts.call("take-over", name), type=dict[str, int])
        return gaps.statement_by(name, self._gossiper.roster, time.time(), versions, has_stopped=True)

    async def _check_stopped(self, name: str) -> None:
        """Those that stay must have what it held, and none that could know of a later start may be silent."""
        found, roster = await self._gaps_without(name), self._gossiper.roster
        silent = [each for each in found if each.reason == gaps.SILENT]
        _refuse_any([each for each in silent if not gaps.has_stopped(each.gateway, roster)])
        lacking = [each for each in found if each.reason == gaps.LACKING]
        _refuse_any([each for each in lacking if name in (each.gateway, *holders_of(each.gateway, roster))])

    async def _given_up(self, name: str) -> list[Gap]:
        found = [each for each in gaps.given_up(self._gossiper.roster) if each.gateway == name]
        if name in self._gossiper.roster.gateways:
            with suppress(ApiError, TimeoutError):  # Totals name these in any case.
                others = await asyncio.wait_for(self._gaps_without(name), LOOKING_S)
                found += [each for each in others if each.reason == gaps.LACKING]
        return found

    async def _gaps_without(self, name: str) -> list[Gap]:
        return msgspec.json.decode(await self._accounts.call("gaps-without", name), type=list[Gap])


def _refuse_any(found: list[Gap]) -> None:
    if found:
        raise ApiError(503, "not_confirmed", f"there is no account of the {found[0]}")


@contextmanager
def _as_refusal() -> Iterator[None]:
    try:
        yield
    except ApiError as error:
        why = f"nothing has changed: {error}. To remove it all the same, add --force"
        raise ApiError(error.status, error.code, why) from None
