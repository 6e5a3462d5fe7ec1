"""The control server's side of joining: checks a machine's token, names it, and signs its certificate."""

import asyncio
import hmac
import os
import time
from collections.abc import Sequence
from datetime import timedelta

from msgspec.structs import replace

from relay.agent.host.state_folder import StateFolder
from relay.agent.roster.gossip import Gossiper
from relay.cluster.catalog import Catalog
from relay.cluster.cells import Shape
from relay.cluster.joining.messages import JoinRequest, JoinResponse
from relay.cluster.joining.token import parse_token
from relay.cluster.protocols import SPOKEN
from relay.cluster.roster import FRONT_SUFFIX, Roster, machine_of, rumour_of, site_of
from relay.control.changes.growth import admission
from relay.errors import UserError
from relay.transport import certificates, tcp
from relay.transport.certificates import Authority
from relay.transport.tls import Role

CERTIFICATE_LIFE_S = 30 * 24 * 3600
CALL_BACK_TIMEOUT_S = 4.0
NAME_DIGITS = 8  # With a hundred machines in a site, two have one name about once in a million.
NEWCOMER_S = 30.0  # For this long, a machine loses little by changing cells.


def certificate_life() -> timedelta:
    return timedelta(seconds=float(os.environ.get("RELAY_CERTIFICATE_LIFE_S", CERTIFICATE_LIFE_S)))


def name_for(site: str, key_digest: str, secret: bytes) -> str:
    """A name derived from the machine's key, so that gateways agree on it without conferring.

    The secret stops a joiner from finding a key that gives another machine's name.
    """
    return f"{site}-{hmac.new(secret, key_digest.encode(), 'sha256').hexdigest()[:NAME_DIGITS]}"


def removal_notice(name: str) -> str:
    return f"{name} has been removed from this cluster; to join as a new machine, give an empty --state-dir"


class NotYetError(Exception):
    """This gateway cannot tell whether to admit a machine. Another may, or it may later."""


