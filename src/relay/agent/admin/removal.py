"""`relay remove`, as a control server does it.

A gateway that runs could be removing this one, so that takes the lock, unless it is forced. No other removal
needs etcd, which may have lost its quorum with the very gateways that are to be removed.
"""

from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from typing import NamedTuple

from relay.accounts.holders import may_be_all_holders
from relay.agent.admin.commands import Commands
from relay.agent.admin.draining import Drains
from relay.agent.roster.gossip import Gossiper
from relay.agent.roster.operator_actions import removal_of
from relay.agent.usage.accounts_child import AccountsChild
from relay.agent.usage.front_removal import FrontStopper
from relay.cluster.roster import Roster, machine_of
from relay.errors import UserError
from relay.gateway.errors import ApiError


class UsageGuard(NamedTuple):
    """What keeps a removal from losing usage. One that is forced does without."""

    accounts: AccountsChild
    drains: Drains
    front_stopper: FrontStopper


async def remove(
    commands: Commands, gossiper: Gossiper, node: str, caller: str, guard: UsageGuard | None
) -> None:
    """`caller` is the machine on which the command was given. Raises ApiError or UserError."""
    if (name := machine_of(node)) not in gossiper.roster.everyone:
        await commands.sync()
    change = removal_of(node, gossiper.roster)
    if guard is None and name in gossiper.roster.current_gateways:
        change = change.merge(_note_of_lost_holders(gossiper, name))
    is_running_gateway = guard is not None and await gossiper.answers(name)
    if guard and name in gossiper.roster.current_gateways and not is_running_gateway:
        with _as_refusal():
            await _check_silent_gateway(guard, gossiper, name)
    async with commands.exclusively() if is_running_gateway else nullcontext():
        if caller in gossiper.roster.removed:
            raise UserError(f"nothing has changed: {caller} has just been removed")
        with _as_refusal():
            if guard and is_running_gateway and name != gossiper.name:
                await guard.accounts.call("take-over", name)
            if guard and name in gossiper.roster.fronts:
                await guard.front_stopper.stop(name)
        await commands.confirm(change)


async def _check_silent_gateway(guard: UsageGuard, gossiper: Gossiper, name: str) -> None:
    if await guard.drains.has_a_coordinator(name):
        why = f"{name} still serves, but its agent does not answer, so its latest usage would be lost"
        raise ApiError(503, "not_confirmed", f"{why}; stop it first")
    if lost := _lost_holders(gossiper, name):
        why = f"{len(lost)} gateways have been down together, and some usage may have no copy on any other"
        raise ApiError(503, "not_confirmed", f"{why}; start them again first, if you can")


def _lost_holders(gossiper: Gossiper, name: str) -> set[str]:
    """This gateway and those that are lost with it, if some usage may be on no other.

    Removing one of them makes no new copy, so it still counts.
    """
    lost = {name, *gossiper.silent, *gossiper.roster.lost_with(name)}
    return lost if may_be_all_holders(lost, gossiper.roster) else set()


def _note_of_lost_holders(gossiper: Gossiper, name: str) -> Roster:
    gateways, others = gossiper.roster.gateways, _lost_holders(gossiper, name) - {name}
    return Roster(lost_together=frozenset((name, other, gateways[other].stamp) for other in others))


@contextmanager
def _as_refusal() -> Iterator[None]:
    try:
        yield
    except ApiError as error:
        why = f"nothing has changed: {error}. To remove it all the same, add --force"
        raise ApiError(error.status, error.code, why) from None
