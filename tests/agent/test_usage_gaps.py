"""On real machines: a total that is short after a restart says so (P411)."""

import shutil
import signal
import sqlite3
from contextlib import closing

import pytest

from relay.accounts import gaps
from relay.accounts.database import FILE
from tests.agent.machines import machines as machines
from tests.agent.machines import power_off
from tests.agent.test_keeping_usage import billed, gaps_named_by, gateways_of, tokens_from

pytestmark = pytest.mark.long


def test_counts_that_a_front_held_as_it_was_killed_are_a_gap_once_it_is_back(machines):
    (gateway,) = gateways_of(machines, 1)
    front = machines.join("front", gateway.token("--front"), "--front", "--front-processes=1")
    machines.wait_until(front.is_serving)
    with closing(sqlite3.connect(gateway.folder.accounts / FILE, timeout=120)) as stalled:
        stalled.execute("BEGIN IMMEDIATE")
        assert tokens_from(front, 5) == 5
        machines.wait_until(front.folder.unsaved_days.exists)
        for each in front, gateway:
            power_off(machines, each)
    for each in front, gateway:
        machines.reboot(each)

    machines.wait_until(lambda: gaps.DROPPED in gaps_named_by(gateway))
    machines.wait_until(lambda: gateway.operate("usage", "--strict", "--until=2020-01-31").returncode == 0)


def test_accounts_that_are_older_than_a_stop_by_ctrl_c_are_a_gap(machines):
    (gateway,) = gateways_of(machines, 1)
    assert tokens_from(gateway, 5) == 5
    machines.wait_until(lambda: billed(gateway) == 5)
    gateway.process.send_signal(signal.SIGINT)
    assert gateway.process.wait(300) == 0
    shutil.rmtree(gateway.folder.accounts)
    machines.reboot(gateway)

    machines.wait_until(lambda: gaps.LACKING in gaps_named_by(gateway))
