"""What an operator does from a gateway's machine: make tokens, revoke them, and have a change confirmed."""

import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing
from functools import partial, reduce

from relay.agent.host.state_folder import StateFolder
from relay.agent.roster import gossip
from relay.cluster.catching_up import PATIENCE_ROUNDS, UNACCOMPANIED
from relay.cluster.joining.client import TIMEOUT_S, ControlServers, NoAnswerError, OtherVersionError
from relay.cluster.joining.messages import Gossip
from relay.cluster.joining.token import Token, make_token, pin_of
from relay.cluster.keys.keyring import SHARDS_A_MESSAGE, Keyring, Offer
from relay.cluster.roster import Roster, machine_of, rumour_of
from relay.errors import UserError
from relay.options import TOKEN_HOURS
from relay.transport.certificates import Authority
from relay.transport.tls import Role

MAX_ROUNDS = 2 * PATIENCE_ROUNDS  # Long enough for a gateway that has just started to have listened.
STRAGGLERS_S = 0.5  # So that a change usually holds on every gateway by the time that it is confirmed.
SAVING_A_SHARD_S = 0.1  # On a slow disk.


def new_token(
    folder: StateFolder, hours: float = TOKEN_HOURS, *, role: Role = "worker", via: Sequence[str] = ()
) -> Token:
    """It names this machine first, which is likelier than the rest to be up, and `via` last."""
    gateways = folder.roster.current_gateways
    names = sorted(gateways, key=lambda name: name != _own_name(folder))
    addresses = {name: gateways[name].address for name in names}
    authority, secret = (
        Authority.load(folder.control_server_authority).pem,
        Authority.load(folder.node_authority).secret,
    )
    return make_token(addresses, via, authority, secret, time.time() + 3600 * hours, role)


def revoke(folder: StateFolder, token: Token) -> None:
    if token.pin != pin_of(Authority.load(folder.control_server_authority).pem):
        raise UserError(f"that token is for another cluster than the one in {folder.path}")
    token.check_signature(Authority.load(folder.node_authority).secret)
    record(folder, rumour_of(token.gateways).merge(Roster(revoked=frozenset({token.permission.id.hex()}))))


def removal_of(node: str, roster: Roster) -> Roster:
    """The change that removes its machine. Raises UserError."""
    if (name := machine_of(node)) not in roster.everyone:
        known = ", ".join(sorted(roster.everyone - roster.removed))
        raise UserError(f"no machine is called {node}; there are {known}")
    return Roster(removed=frozenset({name}))


def _own_name(folder: StateFolder) -> str | None:
    return identity.name if (identity := folder.identity) else None


def record(
    folder: StateFolder, change: Roster, keys: Keyring | None = None, held: Keyring | None = None
) -> None:
    """Returns once most of the gateways have it on disk. The rest hear it from them. Raises UserError.

    A change of `keys`, even an empty one, counts only together with those that were `held` as it was decided.
    This disk may be an old copy, so which gateways there are is for those that answer to say.
    """
    roster = folder.roster.merge(change)
    message = Gossip(change, keys=Offer(shards=keys.shards if keys else {}))
    whole = (held or Keyring()).merge(keys.shards) if keys else Keyring()
    for _ in range(MAX_ROUNDS):
        told = roster.current_gateways
        replies, failures = _tell(folder, roster, message, whole)
        roster = reduce(Roster.merge, (reply.roster for reply in replies), roster)
        if not replies or (_has_listened(replies) and told == roster.current_gateways):
            break
        time.sleep(gossip.EVERY_S)
    reasons = list(map(str, failures))
    if not replies:
        raise UserError(
            f"no gateway answers ({'; '.join(reasons)}), so nothing has changed; start one, and try again"
        )
    saved, gateways = _holders(replies, roster), roster.current_gateways
    if not roster.are_most(saved):
        reasons += [f"{reply.standing.name} cannot save it" for reply in replies if not reply.is_saved]
        is_a_disk_full = not all(reply.is_saved for reply in replies)
        advice = "make room on the disk" if is_a_disk_full else "start the others, or remove them too"
        raise UserError(
            f"done, but only {len(saved)} of {len(gateways)} gateways have it "
            f"({'; '.join(reasons)}); {advice}"
        )
    others = [each for each in failures if isinstance(each, OtherVersionError)]
    if keys and others:  # Such a gateway goes on serving by its own keys.
        raise UserError(f"done on most gateways, but {others[0]}")
    if not _has_listened(replies):
        raise UserError(f"done here, but {UNACCOMPANIED}")


def _has_listened(replies: Sequence[Gossip]) -> bool:
    return any(reply.standing.has_listened for reply in replies)


def _holders(replies: Sequence[Gossip], roster: Roster) -> set[str]:
    return {reply.standing.name for reply in replies if reply.is_saved} & roster.current_gateways.keys()


def _is_settled(replies: Sequence[Gossip], roster: Roster) -> bool:
    """Whether most gateways have it on disk, and are sure which gateways there are."""
    roster = reduce(Roster.merge, (reply.roster for reply in replies), roster)
    return roster.are_most(_holders([reply for reply in replies if reply.standing.is_sure], roster))


def _until_it_has(keys: Keyring, ask: Callable[[Gossip], Gossip], message: Gossip) -> Gossip:
    """One gateway's last reply. That speaks for all the keys in its memory, but only if it was sent some."""
    reply = ask(message)
    lacking = [name for name, ours in keys.hashes.items() if reply.keys.hashes.get(name) != ours]
    names = lacking if lacking or message.keys.shards else list(keys.shards)[:1]
    for start in range(0, len(names), SHARDS_A_MESSAGE):
        shards = {name: keys.shards[name] for name in names[start : start + SHARDS_A_MESSAGE]}
        reply = ask(Gossip(message.roster, keys=Offer(shards=shards)))
    return reply


def _tell(
    folder: StateFolder, roster: Roster, message: Gossip, keys: Keyring
) -> tuple[list[Gossip], list[NoAnswerError]]:
    """The replies, and why there are no more. A silent gateway holds up nothing that is settled."""
    timeout_s = (
        TIMEOUT_S + max(len(message.keys.shards), min(len(keys.shards), SHARDS_A_MESSAGE)) * SAVING_A_SHARD_S
    )

    def tell(address: str) -> Gossip | NoAnswerError:
        try:
            # It may outlive the rest.
            with closing(ControlServers(folder.gateway, timeout_s)) as control_servers:
                return _until_it_has(keys, partial(control_servers.ask, address, "gossip", Gossip), message)
        except NoAnswerError as error:
            return error

    threads = ThreadPoolExecutor()
    calls = [threads.submit(tell, address) for address in folder.control_servers(roster)]
    threads.shutdown(wait=False)
    while True:
        done, pending = wait(calls, STRAGGLERS_S)
        results = [call.result() for call in calls if call in done]
        replies = [each for each in results if isinstance(each, Gossip)]
        if not pending or _is_settled(replies, roster):
            return replies, [each for each in results if isinstance(each, NoAnswerError)]
