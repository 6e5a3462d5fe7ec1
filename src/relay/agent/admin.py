"""What an operator does from a gateway's machine: make tokens, revoke them, and remove machines."""

import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from relay.agent.state_folder import StateFolder
from relay.control.joining.client import NoAnswerError, Registrars
from relay.control.joining.messages import Gossip
from relay.control.joining.roster import Roster, machine_of
from relay.control.joining.token import Token, make_token, pin_of
from relay.errors import UserError
from relay.options import TOKEN_HOURS
from relay.transport.certificates import Authority


def new_token(
    folder: StateFolder, hours: float = TOKEN_HOURS, *, gateway: bool = False, via: Sequence[str] = ()
) -> Token:
    """It names this machine first, which is likelier than the rest to be up, and `via` last."""
    gateways = folder.roster.current_gateways
    addresses = [
        gateways[name].address for name in sorted(gateways, key=lambda name: name != _own_name(folder))
    ]
    authority, secret = (
        Authority.at(folder.registrar_authority).pem,
        Authority.at(folder.node_authority).secret,
    )
    return make_token([*addresses, *via], authority, secret, time.time() + 3600 * hours, gateway=gateway)


def revoke(folder: StateFolder, token: Token) -> None:
    if token.pin != pin_of(Authority.at(folder.registrar_authority).pem):
        raise UserError(f"that token is for another cluster than the one in {folder.path}")
    _record(folder, Roster(revoked=frozenset({token.permission.id.hex()})))


def remove(folder: StateFolder, node: str) -> None:
    name, roster = machine_of(node), folder.roster
    if name not in roster.machines:
        known = ", ".join(sorted(roster.machines.keys() - roster.removed))
        raise UserError(f"no machine is called {node}; there are {known}")
    if name == _own_name(folder):
        raise UserError(f"{name} is this machine; run this on another gateway's")
    _record(folder, Roster(removed=frozenset({name})))


def _own_name(folder: StateFolder) -> str | None:
    return identity.name if (identity := folder.identity) else None


def _record(folder: StateFolder, change: Roster) -> None:
    """Returns once most of the gateways have it on disk. The rest hear it from them."""
    roster = folder.roster.merge(change)
    others = [each.address for name, each in roster.current_gateways.items() if name != _own_name(folder)]
    addresses = [folder.gateway.gateways()[0], *others]

    def tell(address: str) -> str | None:
        try:
            registrars.ask(address, "gossip", Gossip, Gossip(roster))
        except NoAnswerError as error:
            return str(error)
        return None

    with (
        closing(Registrars(folder.gateway)) as registrars,
        ThreadPoolExecutor() as threads,
    ):
        failures = [failure for failure in threads.map(tell, addresses) if failure]
    if len(failures) == len(addresses):
        raise UserError(
            f"no gateway answers ({'; '.join(failures)}), so nothing has changed; start one, and try again"
        )
    if 2 * len(failures) >= len(addresses):
        raise UserError(
            f"done, but only {len(addresses) - len(failures)} of {len(addresses)} gateways have it "
            f"({'; '.join(failures)}); start the others, or remove them too"
        )
