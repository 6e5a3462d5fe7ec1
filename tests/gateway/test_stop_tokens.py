"""Tokens that end an output: those of a gap, and those that a client names."""

import pytest
from tokenizers import Tokenizer

from relay.front.dialects.completions import CompletionBody, parse_completion
from relay.front.prompt.served_model import ServedModel
from relay.front.reply.choice import make_choices
from relay.front.reply.detokenizer import Detokenizer
from relay.model.checkpoint import TOY, open_checkpoint
from tools.random_model import write_random_checkpoint


@pytest.fixture(scope="module")
def model(tmp_path_factory) -> ServedModel:
    tokenizer = Tokenizer.from_file(str(TOY / "tokenizer.json"))
    tokenizer.add_special_tokens(["<|fim_prefix|>", "<|fim_suffix|>", "<|fim_middle|>", "<|file_sep|>"])
    folder = write_random_checkpoint(tmp_path_factory.mktemp("model"), vocabulary=tokenizer.get_vocab_size())
    tokenizer.save(str(folder / "tokenizer.json"))
    return ServedModel(open_checkpoint(folder))


def output_of(model: ServedModel, tokens: list[int], **fields) -> Detokenizer:
    request = parse_completion(CompletionBody.of({"prompt": "a", **fields}), model, None)
    output = make_choices(request, model)[0].output
    for token in tokens:
        output.take_one(token)
    return output


@pytest.mark.parametrize(("suffix", "reason"), [("b", "stop"), ("", "stop"), (None, None)])
def test_a_gap_ends_where_the_model_goes_on_to_another_file(model, suffix, reason):
    assert output_of(model, model.encode("x<|file_sep|>"), suffix=suffix).finish_reason == reason


@pytest.mark.parametrize(("is_included", "text"), [(True, "x;"), (False, "x")])
def test_a_stop_token_is_named_and_is_included_if_asked(model, is_included, text):
    tokens = [*model.encode("x"), stop := model.encode(";")[0]]

    output = output_of(model, tokens, stop_token_ids=[stop], include_stop_str_in_output=is_included)

    assert (output.text, output.finish_reason, output.stop_reason) == (text, "stop", stop)
