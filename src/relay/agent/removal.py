"""`relay remove`, as a registrar does it.

A gateway that runs could be removing this one, so that takes the lock, unless it is forced. No other removal
needs etcd, which may have lost its quorum with the very gateways that are to be removed.
"""

from contextlib import nullcontext

from relay.agent.accounts import Accountant
from relay.agent.admin import removal_of
from relay.agent.commands import Commands
from relay.agent.draining import Drains
from relay.agent.gossip import Gossiper
from relay.control.joining.roster import machine_of
from relay.errors import UserError
from relay.gateway.errors import ApiError

_FORCE = "To remove it all the same, add --force"


async def remove(
    commands: Commands,
    gossiper: Gossiper,
    node: str,
    caller: str,
    accountant: Accountant | None = None,
    drains: Drains | None = None,
) -> None:
    """`caller` is the machine on which the command was given. Raises ApiError or UserError.

    Unless it is forced, it has the last two, and a gateway or a front that runs first gives up its usage.
    """
    if (name := machine_of(node)) not in gossiper.roster.everyone:
        await commands.sync()
    change = removal_of(node, gossiper.roster)
    takes_turn = accountant is not None and await gossiper.answers(name)
    is_silent = name in gossiper.roster.current_gateways and not takes_turn
    if drains and is_silent and await drains.has_a_core(name):
        why = f"{name} still serves, but its agent does not answer, so its latest usage would be lost"
        raise ApiError(503, "not_confirmed", f"nothing has changed: {why}; stop it first. {_FORCE}")
    async with commands.exclusively() if takes_turn else nullcontext():
        if caller in gossiper.roster.removed:
            raise UserError(f"nothing has changed: {caller} has just been removed")
        if accountant and takes_turn and name != gossiper.name:
            try:
                await accountant.take_over(name)
            except ApiError as error:
                why = f"nothing has changed: {error}. {_FORCE}"
                raise ApiError(error.status, error.code, why) from None
        if accountant and name in gossiper.roster.fronts:
            await accountant.pause_front(name)
        await commands.confirm(change)
