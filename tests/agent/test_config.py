"""A setting changes while the cluster serves, and no request fails for it."""

import json
from collections.abc import Iterator
from contextlib import closing
from typing import NamedTuple

import psutil
import pytest

from tests.gateway.readings import Reading, connect, reference, request
from tests.gateway.stock_clients import KINDS, harmed, stock_load
from tools.machines import Machine, Machines

pytestmark = [pytest.mark.long, pytest.mark.xdist_group("config")]

TOKENS = 40


class Cluster(NamedTuple):
    machines: Machines
    first: Machine
    second: Machine

    def change(self, *words: str) -> None:
        done = self.first.operate("config", "set", *words)
        assert done.returncode == 0, done.stderr

    def settings(self) -> dict[str, object]:
        listed = json.loads(self.first.operate("config", "list", "--json").stdout)
        return {each["name"]: each["value"] for each in listed}

    def processes(self) -> set[int]:
        agents = (psutil.Process(each.process.pid) for each in (self.first, self.second))
        return {child.pid for agent in agents for child in agent.children()}


@pytest.fixture(scope="module")
def running(tmp_path_factory) -> Iterator[Cluster]:
    with closing(Machines(tmp_path_factory.mktemp("config"))) as machines:
        first = machines.serve("toy", "--stages=2", "--max-queue-s=200", "--layer-step-ms=2")
        yield Cluster(machines, first, machines.join("second", first.token(), "--layer-step-ms=2"))


@pytest.fixture
def pair(running: Cluster) -> Cluster:
    running.machines.wait_until(running.first.is_serving)
    return running


def test_a_limit_changes_under_load_with_no_restart(pair):
    before = pair.processes()
    with stock_load(pair.first.url, len(KINDS), TOKENS) as calls:
        pair.change("suspect-after-s=2", "min-stream-speed=0.5")

    assert calls and harmed(calls, TOKENS) == []
    assert pair.settings().items() >= {"suspect-after-s": 2, "min-stream-speed": 0.5}.items()
    assert pair.processes() == before
    pair.machines.wait_until(lambda: pair.second.folder.node_config().settings.suspect_after_s == 2)


def test_a_stream_is_held_to_the_new_limit(pair):
    """It is longer than the client would wait, until it is changed. Either stage could serve alone."""
    pair.change("stall-s=1e6")
    stages = [each.child("worker") for each in (pair.first, pair.second)]
    with connect(pair.first.url) as http:
        reading = Reading(http, max_tokens=4000).until(1)
        for stage in stages:
            stage.suspend()
        pair.change("stall-s=1")
        try:
            assert reading.until().error["code"] == "stalled"
        finally:
            for stage in stages:
                stage.resume()
            pair.change("stall-s=")
    assert reading.tokens == reference(len(reading.tokens))


def test_a_setting_that_workers_start_with_fails_no_request_even_with_no_spare(pair):
    with stock_load(pair.first.url, len(KINDS), TOKENS) as calls:
        pair.change("speculation=off", "--yes")
        pair.machines.wait_until(pair.first.is_serving)

    assert calls and harmed(calls, TOKENS) == []
    with connect(pair.first.url) as http:
        reports = [
            ring["report"] for ring in http.get("/status").json()["rings"] if ring["state"] == "serving"
        ]
    assert [each["draft_limit"] for each in reports] == ["off"]


@pytest.mark.parametrize(
    ("words", "why"),
    [
        ("stages=3", "needs 3 machines"),
        ("stages=9", "has 8 layers"),
        ("speculation=bold", "adaptive, off or"),
    ],
)
def test_a_command_that_cannot_work_changes_nothing(pair, words, why):
    before = pair.settings()
    refused = pair.first.operate("config", "set", "stall-s=77", words, "--yes")
    assert refused.returncode == 1 and why in refused.stderr and len(refused.stderr.splitlines()) == 1
    assert pair.settings() == before and pair.first.is_serving()


def test_serve_run_again_changes_the_flags_that_differ_and_founds_no_new_etcd(pair):
    pair.change("max-queue-s=100")
    before = pair.first.folder.roster
    pair.first.command.append("--stall-s=99")

    pair.machines.reboot(pair.first)
    pair.machines.wait_until(lambda: pair.first.has_said("Serving at"))

    assert pair.settings().items() >= {"max-queue-s": 100, "stall-s": 99}.items()
    assert pair.first.has_said("--max-queue-s=100 holds")
    after = pair.first.folder.roster
    assert (after.etcd_stamp, after.catalog.current) == (before.etcd_stamp, before.catalog.current)


def test_tokens_alone_resume_a_stream_only_if_the_present_model_would_have_written_them(pair):
    def has_new_model() -> bool:
        return any(each.names and each.id not in before for each in pair.first.folder.node_config().pools)

    before = {each.id for each in pair.first.folder.node_config().pools}
    pair.first.command.append('--override-generation-config={"temperature": 0}')
    pair.machines.reboot(pair.first)
    pair.machines.wait_until(lambda: pair.first.has_said("Serving at") and has_new_model())

    old, new = reference(30), reference(30, temperature=0)
    with connect(pair.first.url) as http:
        refused = http.post("/v1/completions", json=request(max_tokens=30, resume={"token_ids": old[:20]}))
        assert (refused.status_code, refused.json()["error"]["code"]) == (400, "fingerprint_mismatch")
        assert Reading(http, max_tokens=30, resume={"token_ids": new[:20]}).until().tokens == new[20:]


def test_a_setting_on_the_only_ring_pauses_a_long_stream_and_does_not_wait_for_it(tmp_path):
    """The stream would take over four minutes."""
    with closing(Machines(tmp_path)) as machines:
        alone = machines.serve("toy", "--stages=1", "--speculation=off", "--layer-step-ms=4", "--stall-s=600")
        machines.wait_until(alone.is_serving)
        with connect(alone.url) as http:
            reading = Reading(http, max_tokens=8000).until(1)
            [old] = alone.folder.roster.catalog.live

            Cluster(machines, alone, alone).change("kv-disk-gb=5", "--yes")
            while old in alone.folder.roster.catalog.live and not (reading.done or reading.error):
                reading.until(len(reading.tokens) + 10)

            assert not (reading.done or reading.error)
            assert reading.tokens == reference(len(reading.tokens))
