"""How a machine gets its certificate, and then each next one. Its key is made here, and never leaves.

Nothing is written until the cluster has said yes.
"""

import ssl
import time
from collections.abc import Callable, Sequence
from contextlib import closing
from typing import TypeVar

from relay.agent.admissions import certificate_life, name_for
from relay.agent.folder import Folder, Identity
from relay.agent.network import own_site
from relay.control.joining.client import NoAnswerError, Registrars
from relay.control.joining.messages import Admission, Application
from relay.control.joining.roster import GATEWAY_SUFFIX, Roster
from relay.control.joining.token import Token, pin_of
from relay.disk import write_whole
from relay.errors import UserError
from relay.terminal import Terminal
from relay.transport import certificates
from relay.transport.certificates import Authority
from relay.transport.tls import Credentials, trusting

PATIENCE_S = 60.0  # For a gateway that may be starting at the same moment.
RETRY_S = 0.5
TIMEOUT_S = 10.0  # The gateway calls back, and tells the other gateways, before it answers.

Result = TypeVar("Result")


def found_cluster(folder: Folder, site: str) -> Identity:
    """The first machine admits itself."""
    nodes, registrars = Authority.at(folder.node_authority), Authority.at(folder.registrar_authority)
    key = certificates.new_key()
    digest = certificates.key_digest(key.public_key())
    identity = Identity(name_for(site, digest, nodes.secret), pin_of(registrars.pem), is_gateway=True)
    certificates.write_key(folder.worker.key, key)
    folder.save_roster(Roster(machines={identity.name: digest}))
    folder.save_identity(identity)
    return identity


def enrol(
    folder: Folder, token: Token, site: str | None, address: str, terminal: Terminal, *, gateway: bool
) -> Identity:
    """We must be listening at `address`. Raises UserError."""
    key = certificates.read_key(folder.worker.key) if folder.identity else certificates.new_key()
    authority, reached = _patiently(lambda: _find_cluster(token), terminal)
    application = Application(
        certificates.signing_request(key), str(token), gateway, site, own_site(), address
    )
    with closing(Registrars(trusting(authority), TIMEOUT_S)) as registrars:
        addresses = [reached, *token.addresses]
        admission = _patiently(
            lambda: registrars.ask_any(addresses, "enrol", Admission, application), terminal
        )
    certificates.write_key(folder.worker.key, key)
    write_whole(folder.worker.registrar_authority, authority)
    write_whole(folder.worker.authority, admission.authority)
    write_whole(folder.worker.certificate, admission.certificate)
    note_gateways(folder.worker, admission.gateways)
    for name, content in admission.secrets.items():
        write_whole(folder.secrets / name, content)
    if admission.roster:
        write_whole(folder.api_keys, admission.roster.api_keys.text.encode())
        folder.save_roster(admission.roster)
    identity = Identity(admission.name, token.pin, gateway)
    folder.save_identity(identity)
    return identity


def renew(credentials: Credentials) -> None:
    """Shows the key and not the certificate, which may have expired. Raises as `Registrars` do."""
    application = Application(certificates.signing_request(certificates.read_key(credentials.key)))
    with closing(Registrars(trusting(credentials.registrar_authority.read_bytes()))) as registrars:
        admission = registrars.ask_any(credentials.gateways(), "enrol", Admission, application)
    write_whole(credentials.certificate, admission.certificate)


def renew_as_gateway(folder: Folder, name: str, host: str) -> None:
    """A gateway's machine holds the authorities, so it needs nobody."""
    nodes, registrars = Authority.at(folder.node_authority), Authority.at(folder.registrar_authority)
    life = certificate_life()
    registrars.issue(folder.registrar, name, "gateway", life, [host])
    nodes.issue(folder.gateway, name + GATEWAY_SUFFIX, "gateway", life)
    nodes.issue(folder.worker, name, "worker", life)
    for credentials in (folder.gateway, folder.worker):
        write_whole(credentials.registrar_authority, registrars.pem)


def note_gateways(credentials: Credentials, addresses: Sequence[str]) -> None:
    if addresses:
        write_whole(credentials.gateways_file, "\n".join(addresses).encode())
        credentials.gateways.look_again()


def _find_cluster(token: Token) -> tuple[bytes, str]:
    """The authority that the token pins, and an address that has it. Nothing secret is sent before this."""
    unverified = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    unverified.check_hostname, unverified.verify_mode = False, ssl.CERT_NONE
    failures, strangers = [], []
    with closing(Registrars(unverified)) as registrars:
        for address in token.addresses:
            try:
                authority = registrars.send(address, "authority")
            except NoAnswerError as error:
                failures.append(str(error))
                continue
            if pin_of(authority) == token.pin:
                return authority, address
            strangers.append(address)
    if failures:
        raise NoAnswerError("; ".join(failures))
    raise UserError(
        f"this token is for another cluster than the one at {strangers[0]}; run `relay token` there"
    )


def _patiently(call: Callable[[], Result], terminal: Terminal) -> Result:
    deadline_s = time.monotonic() + PATIENCE_S
    terminal.wait("Asking the cluster to admit this machine")
    while True:
        try:
            return call()
        except NoAnswerError as error:
            problem = (
                f"no gateway in this token has admitted us ({error}); check that Relay is running there, and "
                "that port is open; or, if that machine is gone, run `relay token` on a gateway that is left"
            )
            if time.monotonic() > deadline_s:
                raise UserError(problem) from None
            terminal.wait(f"Trying again: {problem}")
            time.sleep(RETRY_S)
