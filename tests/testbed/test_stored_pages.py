"""Stored pages, with real processes and a real folder."""

from dataclasses import replace

import httpx
import pytest

from relay.backend.interface import Sampling
from relay.backend.reference import decode, whole_model
from relay.model.checkpoint import open_checkpoint
from relay.testbed.cluster.local import local_cluster
from relay.testbed.cluster.options import Options

pytestmark = pytest.mark.long

PAGES = 20
PROMPT = list(range(5, 5 + 16 * PAGES + 1))


def complete(url: str) -> tuple[list[int], int]:
    """The tokens, and how many of the prompt's were cached."""
    body = {"prompt": PROMPT, "seed": 1, "max_tokens": 8, "ignore_eos": True, "return_token_ids": True}
    reply = (
        httpx.post(f"{url}/v1/completions", json=body, timeout=120, trust_env=False).raise_for_status().json()
    )
    return reply["choices"][0]["token_ids"], reply["usage"]["prompt_tokens_details"]["cached_tokens"]


def test_a_restart_on_the_same_folder_finds_its_pages_unless_they_are_torn(tmp_path):
    expected = decode(whole_model(open_checkpoint()), PROMPT, Sampling(seed=1), 8)
    (profile := tmp_path / "dear.toml").write_text("hops_ms = [1, 1, 1, 1]\nlayer_row_us = 500\n")
    options = Options(profile=str(profile), stages=2, spares=0, state_dir=tmp_path / "state")

    def files() -> list:
        return list(options.state_dir.glob("*/kv-cache/*"))

    with local_cluster(options) as cluster:
        assert complete(cluster.url) == (expected, 0)
        cluster.wait_until(lambda: len(files()) == 2 * PAGES and all(each.stat().st_size for each in files()))
    with local_cluster(options) as cluster:
        assert complete(cluster.url) == (expected, 16 * PAGES)
    for file in files():
        file.write_bytes(file.read_bytes()[:-1])
    with local_cluster(options) as cluster:
        assert complete(cluster.url) == (expected, 0)
    with local_cluster(replace(options, kv_disk_gb=0)) as cluster:
        assert complete(cluster.url) == (expected, 0) and not files()
