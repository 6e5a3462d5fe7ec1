"""A cluster that starts with no drafter teaches one, and takes it up as it serves."""

import shutil
import subprocess
from collections.abc import Iterator
from functools import partial
from pathlib import Path

import httpx
import numpy as np
import pytest

from relay.backend.interface import Rows, Sampling
from relay.backend.reference import decode, whole_model
from relay.errors import UserError
from relay.model.checkpoint import TOY, open_checkpoint
from relay.speculation.drafters.distilled.file import FILE_NAME
from relay.speculation.drafters.distilled.training.cluster import ClusterTeacher
from relay.speculation.drafters.distilled.training.samples import ROWS, States, Use
from relay.system.processes import RELAY
from relay.testbed.cluster.local import LocalCluster, local_cluster
from relay.testbed.cluster.options import Options
from tests.speculation.scripts import in_two_passages
from tools.random_model import write_random_checkpoint

pytestmark = [pytest.mark.long, pytest.mark.xdist_group("distill")]
WAIT_S = 600
PROMPT = [5, 6, 7, 5, 6, 7]


@pytest.fixture(scope="module")
def undistilled(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    folder = tmp_path_factory.mktemp("distill")
    model = shutil.copytree(TOY, folder / "toy", ignore=shutil.ignore_patterns(FILE_NAME))
    (folder / "near.toml").write_text("[near]\nhops_ms = [1, 1]\n")
    options = Options(model=model, profile=str(folder / "near.toml"), spares=0, threads=1, suspect_after_s=30)
    with local_cluster(options) as cluster:
        yield cluster


def relay(*arguments: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([*RELAY, *map(str, arguments)], capture_output=True, text=True, timeout=WAIT_S)


def ring_of(cluster: LocalCluster) -> dict:
    return httpx.get(f"{cluster.url}/status", trust_env=False).json()["rings"][0]


def complete(cluster: LocalCluster, **fields: object) -> httpx.Response:
    body = {"prompt": PROMPT, "seed": 1, "max_tokens": 40, "ignore_eos": True, "return_token_ids": True}
    return httpx.post(f"{cluster.url}/v1/completions", json=body | fields, timeout=WAIT_S, trust_env=False)


def test_a_cluster_teaches_the_states_that_the_model_had(undistilled: LocalCluster) -> None:
    model, sampling = whole_model(open_checkpoint()), Sampling(seed=3)
    teacher = partial(ClusterTeacher, model.checkpoint, 4, undistilled.url, headers={})
    name = httpx.get(f"{undistilled.url}/status", trust_env=False).json()["model"]
    first = decode(model, PROMPT, sampling, 8)
    text = PROMPT + first[: first.index(first[-1]) + 1] + [9, 8, 7]
    script = partial(in_two_passages, PROMPT, sampling, [9, 8, 7], frozenset(first[-1:]))
    with pytest.raises(UserError, match="404"):
        teacher("another").write([script()])

    (sample,) = teacher(name).write([script()])

    assert sample.tokens.tolist() == text + decode(model, text, sampling, len(PROMPT) + ROWS - 1 - len(text))
    slots = np.arange(len(sample.tokens), dtype=np.int32)
    rows = Rows(slots * 0 + model.open(len(slots), [])[0], slots, np.ones_like(slots))
    true = States.of(model.run(rows, model.embed(sample.tokens))).floats()
    errors = np.abs(sample.final.floats() - true[-ROWS:])[sample.uses != Use.NONE]
    assert len(errors) == ROWS - 3 and errors.mean() < 0.02


@pytest.mark.parametrize("fields", [{}, {"logprobs": 0, "max_tokens": 300, "n": 2}])
def test_hidden_states_are_bounded(undistilled: LocalCluster, fields: dict) -> None:
    assert complete(undistilled, return_hidden_states=True, **fields).status_code == 400


def test_a_cluster_of_another_model_is_refused(undistilled: LocalCluster, tmp_path: Path) -> None:
    result = relay("distill", "--model", write_random_checkpoint(tmp_path), "--url", undistilled.url)
    assert result.returncode == 1 and "other weights" in result.stderr


def test_a_running_ring_takes_up_a_new_drafter_and_passes_over_a_broken_one(
    undistilled: LocalCluster,
) -> None:
    cluster, model = undistilled, undistilled.options.model
    expected, before = decode(whole_model(open_checkpoint()), PROMPT, Sampling(seed=1), 40), ring_of(cluster)
    assert "relay distill" in relay("status", "--url", cluster.url).stdout

    result = relay(
        "distill", "--model", model, "--url", cluster.url, "--minutes=0.01", "--streams=2", "--cores=1"
    )
    assert result.returncode == 0, result.stderr
    cluster.wait_until(lambda: ring_of(cluster)["report"]["drafter"].startswith("distilled"))
    assert "but the first stage has" not in ring_of(cluster)["report"]["drafter"]
    assert complete(cluster).json()["choices"][0]["token_ids"] == expected

    (model / FILE_NAME).write_bytes(b"nonsense")
    cluster.wait_until(lambda: "passing over the drafter" in cluster.log(cluster.stage(0)).read_text())
    shutil.copy(TOY / FILE_NAME, model)  # It was fitted to another split.
    cluster.wait_until(lambda: "but the first stage has" in ring_of(cluster)["report"]["drafter"])
    assert complete(cluster).json()["choices"][0]["token_ids"] == expected
    assert ring_of(cluster)["generation"] == before["generation"]
