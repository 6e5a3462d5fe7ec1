"""The loopback ports that a gateway draws for etcd are never those that it offers to other machines."""

import sys
from contextlib import ExitStack, closing
from unittest.mock import Mock

import pytest

from relay.agent.host.network import Listeners
from relay.system.processes import LOOPBACK, Ports

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="Only Linux can hold a port for later.")


def test_a_port_is_either_claimed_or_reserved_whichever_comes_first() -> None:
    with ExitStack() as stack, closing(Ports()) as ports:
        listeners, first, second = Listeners(LOOPBACK, stack), ports.reserve(), ports.reserve()
        claimed = listeners.claim(first)

        reserved = listeners.reserve(Mock(reserve=Mock(side_effect=[claimed, second])))

        assert (claimed, reserved) == (first, second)
        with pytest.raises(OSError, match="in use"):
            listeners.hold(reserved, LOOPBACK)