class JoinHandler:
    def __init__(self, folder: StateFolder, gossiper: Gossiper) -> None:
        self._folder, self._gossiper = folder, gossiper
        self._authority = Authority.load(folder.node_authority)
        self._admitted_s: dict[str, float] = {}

    async def admit(self, join_request: JoinRequest, sites: Sequence[str]) -> JoinResponse:
        """Raises UserError, having changed nothing, and ValueError for a malformed application."""
        if found := join_request.protocols.differences(SPOKEN):
            raise UserError(
                f"this machine differs from the cluster in its {found[0]}; "
                "install the same version of Relay on every machine"
            )
        key = certificates.key_in_request(join_request.request)
        digest = certificates.key_digest(key)
        proof, role = self._proof_in(join_request, key)
        await self._gossiper.hear_say(
            proof, is_all=role != "front"
        )  # A front knows nothing, so is no company.
        await self._check(join_request, key)
        if join_request.token is not None and (role == "gateway" or join_request.address):
            await _call_back(join_request.address)
            await self._check(join_request, key)  # The caller chooses how long that takes.
        roster = self._gossiper.roster
        if (name := roster.name_of(digest)) is None:
            if join_request.token is None:
                raise UserError("another machine has this one's name; join again with an empty --state-dir")
            vacancy = None if role == "front" else _vacant_site(sites, roster)
            name = self._enter(digest, join_request.site or vacancy or join_request.hostname, role)
            await self._gossiper.spread()
        if name in roster.removed:
            raise UserError(removal_notice(name))
        if (name in self._gossiper.roster.fronts) != (role == "front"):
            raise UserError(f"{name} cannot become a front, or stop being one; give an empty --state-dir")
        if role == "front":
            certificate = self._authority.sign(key, name + FRONT_SUFFIX, "front", certificate_life())
        else:
            certificate = self._authority.sign(key, name, "worker", certificate_life())
        response = JoinResponse(name, certificate, self._authority.pem, roster.addresses_for(name))
        return self._with_secrets(response) if role == "gateway" else response

    async def _check(self, join_request: JoinRequest, key: certificates.PublicKey) -> None:
        """Against every revocation that is confirmed by now."""
        if not (await self._gossiper.catch_up() or self._must_renew(join_request, key)):
            raise NotYetError(
                self._gossiper.problem
                or "too few gateways are up to know who has been shut out; "
                "start the others, or `relay remove` those that are gone for good"
            )
        if join_request.token is not None:
            token = parse_token(join_request.token)
            token.check(self._authority.secret, self._gossiper.roster.revoked, time.time())
            if silent := self._gossiper.awaited_workers:
                raise NotYetError(
                    "no worker has told this gateway what its disk may lack; "
                    f"start one, such as {silent[0]}, or `relay remove` those that are gone for good"
                )

    def _must_renew(self, join_request: JoinRequest, key: certificates.PublicKey) -> bool:
        """Whether a machine that this gateway serves anyway is on its way to losing its certificate.

        Unlike an admission, a renewal can be taken back: a removal shuts out a name, whatever it shows.
        """
        return (
            join_request.token is None
            and self._gossiper.is_level
            and self._authority.issued_to(join_request.certificate, key) is not None
            and timedelta() < certificates.time_left(join_request.certificate) < certificate_life() / 2
        )

    def _proof_in(self, join_request: JoinRequest, key: certificates.PublicKey) -> tuple[Roster, Role]:
        """What the cluster once signed, and this gateway's disk may have forgotten; and for which role."""
        if join_request.token is not None:
            token = parse_token(join_request.token)
            token.check_signature(self._authority.secret)
            token.permission.check_admits(join_request.role)
            return rumour_of(token.gateways), join_request.role
        digest, roster = certificates.key_digest(key), self._gossiper.roster
        if holder := self._authority.issued_to(join_request.certificate, key):
            if holder.role == "front":
                return Roster(fronts={machine_of(holder.name): digest}), "front"
            return Roster(machines={holder.name: digest}), "worker"
        if (name := roster.name_of(digest)) is None:  # A stranger is no company.
            raise NotYetError("this machine is not on the roster here")
        return Roster(), "front" if name in roster.fronts else "worker"

    def _enter(self, digest: str, site: str, role: Role) -> str:
        name, roster = name_for(site, digest, self._authority.secret), self._gossiper.roster
        if name in roster.machines or name in roster.fronts:
            raise UserError(f"by rare chance the name {name} is taken; run the same command again")
        entry = (
            Roster(fronts={name: digest})
            if role == "front"
            else Roster({name: digest}, catalog=self._assignment(name))
        )
        self._gossiper.record(entry)
        return name

    def _assignment(self, name: str) -> Catalog:
        catalog, now_s = (roster := self._gossiper.roster).catalog, time.monotonic()
        newcomers = {each: at_s for each, at_s in self._admitted_s.items() if now_s - at_s < NEWCOMER_S}
        self._admitted_s = newcomers | {name: now_s}
        replica = (
            self._folder.replica_of(catalog.pools[pool].spec) if (pool := catalog.pool_of(name)) else None
        )
        return admission(roster, name, Shape.of(replica.spec), list(newcomers)) if replica else Catalog()

    def _with_secrets(self, response: JoinResponse) -> JoinResponse:
        root = self._folder.secrets
        secrets = {str(path.relative_to(root)): path.read_bytes() for path in root.rglob("*.pem")}
        return replace(response, secrets=secrets, roster=self._gossiper.roster)


def _vacant_site(sites: Sequence[str], roster: Roster) -> str | None:
    """Of those in --sites, the first with the fewest machines."""
    taken = [site_of(name) for name in roster.machines.keys() - roster.removed]
    return min(sites, key=taken.count, default=None)


async def _call_back(address: str) -> None:
    """Others must be able to dial a gateway. A worker gives an address only if its operator did."""
    try:
        async with asyncio.timeout(CALL_BACK_TIMEOUT_S):
            (await tcp.connect(address, None)).socket.close()
    except OSError as error:
        raise UserError(
            f"the cluster cannot reach this machine at {address} ({error.strerror or 'no answer'}); "
            "open that port to the other machines, or give --advertise an address that they can reach"
        ) from None
