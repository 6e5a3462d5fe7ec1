"""A machine that starts before its network does not keep the address that it finds meanwhile."""

import pytest

from relay.agent.network import host_once_up

OURS, BRIDGE, LOOPBACK = "10.0.0.7", "172.17.0.1", "127.0.0.1"


@pytest.mark.parametrize("meanwhile", [LOOPBACK, BRIDGE])
def test_a_gateway_waits_for_its_last_address(meanwhile: str) -> None:
    said: list[str] = []

    assert host_once_up(OURS, iter([meanwhile] * 3 + [OURS]).__next__, said.append) == OURS
    assert OURS in said[0]


def test_one_that_was_alone_takes_any() -> None:
    assert host_once_up(LOOPBACK, lambda: OURS, pytest.fail) == OURS
