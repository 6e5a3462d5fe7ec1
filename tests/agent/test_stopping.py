"""Machines can be told to stop, all at once or in any order, and no stream is cut without a word."""

import signal
from contextlib import closing
from pathlib import Path

import pytest

from relay.agent.pools.assigned_worker import DRAIN_LIMIT_S
from tests.gateway.readings import Reading, connect, reference
from tools.machines import Machines

pytestmark = pytest.mark.long

SLOW, PATIENT = "--layer-step-ms=20", ("--speculation=off", "--suspect-after-s=5")


def test_no_machine_waits_for_a_planner_that_has_stopped_too(tmp_path: Path) -> None:
    with closing(Machines(tmp_path)) as machines:
        first = machines.serve("toy", "--stages=2", "--suspect-after-s=5")
        both = first, machines.join("second", first.token("--gateway"), "--gateway")
        machines.wait_until(lambda: all(each.has_said("Serving at") for each in both))

        for machine in both:
            machine.process.terminate()

        machines.wait_until(lambda: all(each.process.poll() == 0 for each in both), DRAIN_LIMIT_S / 6)


def test_a_stream_outlives_a_new_setting_and_at_its_gateways_end_is_told_what_it_has(tmp_path: Path) -> None:
    with closing(Machines(tmp_path)) as machines:
        first = machines.serve("toy", "--no-worker", *PATIENT)
        second = machines.join("second", first.token("--gateway"), "--gateway", SLOW)
        machines.wait_until(second.is_serving)
        with connect(second.url) as http:
            reading = Reading(http, max_tokens=1000).until(1)
            first.command.append("--max-queue-s=100")
            machines.reboot(first)
            machines.wait_until(
                lambda: second.folder.node_config().settings.max_queue_s == 100 and first.is_serving()
            )
            assert not reading.until(60).error

            second.process.send_signal(signal.SIGINT)
            error = reading.until().error

        assert error and error["code"] == "shutdown"
        assert error["committed"]["token_ids"] == reading.tokens == reference(len(reading.tokens))


def test_a_stage_that_is_told_to_stop_after_its_gateway_finishes_its_streams(tmp_path: Path) -> None:
    with closing(Machines(tmp_path)) as machines:
        first = machines.serve("toy", "--no-worker", *PATIENT)
        stage = machines.join("stage", first.token(), SLOW)
        machines.wait_until(lambda: stage.has_said("is serving"))
        with connect(first.url) as http:
            reading = Reading(http, max_tokens=30).until(1)

            first.process.terminate()
            machines.wait_until(lambda: stage.has_said("shutting down") or first.process.poll() is not None)
            stage.process.terminate()

            assert reading.until().done and reading.tokens == reference(30)
        machines.wait_until(lambda: first.process.poll() == stage.process.poll() == 0, DRAIN_LIMIT_S / 6)
