"""What a body becomes, and which bodies are refused."""

import asyncio
import json
import shutil

import pytest
from tokenizers import Tokenizer
from transformers import AutoTokenizer

from relay.front.dialects.chat import ChatBody, parse_chat
from relay.front.dialects.completions import CompletionBody, CompletionReply, parse_completion
from relay.front.prompt.chat_template import ChatTemplate
from relay.front.prompt.served_model import ServedModel
from relay.front.reply.choice import make_choices
from relay.front.reply.predicted_outputs import count_accepted
from relay.front.request.parsed_request import ParsedRequest
from relay.gateway.errors import ApiError
from relay.gateway.interface import Progress
from relay.model.checkpoint import TOY, open_checkpoint
from tests.gateway.templates import write_coder

MODEL = ServedModel(open_checkpoint())


def parse(model: ServedModel = MODEL, tenant: str | None = None, **fields: object) -> ParsedRequest:
    body = CompletionBody.parse(json.dumps({"prompt": "def f(", **fields}).encode())
    return parse_completion(body, model, tenant)


@pytest.mark.parametrize(
    ("field", "fields"),
    [
        ("prompt", {"prompt": None}),
        ("prompt", {"prompt": ""}),
        ("prompt", {"prompt": []}),
        ("prompt", {"prompt": ["a", ""]}),
        ("prompt", {"prompt": [1, -1]}),
        ("prompt", {"prompt": [4096]}),
        ("prompt", {"prompt": [1] * 8192}),
        ("max_tokens", {"prompt": [1] * 8000, "max_tokens": 193}),
        ("max_tokens", {"max_tokens": -1}),
        ("max_tokens", {"max_tokens": 2.5}),
        ("temperature", {"temperature": float("nan")}),
        ("temperature", {"temperature": "0.5"}),
        ("top_p", {"top_p": -0.1}),
        ("seed", {"seed": 2**64}),
        ("seed", {"seed": -(2**63) - 1}),
        ("seed", {"resume": {"token_ids": [1]}}),
        ("n", {"prompt": ["a", "b"], "n": 33}),
        ("stop", {"stop": [5]}),
        ("logit_bias", {"logit_bias": {"4096": 1}}),
        ("logit_bias", {"logit_bias": {"a": 1}}),
        ("allowed_token_ids", {"allowed_token_ids": [4096]}),
        ("allowed_token_ids", {"allowed_token_ids": []}),
        ("allowed_token_ids", {"allowed_token_ids": [1], "guided_regex": "a"}),
        ("resume", {"seed": 1, "resume": {"token_ids": [4096]}}),
        ("resume", {"seed": 1, "resume": {"token_ids": [1]}, "n": 2}),
        ("resume", {"seed": 1, "resume": {"token_ids": [1], "system_fingerprint": "fp_another"}}),
        ("suffix", {"suffix": "return"}),
        ("best_of", {"best_of": 2}),
        ("bad_words", {"bad_words": ["pass"]}),
        ("stream_options", {"stream_options": {"novel": True}}),
        ("min_tokens", {"min_tokens": 17}),
        ("truncate_prompt_tokens", {"truncate_prompt_tokens": 0}),
        ("prompt", {"prompt": "a b " * 100_000, "truncate_prompt_tokens": 10}),
        ("guided_json", {"guided_json": {"type": "no such type"}}),
        ("guided_json", {"guided_json": "{"}),
        ("guided_regex", {"guided_regex": "("}),
        ("guided_grammar", {"guided_grammar": "root ::= missing"}),
        ("guided_choice", {"guided_regex": "a", "guided_choice": ["a"]}),
        ("structured_outputs", {"structured_outputs": {"json": {"type": "list"}}}),
        ("response_format", {"response_format": {"type": "json_schema"}}),
        ("resume", {"seed": 1, "resume": {"token_ids": [1]}, "guided_choice": ["yes"]}),
    ],
)
def test_a_bad_request_is_refused_by_the_name_of_its_field(field, fields):
    with pytest.raises(ApiError) as refusal:
        parse(**fields)

    assert (refusal.value.status, refusal.value.param) == (400, field)
    assert str(refusal.value).startswith(f"{field}: ")


def test_too_many_stop_strings_are_told_the_limit():
    with pytest.raises(ApiError, match="at most 16"):
        parse(stop=[f"s{at}" for at in range(17)])


def test_a_request_may_fill_the_context_exactly():
    assert parse(prompt=[1] * 8000, max_tokens=192).prompts[0].job.max_tokens == 192


