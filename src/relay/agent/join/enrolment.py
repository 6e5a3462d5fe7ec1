"""The joiner's side of joining: how a machine gets its certificate, and renews it.

Its private key is made here and never leaves. Nothing is written until the cluster has said yes.
"""

import ssl
import time
from collections.abc import Callable, Sequence
from contextlib import closing
from pathlib import Path
from typing import TypeVar

from relay.agent.etcd.tunnel import inner_host
from relay.agent.host.network import own_site
from relay.agent.host.state_folder import Identity, StateFolder
from relay.agent.join.handler import certificate_life, name_for
from relay.cluster.joining.client import ControlServers, NoAnswerError
from relay.cluster.joining.messages import JoinRequest, JoinResponse
from relay.cluster.joining.token import Token, pin_of
from relay.cluster.protocols import SPOKEN
from relay.cluster.roster import FRONT_SUFFIX, GATEWAY_SUFFIX, Roster
from relay.errors import UserError
from relay.system.disk import inside, write_whole
from relay.system.terminal import Terminal
from relay.transport import certificates
from relay.transport.certificates import Authority
from relay.transport.tls import Credentials, CredentialsError, Role, at_any_date, trusting

ADMISSION_TIMEOUT_S = 60.0  # For a gateway that may be starting at the same moment.
RETRY_S = 0.5
TIMEOUT_S = 10.0  # The gateway calls back, and tells the other gateways, before it answers.

Result = TypeVar("Result")


def found_cluster(folder: StateFolder, site: str) -> Identity:
    """The first machine admits itself."""
    nodes = Authority.at(folder.node_authority)
    control_servers = Authority.at(folder.control_server_authority)
    key = _own_key(folder)
    digest = certificates.key_digest(key.public_key())
    name = folder.roster.name_of(digest) or name_for(site, digest, nodes.secret)
    identity = Identity(name, pin_of(control_servers.pem), is_gateway=True)
    certificates.write_key(folder.worker.key, key)
    folder.save_roster(folder.roster.merge(Roster(machines={name: digest})))
    folder.save_identity(identity)
    return identity


def recover_gateway(folder: StateFolder) -> Identity | None:
    """One whose identity is damaged admits itself again, since the others may be waiting to sync with it."""
    if not (roster := folder.roster).gateways:
        return None
    name = roster.name_of(certificates.key_digest(_own_key(folder).public_key()))
    has_authorities = all(
        any(each.glob("*.pem")) for each in (folder.node_authority, folder.control_server_authority)
    )
    return found_cluster(folder, "") if name in roster.gateways and has_authorities else None


def enrol(
    folder: StateFolder, token: Token, site: str | None, address: str, terminal: Terminal, role: Role
) -> Identity:
    """If it gives an `address`, it must be listening there. Raises UserError."""
    key = _own_key(folder)
    authority, reached = _retrying(lambda: _find_cluster(token.addresses, token.pin), terminal)
    join_request = JoinRequest(
        certificates.signing_request(key), str(token), role, site, own_site(), address, SPOKEN
    )
    with closing(ControlServers(at_any_date(trusting(authority)), TIMEOUT_S)) as control_servers:
        addresses = [reached, *token.addresses]
        response = _retrying(
            lambda: control_servers.ask_any(addresses, "enrol", JoinResponse, join_request), terminal
        )
    certificates.write_key(folder.worker.key, key)
    write_whole(folder.worker.control_server_authority, authority)
    write_whole(folder.worker.authority, response.authority)
    write_whole(folder.worker.certificate, response.certificate)
    note_gateways(folder.worker, response.gateways)
    for name, content in response.secrets.items():
        write_whole(inside(folder.secrets, name), content)
    if response.roster:
        folder.save_roster(response.roster)
    identity = Identity(response.name, token.pin, role == "gateway", role == "front")
    folder.save_identity(identity)
    return identity


