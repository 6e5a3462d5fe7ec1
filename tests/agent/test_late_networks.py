"""A machine that starts before its network does not keep the address that it finds meanwhile."""

from contextlib import closing
from pathlib import Path
from unittest.mock import Mock

import pytest

from relay.agent import startup
from relay.agent.host import network
from relay.agent.host.network import host_once_up
from relay.agent.host.state_folder import StateFolder
from relay.agent.join.enrolment import found_cluster
from relay.agent.serve.command import ServeCommand
from relay.cluster.joining.messages import Layout
from relay.cluster.roster import Roster
from relay.options import ApiOptions, ComputeOptions, NodeOptions, ServingOptions
from relay.system.processes import Ports
from relay.system.terminal import Terminal
from tools.machines import PORT_BLOCKS
from tools.random_model import write_random_checkpoint

OURS, BRIDGE, LOOPBACK = "10.0.0.7", "172.17.0.1", "127.0.0.1"


@pytest.mark.parametrize("meanwhile", [LOOPBACK, BRIDGE])
def test_a_gateway_waits_for_its_last_address(meanwhile: str) -> None:
    said: list[str] = []

    assert host_once_up(OURS, iter([meanwhile] * 3 + [OURS]).__next__, said.append) == OURS
    assert OURS in said[0]


def test_one_that_was_alone_takes_any() -> None:
    assert host_once_up(LOOPBACK, lambda: OURS, pytest.fail) == OURS


@pytest.mark.parametrize(
    ("others", "found", "host"),
    [({"other": ""}, OURS, OURS), ({}, OURS, LOOPBACK), ({"other": ""}, LOOPBACK, LOOPBACK)],
)
def test_a_serve_that_needs_no_other_machine_stays_where_those_that_it_has_can_call_it(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, others: dict[str, str], found: str, host: str
) -> None:
    name = found_cluster(folder := StateFolder(tmp_path), "here").name
    roster = folder.roster.merge(Roster(machines=others))
    folder.save_roster(roster.merge(roster.announcement(name, f"{OURS}:1", f"https://{OURS}:2", 1)))
    monkeypatch.setattr(startup, "own_host", Mock(side_effect=[found] * 20))
    monkeypatch.setattr(network, "MOVED_AFTER_S", 0)
    monkeypatch.setattr(startup, "Agent", agent := Mock())
    model = str(write_random_checkpoint(tmp_path / "model"))

    with closing(Ports()) as ports:
        node = NodeOptions(state_dir=tmp_path, node_port=ports.reserve(PORT_BLOCKS) + 1)
        layout = Layout(1, None, (), ports.reserve(), ())
        options = ApiOptions(), node, ComputeOptions()
        with startup.serve(ServeCommand(model, ServingOptions(), layout), *options, None, Terminal(), Mock()):
            assert agent.call_args.args[0].listeners.advertise == host
