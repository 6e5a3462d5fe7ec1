"""The fields that a user supplies for an early GGUF file are kept, and reach joiners."""

import json
from contextlib import closing
from pathlib import Path

import pytest

from tests.model.checkpoints import CONVERTED
from tests.model.gguf_writer import PLAIN_TOKENIZER, copy_gguf
from tools.machines import Machines

BETA = "deepseek2.rope.scaling.yarn_beta_fast"


@pytest.mark.long
def test_a_gateway_that_joins_is_sent_them_and_a_reboot_keeps_them(tmp_path: Path) -> None:
    changes = PLAIN_TOKENIZER | {"tokenizer.ggml.pre": "kimi-k2", BETA: None}
    model = copy_gguf(CONVERTED / "deepseek_v3.gguf", tmp_path / "early.gguf", changes)
    (supplement := tmp_path / "early.fields.json").write_text(json.dumps({BETA: 1}))
    with closing(Machines(tmp_path)) as machines:
        first = machines.serve(str(model), "--no-worker")
        second = machines.join("second", first.token("--gateway"), "--gateway", "--no-worker")
        machines.wait_until(lambda: len(second.nodes()) == 2)
        supplement.unlink()

        machines.reboot(first)

        machines.wait_until(lambda: first.has_said(str(supplement)) and len(first.nodes()) == 2)