def test_fields_that_cannot_change_the_output_are_ignored():
    idle = {
        "echo": False,
        "best_of": 1,
        "tools": [],
        "store": True,
        "stop": None,
        "suffix": "",
        "novel": None,
    }

    assert parse(seed=1, **idle).prompts[0].job == parse(seed=1).prompts[0].job


def test_signed_and_unsigned_seeds_are_the_same_bits():
    signed, unsigned = (make_choices(parse(seed=seed, n=3), MODEL) for seed in (-1, 2**64 - 1))

    assert [choice.job for choice in signed] == [choice.job for choice in unsigned]
    assert signed[0].job.sampling.seed == 2**64 - 1
    assert len({choice.seed for choice in signed}) == 3


def test_a_key_outranks_the_user_field_as_the_tenant():
    assert parse(user="claimed").prompts[0].job.tenant == "claimed"
    assert parse(tenant="proven", user="claimed").prompts[0].job.tenant == "proven"


@pytest.mark.parametrize("suffix", ["):", ""])
def test_a_suffix_is_laid_out_with_the_models_fill_in_tokens(tmp_path, suffix):
    coder = ServedModel(open_checkpoint(write_coder(tmp_path / "coder")))

    job = parse(coder, prompt="def f(", suffix=suffix).prompts[0].job

    assert job.prompt == (4093, *coder.encode("def f("), 4094, *coder.encode(suffix), 4095)


def test_a_chat_becomes_the_prompt_that_transformers_makes():
    messages = [{"role": "system", "content": "Be brief."}, {"role": "user", "content": "<é>"}]
    expected = AutoTokenizer.from_pretrained(TOY).apply_chat_template(messages, add_generation_prompt=True)

    job = parse_chat(ChatBody.parse(json.dumps({"messages": messages}).encode()), MODEL, None).prompts[0].job

    assert list(job.prompt) == expected["input_ids"]
    assert job.max_tokens == MODEL.context - len(job.prompt)


@pytest.mark.parametrize("source", ["{{ cycler.__init__.__globals__.os }}", "{{ raise_exception('No.') }}"])
def test_a_chat_template_that_escapes_or_objects_gives_a_refusal(source):
    with pytest.raises(ApiError, match="chat template refuses"):
        ChatTemplate(source, {}).render([{"role": "user", "content": "hi"}], add_generation_prompt=True)


@pytest.mark.parametrize(
    ("output", "accepted"),
    [
        ([*range(20)], 20),
        ([*range(8), 77, *range(9, 20)], 19),
        ([*range(8), 77, 78, 79, *range(8, 20)], 20),
        ([*range(5), *range(12, 20)], 13),
        ([*range(10, 20), *range(10)], 20),
        ([*range(10), *range(10)], 10),
        ([77, 5, 78, 9, 79], 0),
    ],
)
def test_a_prediction_finds_its_place_again_after_a_difference(output, accepted):
    assert asyncio.run(count_accepted(range(20), [output])) == accepted


@pytest.mark.parametrize("cut", range(4))
def test_an_echo_comes_once_wherever_a_stream_breaks_and_is_resumed(cut):
    def stream(tokens: list[int], **fields: object) -> tuple[str, dict]:
        """The text that is sent, after an empty chunk as on a stall, and an error's `committed`."""
        request = parse(echo=True, seed=1, **fields)
        (choice,) = choices = make_choices(request, MODEL)
        choice.pass_over(Progress(request.resumed, (), ()))
        text = "".join(choice.take(Progress(part, (), ())).text for part in ([], tokens))
        committed = asyncio.run(CompletionReply(request, choices, MODEL).committed())["committed"]
        return text, json.loads(bytes(committed))

    tokens = MODEL.encode("x, y): return")
    before, committed = stream(tokens[:cut])
    after, _ = stream(tokens[cut:], resume=committed)

    assert committed["text"] == before
    assert before + after == "def f(x, y): return"


def test_a_prediction_with_a_token_that_the_embedding_lacks_is_refused(tmp_path):
    shutil.copytree(TOY, tmp_path, dirs_exist_ok=True)
    tokenizer = Tokenizer.from_file(str(TOY / "tokenizer.json"))
    tokenizer.add_special_tokens(["<image>"])
    tokenizer.save(str(tmp_path / "tokenizer.json"))

    with pytest.raises(ApiError, match="prediction"):
        parse(ServedModel(open_checkpoint(tmp_path)), prediction={"type": "content", "content": "<image>"})
