"""A joiner keeps its layers on disk once, packed, and can always get them back."""

import shutil
from contextlib import closing

import pytest

from relay.backend.interface import Sampling
from relay.backend.reference import decode, whole_model
from relay.model.checkpoint import open_checkpoint
from tests.agent.machines import power_off
from tests.gateway.readings import Reading, connect
from tools.machines import Machines
from tools.random_model import write_random_checkpoint

pytestmark = pytest.mark.long


def test_a_joiner_frees_what_it_has_packed_and_restarts_with_or_without_that(tmp_path, monkeypatch):
    model = write_random_checkpoint(tmp_path / "model", layers=2, width=1024)
    layer_bytes = (model / "model.safetensors").stat().st_size // 2
    expected = decode(whole_model(open_checkpoint(model)), [1, 2], Sampling(7), 8)
    with closing(Machines(tmp_path)) as machines:
        first = machines.serve(str(model), "--sites=sydney,perth", "--rings=1", "--speculation=off")
        machines.wait_until(lambda: first.has_said("waiting for 1 more machine"))
        monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))  # The joiner's alone.
        second = machines.join("second", first.token())

        def serves_on_both() -> bool:
            """If the second is slow to come back, the first serves alone meanwhile."""
            stages = [node.pid for node in first.nodes().values() if node.role == "stage"]
            worker = second.child("worker")
            return len(stages) == 2 and bool(worker and worker.pid in stages) and first.is_serving()

        for loses_cache in (False, True, None):
            machines.wait_until(serves_on_both)
            with connect(first.url) as http:
                assert Reading(http, prompt=[1, 2], max_tokens=8).until().tokens == expected
            (copy,) = second.folder.files.rglob("model.safetensors")
            assert copy.stat().st_blocks * 512 < layer_bytes / 10
            if loses_cache is not None:
                power_off(machines, second)
                if loses_cache:
                    shutil.rmtree(tmp_path / "cache/relay/weights")
                machines.reboot(second)
