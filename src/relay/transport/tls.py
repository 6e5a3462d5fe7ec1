"""A node's certificate, and the mutual TLS 1.3 settings made from it.

A peer is trusted because the cluster's authority signed its certificate, whatever its host name:
nodes move and are reached through proxies, and that authority signs nothing else. The name
in it says which node the peer is, and so what it may send.
"""

import ssl
from dataclasses import dataclass
from pathlib import Path
from typing import Self

from cryptography import x509
from cryptography.x509.oid import NameOID


class CredentialsError(ValueError):
    """A folder does not hold a usable certificate, key and authority."""


def name_in(certificate_der: bytes) -> str:
    subject = x509.load_der_x509_certificate(certificate_der).subject
    return "".join(
        str(unit.value) for unit in subject.get_attributes_for_oid(NameOID.ORGANIZATIONAL_UNIT_NAME)
    )


@dataclass(frozen=True, slots=True)
class Credentials:
    directory: Path

    @classmethod
    def load(cls, tls_dir: Path | str, name: str | None = None) -> Self:
        """With a `name`, the certificate must have been issued to that node."""
        credentials = cls(Path(tls_dir))
        try:
            credentials.client_context()
        except OSError as error:
            raise CredentialsError(
                f"{tls_dir} holds no usable ca.pem, node.pem and node-key.pem ({error.strerror}); "
                "`relay init` makes such a folder for each node"
            ) from None
        issued_to = name_in(ssl.PEM_cert_to_DER_cert(credentials.certificate.read_text()))
        if name not in (None, issued_to):
            raise CredentialsError(f"the certificate in {tls_dir} is {issued_to}'s: give {name} its own")
        return credentials

    @property
    def authority(self) -> Path:
        return self.directory / "ca.pem"

    @property
    def certificate(self) -> Path:
        return self.directory / "node.pem"

    @property
    def key(self) -> Path:
        return self.directory / "node-key.pem"

    def client_context(self) -> ssl.SSLContext:
        context = self._configure(ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))
        # Early etcd 3.5 stops at 1.2. Links between nodes are 1.3 all the same, since our servers insist.
        context.minimum_version = ssl.TLSVersion.TLSv1_2
        return context

    def server_context(self) -> ssl.SSLContext:
        context = self._configure(ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER))
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.num_tickets = 0  # Every connection shows a certificate; none resumes a session.
        return context

    def _configure(self, context: ssl.SSLContext) -> ssl.SSLContext:
        context.check_hostname = False
        context.verify_mode = ssl.CERT_REQUIRED
        context.load_verify_locations(self.authority)
        context.load_cert_chain(self.certificate, self.key)
        return context
