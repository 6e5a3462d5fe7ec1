"""Ordinary text that a tokenizer cannot tell from a control token."""

import json
import shutil

from relay.gateway.api.bodies import Conversation
from relay.gateway.api.conversation import render
from relay.gateway.api.served_model import ServedModel
from relay.gateway.errors import ApiError
from relay.model.checkpoint import TOY, open_checkpoint
from tests.known_issues.marks import known_issue


@known_issue("H365")
def test_a_model_that_pads_with_a_sign_still_reads_that_sign(tmp_path):
    file = shutil.copytree(TOY, tmp_path / "model") / "tokenizer_config.json"
    file.write_text(json.dumps(json.loads(file.read_text()) | {"pad_token": "!"}))
    model = ServedModel(open_checkpoint(file.parent))

    try:
        read = model.decode(
            render(Conversation.of({"messages": [{"role": "user", "content": "Hi!"}]}), model).tokens
        )
    except ApiError as refusal:
        read = str(refusal)

    assert "Hi!" in read
