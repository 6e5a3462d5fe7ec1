"""Certificate authorities, and the certificates they issue.

A certificate names a node and its role, and serves it as client and as server. An authority's key stays
in its own folder; a node's folder holds only what that node may know.
"""

import hashlib
import ipaddress
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Self

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from relay.system.disk import write_whole
from relay.transport.tls import Credentials, CredentialsError, Holder, Role, holder_of

AUTHORITY_LIFE = timedelta(days=36500)  # Nothing renews it, so it must not end.
VALID_FROM = datetime(1970, 1, 1, tzinfo=UTC)  # So that no clock, ours or a peer's, finds it too early.
LOOPBACK_HOSTS = ("localhost", "127.0.0.1", "::1")

Key = ec.EllipticCurvePrivateKey
PublicKey = ec.EllipticCurvePublicKey

_PEM = serialization.Encoding.PEM


@dataclass(frozen=True, slots=True)
class Authority:
    certificate: x509.Certificate
    key: Key

    @classmethod
    def load(cls, directory: Path) -> Self:
        """Raises CredentialsError. Another authority would be another cluster, so none is made here."""
        try:
            certificate = x509.load_pem_x509_certificate((directory / "ca.pem").read_bytes())
            return cls(certificate, read_key(directory / "ca-key.pem"))
        except (FileNotFoundError, ValueError):
            raise CredentialsError(
                f"ca.pem or ca-key.pem in {directory} is missing or damaged; "
                "put both back from a backup, or from another gateway's state folder"
            ) from None

    @classmethod
    def at(cls, directory: Path) -> Self:
        """The authority in `directory`, which is made if it is missing. A key that is there is kept."""
        certificate_path, key_path = directory / "ca.pem", directory / "ca-key.pem"
        if not certificate_path.exists():
            key = read_key(key_path) if key_path.exists() else new_key()
            subject = _subject(directory.name, "authority")
            certificate = (
                _draft(subject, key.public_key(), subject, key, AUTHORITY_LIFE)
                .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
                .add_extension(_key_usage(signs_certificates=True), critical=True)
                .sign(key, hashes.SHA256())
            )
            write_key(key_path, key)
            write_whole(certificate_path, certificate.public_bytes(_PEM))
        return cls.load(directory)

    @property
    def pem(self) -> bytes:
        return self.certificate.public_bytes(_PEM)

    @property
    def secret(self) -> bytes:
        """Known to whoever holds this authority, and to nobody else."""
        return hashlib.sha256(b"Relay's secret" + _key_pem(self.key)).digest()

    def sign(
        self, key: PublicKey, name: str, role: Role, life: timedelta, hosts: Sequence[str] = ()
    ) -> bytes:
        """Only etcd looks at `hosts`: its members must be named by the addresses that they use."""
        names = [_host_name(host) for host in dict.fromkeys([*LOOPBACK_HOSTS, *hosts])]
        usages = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
        return (
            _draft(_subject(name, role), key, self.certificate.subject, self.key, life)
            .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
            .add_extension(_key_usage(signs_certificates=False), critical=True)
            .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
            .add_extension(x509.SubjectAlternativeName(names), critical=False)
            .sign(self.key, hashes.SHA256())
            .public_bytes(_PEM)
        )

    def issued_to(self, pem: bytes, key: PublicKey) -> Holder | None:
        """The worker or front to which this authority issued that for that key, however long ago."""
        try:
            certificate = x509.load_pem_x509_certificate(pem)
            certificate.verify_directly_issued_by(self.certificate)
        except (ValueError, TypeError, InvalidSignature, UnsupportedAlgorithm, x509.InvalidVersion):
            return None
        holder = holder_of(certificate.public_bytes(serialization.Encoding.DER))
        return holder if holder.role in ("worker", "front") and certificate.public_key() == key else None

    def issue(
        self, credentials: Credentials, name: str, role: Role, life: timedelta, hosts: Sequence[str] = ()
    ) -> Credentials:
        """Fill a node's folder on this machine. A key that is already there is kept."""
        if not credentials.key.exists():
            write_key(credentials.key, new_key())
        key = read_key(credentials.key).public_key()
        write_whole(credentials.authority, self.pem)
        write_whole(credentials.certificate, self.sign(key, name, role, life, hosts))
        return credentials


def signing_request(key: Key) -> bytes:
    """Shows the public key, and proves that the sender has the private one."""
    request = x509.CertificateSigningRequestBuilder().subject_name(x509.Name([]))
    return request.sign(key, hashes.SHA256()).public_bytes(_PEM)


def key_in_request(pem: bytes) -> PublicKey:
    """Raises ValueError."""
    request = x509.load_pem_x509_csr(pem)
    if not request.is_signature_valid or not isinstance(key := request.public_key(), PublicKey):
        raise ValueError("the request is not signed by an elliptic-curve key")
    return key


def key_digest(key: PublicKey) -> str:
    der = key.public_bytes(serialization.Encoding.DER, serialization.PublicFormat.SubjectPublicKeyInfo)
    return hashlib.sha256(der).hexdigest()


def key_digest_in(certificate_der: bytes) -> str:
    key = x509.load_der_x509_certificate(certificate_der).public_key()
    assert isinstance(key, PublicKey), "an authority signs no other kind"
    return key_digest(key)


def is_due(credentials: Credentials, life: timedelta) -> bool:
    """Whether a third of the certificate's life has gone, which leaves time to try and try again."""
    return time_left(credentials.certificate.read_bytes()) < life * 2 / 3


def time_left(pem: bytes) -> timedelta:
    return x509.load_pem_x509_certificate(pem).not_valid_after_utc - datetime.now(UTC)


def new_key() -> Key:
    return ec.generate_private_key(ec.SECP256R1())


def read_key(path: Path) -> Key:
    try:
        key = serialization.load_pem_private_key(path.read_bytes(), password=None)
    except (FileNotFoundError, ValueError, UnsupportedAlgorithm):
        raise CredentialsError(
            f"{path} is missing or damaged; put it back from a backup, "
            "or join as a new machine, with an empty --state-dir"
        ) from None
    if not isinstance(key, Key):
        raise CredentialsError(f"{path} is not an elliptic-curve key")
    return key


def write_key(path: Path, key: Key) -> None:
    write_whole(path, _key_pem(key))


def _key_pem(key: Key) -> bytes:
    return key.private_bytes(_PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())


def _draft(
    subject: x509.Name, key: PublicKey, issuer: x509.Name, issuer_key: Key, life: timedelta
) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    signer = x509.AuthorityKeyIdentifier.from_issuer_public_key(issuer_key.public_key())
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(issuer)
        .public_key(key)
        .serial_number(x509.random_serial_number())
        .not_valid_before(VALID_FROM)
        .not_valid_after(now + life)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key), critical=False)
        .add_extension(signer, critical=False)
    )


def _subject(name: str, role: str) -> x509.Name:
    # No common name: with its own access control on, etcd's JSON gateway refuses a client that has one.
    return x509.Name(
        [
            x509.NameAttribute(NameOID.ORGANIZATION_NAME, "Relay"),
            x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, name),
            x509.NameAttribute(NameOID.TITLE, role),
        ]
    )


def _host_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _key_usage(*, signs_certificates: bool) -> x509.KeyUsage:
    return x509.KeyUsage(
        digital_signature=True,
        key_cert_sign=signs_certificates,
        crl_sign=signs_certificates,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
