"""A machine is reached by whichever kind of address its caller has."""

import socket
from contextlib import ExitStack

import pytest

from relay.agent.host.network import Listeners
from relay.transport.tcp import listen_on

pytestmark = pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="this machine has no IPv6")


@pytest.mark.parametrize(
    ("found", "bind"),
    [(["192.0.2.7"], "0.0.0.0"), (["2001:db8::7"], "::"), (["192.0.2.7", "2001:db8::7"], "::")],
)
def test_a_name_with_an_ipv6_address_is_listened_for_on_ipv6(monkeypatch, found, bind):
    resolved = [each for host in found for each in socket.getaddrinfo(host, 1)]
    monkeypatch.setattr(socket, "getaddrinfo", lambda *_, **__: resolved)

    with ExitStack() as stack:
        assert Listeners("first.example.test", stack).bind == bind


def test_a_port_on_every_ipv6_address_takes_ipv4_callers_too():
    with listen_on("::", 0) as server, socket.create_connection(("127.0.0.1", server.getsockname()[1])):
        accepted, (host, *_) = server.accept()
        accepted.close()

    assert host.endswith("127.0.0.1")
