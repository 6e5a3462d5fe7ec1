"""A front with no key cannot fill a coordinator's memory with replies, or hold its loop (P87)."""

import socket
import ssl
from contextlib import ExitStack, suppress

import msgspec
import pytest

from relay.gateway.channel import FROM_FRONT, decode
from relay.gateway.protocol.messages import PART_BYTES, Close, Hello, Identify
from relay.ring.messages import ProtocolError
from relay.transport.connection import LINKS_PER_NODE
from relay.transport.frames import header
from relay.transport.tcp import split_address
from tests.agent.machines import import_keys, power_off, status_for
from tests.agent.machines import machines as machines
from tools.machines import WAIT_TIMEOUT_S, Machines

ROUNDS = 60  # Of 20,000 questions on each link. Their replies take over 1 GB.


@pytest.mark.long
def test_links_that_never_read_share_one_bound(machines: Machines) -> None:
    first = machines.serve("toy", "--no-worker")
    import_keys(first, "sk-alice-0123456789 alice\n")
    front = machines.join("front", first.token("--front"), "--front")
    machines.wait_until(lambda: status_for(front, "sk-alice-0123456789") == 200)
    power_off(machines, front)
    coordinator, [pool] = first.child("gateway"), first.folder.roster.catalog.live
    address = split_address(first.folder.roster.gateways[first.name].coordinator)
    hello = Hello("", "a", "http://a:1", 0, demands_keys=True, pool=pool)
    frame = msgspec.msgpack.encode([hello, *[Identify(1, (), "")] * 20_000])
    before_bytes = most_bytes = coordinator.memory_info().rss

    with ExitStack() as stack:
        context = front.folder.worker.client_context()
        plain = (socket.create_connection(address, WAIT_TIMEOUT_S) for _ in range(LINKS_PER_NODE))
        links = [stack.enter_context(context.wrap_socket(each)) for each in plain]
        for link in links * ROUNDS:
            with suppress(ConnectionError, ssl.SSLError):
                link.sendall(header(frame) + frame)
            most_bytes = max(most_bytes, coordinator.memory_info().rss)
            assert most_bytes - before_bytes < 300e6

    machines.wait_until(lambda: status_for(first, "sk-alice-0123456789") == 200)


def test_a_frame_has_no_more_messages_than_an_honest_one_can() -> None:
    smallest = Close(0)
    most = 1 + PART_BYTES // len(msgspec.msgpack.encode(smallest))

    assert len(decode(FROM_FRONT, msgspec.msgpack.encode([smallest] * most))) == most
    for count in 2 * most, 10 * most:
        with pytest.raises(ProtocolError):
            decode(FROM_FRONT, msgspec.msgpack.encode([smallest] * count))