def renew(credentials: Credentials) -> None:
    """Renew the certificate by proving that we hold its key, so this works even after it has expired."""
    request = certificates.signing_request(certificates.read_key(credentials.key))
    join_request = JoinRequest(request, protocols=SPOKEN, certificate=_bytes_in(credentials.certificate))
    context = at_any_date(trusting(credentials.control_server_authority.read_bytes()))
    with closing(ControlServers(context)) as control_servers:
        response = control_servers.ask_any(credentials.gateways(), "enrol", JoinResponse, join_request)
    write_whole(credentials.authority, response.authority)
    write_whole(credentials.certificate, response.certificate)


def restore_authority(credentials: Credentials, pin: bytes) -> None:
    """Fetch the control servers' certificate again, if ours is lost or damaged. Raises NoAnswerError."""
    if pin_of(_bytes_in(credentials.control_server_authority)) != pin:
        write_whole(credentials.control_server_authority, _find_cluster(credentials.gateways(), pin)[0])


def _bytes_in(path: Path) -> bytes:
    return path.read_bytes() if path.exists() else b""


def renew_as_gateway(folder: StateFolder, name: str, host: str) -> None:
    """A gateway's machine holds the certificate authorities, so it signs its own certificates."""
    nodes = Authority.load(folder.node_authority)
    control_servers = Authority.load(folder.control_server_authority)
    life = certificate_life()
    # Nobody knows these by their keys.
    for credentials in (folder.control_server, folder.gateway, folder.front):
        try:
            certificates.read_key(credentials.key)
        except CredentialsError:
            certificates.write_key(credentials.key, certificates.new_key())
    control_servers.issue(folder.control_server, name, "gateway", life, [inner_host(host)])
    nodes.issue(folder.gateway, name + GATEWAY_SUFFIX, "gateway", life)
    nodes.issue(folder.front, name + FRONT_SUFFIX, "front", life)
    nodes.issue(folder.worker, name, "worker", life)
    for credentials in (folder.gateway, folder.worker):
        write_whole(credentials.control_server_authority, control_servers.pem)


def note_gateways(credentials: Credentials, addresses: Sequence[str]) -> None:
    if addresses:
        credentials.gateways.publish("\n".join(addresses))


def _own_key(folder: StateFolder) -> certificates.Key:
    return certificates.read_key(folder.worker.key) if folder.worker.key.exists() else certificates.new_key()


def _find_cluster(addresses: Sequence[str], pin: bytes) -> tuple[bytes, str]:
    """Fetch the authority that a token pins, and say from which address. No secret is sent yet."""
    unverified = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    unverified.check_hostname, unverified.verify_mode = False, ssl.CERT_NONE
    failures, strangers = [], []
    with closing(ControlServers(unverified)) as control_servers:
        for address in addresses:
            try:
                authority = control_servers.send(address, "authority")
            except NoAnswerError as error:
                failures.append(str(error))
                continue
            if pin_of(authority) == pin:
                return authority, address
            strangers.append(address)
    if failures:
        raise NoAnswerError("; ".join(failures))
    raise UserError(
        f"this token is for another cluster than the one at {strangers[0]}; run `relay token` there"
    )


def _retrying(call: Callable[[], Result], terminal: Terminal) -> Result:
    deadline_s = time.monotonic() + ADMISSION_TIMEOUT_S
    terminal.wait("Asking the cluster to admit this machine")
    while True:
        try:
            return call()
        except NoAnswerError as error:
            problem = (
                f"no gateway in this token has admitted us ({error}); check that Relay is running there, and "
                "that port is open; if it is reached by another address, as behind NAT or a VPN, give it "
                "that one with --advertise; or, if it is gone, run `relay token` on a gateway that is left"
            )
            if time.monotonic() > deadline_s:
                raise UserError(problem) from None
            terminal.wait(f"Trying again: {problem}")
            time.sleep(RETRY_S)
