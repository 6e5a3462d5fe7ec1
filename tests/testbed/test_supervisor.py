"""How `relay up` ends what it has started."""

import sys
from contextlib import closing

import pytest

from relay.system.processes import Ports
from relay.system.terminal import Notes
from relay.testbed.cluster import supervisor
from relay.testbed.cluster.options import Options
from relay.testbed.profile import load_profile

pytestmark = pytest.mark.long


def test_a_second_ctrl_c_cuts_the_gateways_grace_short_and_the_emulator_still_ends(tmp_path, monkeypatch):
    monkeypatch.setattr(supervisor, "_WARM", "")
    monkeypatch.setattr(supervisor, "wait_until", lambda *_: sys.exit(0))  # As the signal's handler does.

    with closing(Ports()) as ports:
        cluster = supervisor.Supervisor(Options(port=ports.reserve()), load_profile("lan"), tmp_path, Notes())
        with closing(cluster):
            cluster._start_emulator()
            [thread] = cluster._threads

    thread.join(120)
    assert not thread.is_alive()
