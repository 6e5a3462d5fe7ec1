"""What `--advertise` takes."""

from contextlib import ExitStack

import pytest

from relay.agent.host.network import Listeners
from relay.errors import UserError


@pytest.mark.parametrize(
    ("advertise", "address"),
    [
        ("office.example", "office.example:7400"),
        ("office.example:443", "office.example:443"),
        ("2001:db8::1", "[2001:db8::1]:7400"),
        ("[2001:db8::1]:443", "[2001:db8::1]:443"),
    ],
)
def test_a_worker_offers_the_port_that_leads_to_its_own(advertise: str, address: str) -> None:
    assert Listeners(advertise, ExitStack(), is_gateway=False).from_outside(7400) == address


@pytest.mark.parametrize("advertise", ["0.0.0.0", "::", "0.0.0.0:7", ":7", "host:", "host:0", "host:70000"])
def test_an_address_that_nobody_can_dial_is_refused(advertise: str) -> None:
    with pytest.raises(UserError, match="HOST:PORT"):
        Listeners(advertise, ExitStack(), is_gateway=False)


def test_a_gateway_is_told_how_to_choose_its_ports() -> None:
    with pytest.raises(UserError, match="--node-port"):
        Listeners("office.example:443", ExitStack())
