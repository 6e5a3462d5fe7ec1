"""`--quantize` and `--kv-cache-dtype`, through real commands."""

import json
from contextlib import closing
from pathlib import Path

import pytest

from tests.agent.machines import relay
from tests.gateway.readings import Reading, connect, reference, request
from tools.machines import Machines

pytestmark = pytest.mark.long

TOKENS = 300


def test_a_joiner_learns_to_quantize_and_the_ring_gives_the_quantized_references_tokens(
    tmp_path: Path,
) -> None:
    workload, out = tmp_path / "workload.jsonl", tmp_path / "reference.jsonl"
    workload.write_text(json.dumps({"id": 1, **request(max_tokens=TOKENS)}))
    relay("reference", workload, f"--out={out}", "--quantize=q8_0", "--kv-cache-dtype=int8")

    with closing(Machines(tmp_path)) as machines:
        first = machines.serve("toy", "--stages=2", "--quantize=Q8_0", "--kv-cache-dtype=int8")
        machines.wait_until(lambda: first.has_said("waiting for 1 more machine"))
        (printed,) = [
            line for line in first.log.read_text().splitlines() if line.startswith("    relay join ")
        ]
        machines.join("second", printed.split()[-1])
        machines.wait_until(first.is_serving)
        with connect(first.url) as http:
            tokens = Reading(http, max_tokens=TOKENS).until().tokens

    assert tokens == json.loads(out.read_text())["token_ids"] != reference(TOKENS)
