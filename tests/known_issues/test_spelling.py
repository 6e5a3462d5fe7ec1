"""Ordinary text that a tokenizer cannot tell from a control token."""

import json
import shutil

import pytest

from relay.gateway.api.bodies import Conversation
from relay.gateway.api.conversation import render
from relay.gateway.api.served_model import ServedModel
from relay.gateway.errors import ApiError
from relay.model.checkpoint import TOY, open_checkpoint
from tests.known_issues.marks import known_issue


@pytest.mark.parametrize("padding", ["!", pytest.param("self", marks=known_issue("H365"))])
def test_a_model_that_pads_with_a_sign_or_a_word_still_reads_it(tmp_path, padding):
    file = shutil.copytree(TOY, tmp_path / "model") / "tokenizer_config.json"
    file.write_text(json.dumps(json.loads(file.read_text()) | {"pad_token": padding}))
    model = ServedModel(open_checkpoint(file.parent))
    chat = Conversation.of({"messages": [{"role": "user", "content": f"Hi {padding}"}]})

    try:
        read = model.decode(render(chat, model).tokens)
    except ApiError as refusal:
        read = str(refusal)

    assert f"Hi {padding}" in read
