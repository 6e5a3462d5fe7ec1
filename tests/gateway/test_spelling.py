"""Ordinary text that a tokenizer cannot tell from a control token."""

import json
import shutil

import pytest

from relay.front.body.bodies import Conversation
from relay.front.prompt.conversation import render
from relay.front.prompt.served_model import ServedModel
from relay.model.checkpoint import TOY, open_checkpoint


@pytest.mark.parametrize("padding", ["!", "self"])
def test_a_model_that_pads_with_a_sign_or_a_word_still_reads_it(tmp_path, padding):
    file = shutil.copytree(TOY, tmp_path / "model") / "tokenizer_config.json"
    file.write_text(json.dumps(json.loads(file.read_text()) | {"pad_token": padding}))
    model = ServedModel(open_checkpoint(file.parent))
    text = f"Hi {padding}, ({padding}) s\ufdd2\ufdd3elf s\ufdd0\ufdd1elf"

    tokens = render(Conversation.of({"messages": [{"role": "user", "content": text}]}), model).tokens

    assert text in model.decode(tokens)
    assert (model.token_named(padding) in tokens) == (padding == "!"), "a word is still no control token"
