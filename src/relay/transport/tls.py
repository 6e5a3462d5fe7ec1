"""A node's certificate, and the mutual TLS 1.3 settings made from it.

A peer is trusted because the cluster's authority signed its certificate, whatever its host name:
nodes move and are reached through proxies, and that authority signs nothing else. The name and the role
in it say which node the peer is, and so what it may send.

On a machine that has joined a cluster, the agent keeps the folder up to date while the node runs.

A machine whose date is far ahead would find every certificate expired, and OpenSSL can be given no other
date. So links check that themselves, by the gateways' date. A control server's is not checked at all: whoever
has had one has had the authority's key too.
"""

import asyncio
import ssl
import time
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from functools import cached_property, lru_cache
from pathlib import Path
from typing import Literal, NamedTuple, Self
from weakref import WeakSet

import structlog
from cryptography import x509
from cryptography.x509.oid import NameOID

from relay.system.disk import Watched
from relay.system.names import Names

LOOK_EVERY_S = 1.0
MAX_REMEMBERED_HOLDERS = 4096  # A control server asks at every call.
WARN_EVERY = timedelta(hours=1)
WARN_AT_SHARE = 0.9  # Of the life that a certificate came with. It should have been renewed long before.

_NO_CHECK_TIME = 0x200000  # OpenSSL's X509_V_FLAG_NO_CHECK_TIME.

Role = Literal["worker", "gateway", "front"]

log = structlog.get_logger()


class CredentialsError(ValueError):
    """A folder does not hold a usable certificate, key and authority."""


class Holder(NamedTuple):
    """To whom a certificate was issued."""

    name: str
    role: str


@lru_cache(MAX_REMEMBERED_HOLDERS)
def holder_of(certificate_der: bytes) -> Holder:
    subject = x509.load_der_x509_certificate(certificate_der).subject
    fields = map(subject.get_attributes_for_oid, (NameOID.ORGANIZATIONAL_UNIT_NAME, NameOID.TITLE))
    return Holder(*("".join(str(each.value) for each in field) for field in fields))


class Credentials:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.authority = directory / "ca.pem"
        self.certificate = directory / "node.pem"
        self.key = directory / "node-key.pem"
        self.files = self.authority, self.certificate, self.key
        self.control_server_authority = directory / "registrar-ca.pem"
        self.gateways_file = directory / "gateways"
        self.gateways = Watched(self.gateways_file, str.split)  # The addresses of their control servers.
        self.removed = Names(directory / "removed")  # Of nodes.
        self.clock_ahead_s = Watched(directory / "clock-ahead", _seconds)  # Of its gateway's.
        self._contexts: WeakSet[ssl.SSLContext] = WeakSet()

    @classmethod
    def load(cls, tls_dir: Path | str, name: str | None = None) -> Self:
        """With a `name`, the certificate must have been issued to that node."""
        credentials = cls(Path(tls_dir))
        try:
            credentials.client_context()
        except OSError as error:
            raise CredentialsError(
                f"{tls_dir} holds no usable ca.pem, node.pem and node-key.pem ({error.strerror}); "
                "`relay join` makes such a folder"
            ) from None
        issued_to = credentials.holder.name if name else None
        if name != issued_to:
            raise CredentialsError(f"the certificate in {tls_dir} is {issued_to}'s: give {name} its own")
        return credentials

    @property
    def holder(self) -> Holder:
        return holder_of(ssl.PEM_cert_to_DER_cert(self.certificate.read_text()))

    def client_context(self) -> ssl.SSLContext:
        return self._show_certificate(trusting(self.authority.read_bytes()))

    @cached_property
    def links_context(self) -> ssl.SSLContext:
        """One for all the links that a node dials. Each takes a millisecond to make."""
        return at_any_date(self.client_context())

    @cached_property
    def links_server_context(self) -> ssl.SSLContext:
        return at_any_date(self.server_context())

    def has_expired(self, certificate_der: bytes) -> bool:
        """Ask after a link's handshake. A date that is behind is kept, in case the gateway's is wrong."""
        ends = x509.load_der_x509_certificate(certificate_der).not_valid_after_utc
        return ends.timestamp() < time.time() - max(self.clock_ahead_s(), 0)

    def control_server_context(self) -> ssl.SSLContext:
        """Control servers have an authority of their own, so that no worker can pose as one."""
        if not self.control_server_authority.exists():
            return self.client_context()
        return self._show_certificate(at_any_date(trusting(self.control_server_authority.read_bytes())))

    def control_server_urls(self) -> list[str]:
        return [f"https://{address}" for address in self.gateways()]

    def server_context(self, clients: Path | None = None) -> ssl.SSLContext:
        """Given another authority for `clients`, it lets in those with no certificate too."""
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.verify_mode = ssl.CERT_OPTIONAL if clients else ssl.CERT_REQUIRED
        context.load_verify_locations(clients or self.authority)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.num_tickets = 0  # Every connection shows a certificate; none resumes a session.
        return self._show_certificate(context)

    async def keep_fresh(self) -> None:
        """For ever: have new connections show each new certificate, and warn if one is overdue."""
        shown, warn_after = b"", datetime.now(UTC)
        while True:
            with suppress(OSError):  # Out of descriptors, say.
                if (latest := self.certificate.read_bytes()) != shown:
                    for context in list(self._contexts):
                        context.load_cert_chain(self.certificate, self.key)
                    shown, ends = latest, x509.load_pem_x509_certificate(latest).not_valid_after_utc
                    warn_after = ends - (1 - WARN_AT_SHARE) * (ends - datetime.now(UTC))
            if shown and datetime.now(UTC) > warn_after:
                log.warning("this node's certificate has not been renewed", expires=ends.isoformat())
                warn_after = datetime.now(UTC) + WARN_EVERY
            await asyncio.sleep(LOOK_EVERY_S)

    def _show_certificate(self, context: ssl.SSLContext) -> ssl.SSLContext:
        context.load_cert_chain(self.certificate, self.key)
        self._contexts.add(context)
        return context


def _seconds(text: str) -> int:
    try:
        return int(text[:13])
    except ValueError:
        return 0


def at_any_date(context: ssl.SSLContext) -> ssl.SSLContext:
    context.verify_flags |= _NO_CHECK_TIME
    return context


def trusting(authority: bytes) -> ssl.SSLContext:
    """For a client, with no certificate of its own yet."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.load_verify_locations(cadata=authority.decode())
    # Early etcd 3.5 stops at 1.2. Links between nodes are 1.3 all the same, since our servers insist.
    context.minimum_version = ssl.TLSVersion.TLSv1_2
    return context
