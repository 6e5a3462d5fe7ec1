"""What an authority issues, and who can read its keys."""

import ssl
import stat
from datetime import UTC, datetime, timedelta
from ipaddress import ip_address
from pathlib import Path

import pytest
from cryptography import x509

from relay.transport.certificates import Authority
from relay.transport.datagrams.formats import Offer
from relay.transport.paths.calls import Handshake
from relay.transport.tls import Credentials
from tools.certificates import issue


def issued(tls_dir: Path, name: str, *hosts: str) -> x509.Certificate:
    return x509.load_pem_x509_certificate(issue(tls_dir, name, hosts).certificate.read_bytes())


def test_a_node_added_later_has_the_same_authority(tmp_path: Path) -> None:
    issued(tmp_path, "first")
    later = issued(tmp_path, "later")

    later.verify_directly_issued_by(x509.load_pem_x509_certificate((tmp_path / "first/ca.pem").read_bytes()))


def test_keys_are_private_and_the_authoritys_is_in_no_nodes_folder(tmp_path: Path) -> None:
    issued(tmp_path, "node")

    keys = [path for path in tmp_path.rglob("*.pem") if b"PRIVATE KEY" in path.read_bytes()]

    modes = {str(path.relative_to(tmp_path)): stat.S_IMODE(path.stat().st_mode) for path in keys}
    assert modes == {"ca-key.pem": 0o600, "node/node-key.pem": 0o600}


def test_what_a_fast_clock_issues_is_valid_by_the_true_time(tmp_path: Path) -> None:
    node = issued(tmp_path, "node")
    authority = x509.load_pem_x509_certificate((tmp_path / "ca.pem").read_bytes())

    assert max(node.not_valid_before_utc, authority.not_valid_before_utc) < datetime(2000, 1, 1, tzinfo=UTC)


def test_hosts_are_named_in_the_certificate(tmp_path: Path) -> None:
    certificate = issued(tmp_path, "etcd-1", "etcd-1.example", "192.0.2.1")

    names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value

    assert {"etcd-1.example", ip_address("192.0.2.1")} <= {name.value for name in names}


def test_an_expired_nodes_certificate_is_no_control_servers(tmp_path: Path) -> None:
    """Not even to a folder that has no other authority than the nodes' own."""
    expired = Authority.at(tmp_path).issue(Credentials(tmp_path / "old"), "old", "worker", timedelta(days=-1))
    client = Handshake(issue(tmp_path, "node").control_server_context(), Offer.draw())
    server = Handshake(expired.server_context(), None)

    with pytest.raises(ssl.SSLCertVerificationError, match="expired"):
        client.feed(server.feed(client.feed(b"")))
