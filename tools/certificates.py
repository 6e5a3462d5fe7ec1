"""Certificates for tests and experiments, whose nodes have no agent to get them one."""

from collections.abc import Sequence
from datetime import timedelta
from pathlib import Path

from relay.transport.certificates import Authority
from relay.transport.tls import Credentials, Role

NODE_LIFE = timedelta(days=730)  # Of a certificate that nobody will renew.


def issue(directory: Path, name: str, hosts: Sequence[str] = (), role: Role = "worker") -> Credentials:
    """Write `directory/name`, signed by the authority in `directory`."""
    return Authority.at(directory).issue(Credentials(directory / name), name, role, NODE_LIFE, hosts)
