"""A worker's agent runs no kernel and serves no API, so it does not pay for their libraries."""

import subprocess
import sys

import pytest


@pytest.mark.long
@pytest.mark.untimed
def test_a_workers_agent_loads_neither_numba_nor_the_apis_libraries():
    script = "import sys, relay.cli.join, relay.agent.startup; print(*sys.modules)"
    loaded = subprocess.check_output([sys.executable, "-c", script], text=True).split()
    assert "relay.agent.agent" in loaded and {"numba", "pydantic", "llguidance"}.isdisjoint(loaded)
