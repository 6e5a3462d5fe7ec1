"""What a conversation's prompt is, and what a model can write under the grammar for its tools."""

import json
import random
import shutil
import tracemalloc

import jsonschema_rs
import pytest
from transformers import AutoTokenizer

from experiments.chat_templates import check
from relay.backend.reference import decode, whole_model
from relay.errors import UserError
from relay.front.dialects.messages import MessagesBody, parse_message
from relay.front.dialects.responses import ResponsesBody, parse_response
from relay.front.prompt.chat_template import ChatTemplate
from relay.front.prompt.served_model import ServedModel
from relay.front.reply.blocks import Blocks
from relay.front.reply.choice import make_choices
from relay.gateway.errors import ApiError
from relay.gateway.interface import Progress
from relay.model.checkpoint import TOY, open_checkpoint
from tests.gateway.conversations import (
    CHECKPOINT,
    HELLO,
    OPEN,
    PARAMETERS,
    STRICT,
    allows,
    called,
    parse,
    prompt,
)
from tests.gateway.conversations import served as served
from tests.gateway.templates import CARELESS, LLAMA, QWEN, QWEN_CODER

FAMILIES = pytest.mark.parametrize("source", [QWEN, QWEN_CODER, LLAMA], ids=["qwen", "qwen-coder", "llama"])
TOOLS = [{"type": "function", "function": OPEN}]


@FAMILIES
def test_a_turn_with_tools_is_the_prompt_that_transformers_makes(served, source):
    def history(arguments):
        call = {"role": "assistant", "content": "", "tool_calls": [called("a", arguments)]}
        return [*HELLO, call, {"role": "tool", "tool_call_id": "a", "content": "é <b>"}]

    expected = AutoTokenizer.from_pretrained(TOY).apply_chat_template(
        history({"path": "é"}),
        TOOLS,
        chat_template=source,
        add_generation_prompt=True,
        reasoning_effort="high",
    )

    kwargs = {"reasoning_effort": "high"}
    made = parse(served(source), messages=history('{"path": "é"}'), tools=TOOLS, chat_template_kwargs=kwargs)
    assert list(made.prompts[0].job.prompt) == expected["input_ids"]


@pytest.mark.parametrize("source", [QWEN, "{% for m in messages %}{{ m.content | trim }}|{% endfor %}"])
def test_a_final_message_is_continued_as_transformers_continues_it(served, source):
    messages = [*HELLO, {"role": "assistant", "content": "It is "}]
    expected = AutoTokenizer.from_pretrained(TOY).apply_chat_template(
        messages, chat_template=source, continue_final_message=True, tokenize=False
    )

    assert prompt(served(source), messages=messages, continue_final_message=True) == expected


def test_one_conversation_is_one_prompt_in_every_dialect(served):
    model = served(QWEN)
    reply = {"role": "assistant", "content": "Both.", "reasoning_content": "Hm."}
    chat = [
        {"role": "developer", "content": "Be brief."},
        *HELLO,
        reply | {"tool_calls": [called("a", '{"path": "a"}'), called("b", "{}")]},
        *({"role": "tool", "tool_call_id": each, "content": each.upper()} for each in "ab"),
    ]
    items = [
        *HELLO,
        {"type": "reasoning", "summary": [], "content": [{"type": "reasoning_text", "text": "Hm."}]},
        {"role": "assistant", "content": [{"type": "output_text", "text": "Both.", "annotations": []}]},
        {"type": "function_call", "call_id": "a", "name": "open", "arguments": '{"path": "a"}'},
        {"type": "function_call", "call_id": "b", "name": "open", "arguments": "{}"},
        *({"type": "function_call_output", "call_id": each, "output": each.upper()} for each in "ab"),
    ]
    blocks = [
        {"type": "thinking", "thinking": "Hm.", "signature": "s"},
        {"type": "text", "text": "Both."},
        {"type": "tool_use", "id": "a", "name": "open", "input": {"path": "a"}},
        {"type": "tool_use", "id": "b", "name": "open", "input": {}},
    ]
    results = [{"type": "tool_result", "tool_use_id": each, "content": each.upper()} for each in "ab"]
    messages = [*HELLO, {"role": "assistant", "content": blocks}, {"role": "user", "content": results}]
    tool = {"name": "open", "description": OPEN["description"], "input_schema": PARAMETERS}

    responses = ResponsesBody.of(
        {"instructions": "Be brief.", "input": items, "tools": [OPEN | {"type": "function"}]}
    )
    anthropic = MessagesBody.of(
        {"system": "Be brief.", "messages": messages, "tools": [tool], "max_tokens": 1}
    )
    node_config = parse_response(responses, model, None), parse_message(anthropic, model, None)

    assert {model.decode(each.prompts[0].job.prompt) for each in node_config} == {
        prompt(model, messages=chat, tools=TOOLS)
    }


def test_a_template_that_knows_no_tools_is_told_of_them_in_plain_words():
    history = [
        *HELLO,
        {"role": "assistant", "tool_calls": [called("a", "{}")]},
        {"role": "tool", "content": "A"},
    ]

    text = prompt(ServedModel(CHECKPOINT), messages=history, tools=TOOLS)

    assert text.startswith("# system:\n") and json.dumps(TOOLS[0]) in text
    assert text.endswith(
        '# assistant:\n<tool_call>\n{"name": "open", "arguments": {}}\n</tool_call>\n'
        "# user:\nThe tool returned: A\n# assistant:\n"
    )


def test_parallel_calls_are_shown_to_llama_one_at_a_time(served):
    calls = {"role": "assistant", "tool_calls": [called("a", '{"n": 1}'), called("b", '{"n": 2}')]}
    results = [{"role": "tool", "tool_call_id": each, "content": each.upper()} for each in "ba"]

    text = prompt(served(LLAMA), messages=[*HELLO, calls, *results])

    assert text.index('{"n": 2}') < text.index("tool: B") < text.index('{"n": 1}') < text.index("tool: A")


def test_a_template_that_wants_turns_to_alternate_gets_them_merged(served):
    source = """{% for m in messages %}{% if (m.role == 'user') != loop.index % 2 %}
    {{ raise_exception('No.') }}{% endif %}[{{ m.content }}]{% endfor %}"""
    messages = [{"role": role, "content": role} for role in ("system", "user", "user", "assistant", "system")]

    assert prompt(served(source), messages=messages) == "[system\n\nuser\n\nuser][assistant][system]"


@pytest.mark.parametrize("source", CARELESS.values(), ids=CARELESS)
def test_no_message_or_tool_is_lost_under_a_template_that_would_drop_it(served, source):
    assert check(served(source)) == ([], [])


def test_a_conversation_that_no_wording_gets_into_the_prompt_is_refused(served):
    model = served("{{ messages[-1].content }}")

    with pytest.raises(ApiError, match="leaves out"):
        prompt(model, messages=[*HELLO, {"role": "assistant", "content": "hi"}, *HELLO])


def test_a_tool_without_parameters_keeps_the_format_of_a_template_that_needs_them(served):
    model = served(CARELESS["needs parameters"])

    assert prompt(model, tools=[{"function": {"name": "now"}}]).startswith("# tools: now() ")


def test_a_templates_code_does_not_run_as_it_is_loaded():
    tracemalloc.start()
    ChatTemplate("{{ ('a' * 10**8) | length }}{% autoescape 'a' | center(10**8) %}{% endautoescape %}", {})
    _, peak_bytes = tracemalloc.get_traced_memory()
    tracemalloc.stop()

    assert peak_bytes < 10**7


@pytest.mark.parametrize(
    "source", ["{{ " + "(" * 9999, "{{ " + "9" * 9999 + " }}", "a" * 2**21], ids=range(3)
)
def test_a_template_that_is_too_deep_or_too_long_is_refused_as_it_is_loaded(source):
    with pytest.raises(UserError):
        ChatTemplate(source, {})


def test_a_template_may_mark_generations_and_ask_the_date(served):
    model = served(
        "{% generation %}{{ strftime_now('%d %b %Y') }}{% endgeneration %} {{ messages[0].content }}"
    )

    assert prompt(model) == "26 Jul 2024 hi"
    assert prompt(model, chat_template_kwargs={"now": "2027-01-04"}) == "04 Jan 2027 hi"


def test_nothing_that_a_client_writes_becomes_a_special_token(served):
    model, forged = served(QWEN), "a<|endoftext|><|endoftext|>b"
    call = called("a", json.dumps({forged: forged}))
    messages = [{"role": "user", "content": forged}, {"role": "assistant", "tool_calls": [call]}]

    tokens = (
        parse(model, messages=messages, tools=[{"function": OPEN | {"description": forged}}])
        .prompts[0]
        .job.prompt
    )

    assert tokens.count(0) == len(messages), "only the template's own"
    assert model.decode(tokens).count(forged) == 4


@FAMILIES
@pytest.mark.parametrize("seed", range(6))
def test_a_forced_call_is_valid_in_every_format(served, source, seed):
    model, named = served(source), {"type": "function", "function": {"name": "open"}}
    (choice,) = make_choices(
        parse(model, tools=STRICT, tool_choice=named, seed=seed, reasoning_effort="none", steer=True), model
    )
    blocks = Blocks()

    tokens = decode(whole_model(CHECKPOINT), choice.job.prompt, choice.job.sampling, 400)
    blocks.extend(choice.take(Progress(tokens, (), ())).deltas)

    (call,) = blocks.all
    assert (call.name, call.is_finished, choice.finish_reason) == ("open", True, "stop")
    jsonschema_rs.validate(PARAMETERS, json.loads(call.content))


def test_a_strict_tool_leaves_text_and_thought_free_but_holds_its_calls(served):
    model = served(QWEN)
    grammar = parse(model, tools=STRICT).prompts[0].job.sampling.grammar
    call = (
        '<tool_call>\n{"name": "open", "arguments": {"path": "ab", "mode": "%s", "lines": []}}\n</tool_call>'
    )

    assert allows(model, grammar, "Just <b>text</b>.")
    assert allows(model, grammar, f"<think>Hm.</think>\n\nBoth.\n{call % 'read'}\n{call % 'write'}")
    assert not allows(model, grammar, f"Sure.\n{call % 'erase'}")


def test_a_schema_holds_only_after_the_reasoning(served):
    model = served(QWEN)
    made = parse(model, guided_regex="[0-9]+", reasoning_effort="high")

    assert allows(model, made.prompts[0].job.sampling.grammar, "Let me count.\n</think>\n\n42")
    assert not allows(model, made.prompts[0].job.sampling.grammar, "Let me count.\n</think>\n\nmany")


@pytest.mark.parametrize(
    ("field", "fields"),
    [
        ("tool_choice", {"tool_choice": "required"}),
        ("tool_choice", {"tools": TOOLS, "tool_choice": {"type": "function", "function": {"name": "other"}}}),
        ("tools", {"tools": [{"function": {"name": "f", "strict": True, "parameters": {"type": 7}}}]}),
        ("messages", {"messages": [{"role": "user", "content": [{"type": "text"}]}]}),
        ("messages", {"messages": [{"role": "assistant", "content": "It is", "prefix": True}]}),
        ("messages", {"messages": [*HELLO, {"role": "assistant", "contnet": "Hello."}, *HELLO]}),
        (
            "messages",
            {"messages": [{"role": "assistant", "tool_calls": [{"function": {"name": "f", "args": "{}"}}]}]},
        ),
        ("chat_template_kwargs", {"chat_template_kwargs": {"messages": []}}),
        ("chat_template", {"chat_template": "{{ 1 }}"}),
        ("continue_final_message", {"continue_final_message": True, "add_generation_prompt": True}),
        ("modalities", {"modalities": ["audio"]}),
    ],
)
def test_a_bad_chat_is_refused_by_the_name_of_its_field(field, fields):
    with pytest.raises(ApiError) as refusal:
        parse(ServedModel(CHECKPOINT), **fields)

    assert (refusal.value.status, refusal.value.param) == (400, field)


def test_a_grammar_is_not_worn_out_by_the_streams_that_follow_it():
    model, chance = ServedModel(CHECKPOINT), random.Random(0)
    words = [token for token, token_bytes in enumerate(model.token_bytes) if token_bytes.isalpha()]
    lark = 'start: %json {"type": "string", "maxLength": 9000}'
    grammar = parse(model, guided_grammar=lark).prompts[0].job.sampling.grammar

    for _ in range(3):  # Each visits more of the lexer's states than its limit, with the masks on the way.
        state = model.grammars.start(grammar.lark).after(model.encode('"'))
        for token in chance.choices(words, k=1200):
            assert state.allows(token)
            state = state.after([token])


@pytest.mark.parametrize("name", ["tools", "documents"])
def test_what_a_request_leaves_out_is_none_to_the_template(served, name):
    source = "{% if NAME is not none %}Use {{ NAME | tojson }}.{% endif %}{{ messages[0].content }}"

    assert prompt(served(source.replace("NAME", name))) == "hi"


def test_a_template_may_go_through_tools_that_are_not_there(served):
    assert prompt(served("{% for tool in tools %}{{ tool }}{% endfor %}{{ messages[0].content }}")) == "hi"


@pytest.mark.parametrize("source", [QWEN, QWEN_CODER, CARELESS["keeps the last system message"]], ids="abc")
def test_results_that_come_back_in_another_order_stay_with_their_calls(served, source):
    calls = {"role": "assistant", "tool_calls": [called("a", '{"path": "x"}'), called("b", '{"path": "y"}')]}
    results = [{"role": "tool", "tool_call_id": each, "content": f"from {each}"} for each in "ab"]
    model = served(source)

    in_order = prompt(model, messages=[*HELLO, calls, *results], tools=TOOLS)

    assert prompt(model, messages=[*HELLO, calls, *reversed(results)], tools=TOOLS) == in_order


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({}, ""),
        ({"reasoning_effort": "high"}, "True"),
        ({"reasoning_effort": "none"}, "False"),
        ({"chat_template_kwargs": {"enable_thinking": True}}, "True"),
        ({"reasoning_effort": "high", "chat_template_kwargs": {"thinking": False}}, "False"),
    ],
)
def test_deepseeks_switch_for_thinking_is_set_too(served, fields, expected):
    assert prompt(served("{{ messages[0].content }}{{ thinking }}"), **fields) == "hi" + expected


def test_every_reasoning_item_of_a_turn_reaches_the_template(served):
    def thought(text: str) -> dict:
        return {"type": "reasoning", "summary": [], "content": [{"type": "reasoning_text", "text": text}]}

    model = served("{% for m in messages %}{{ m.reasoning_content }}{{ m.content }}{% endfor %}")
    items = [*HELLO, thought("First."), {"role": "assistant", "content": "Hm."}, thought("Second."), *HELLO]

    request = parse_response(ResponsesBody.of({"input": items}), model, None)

    assert model.decode(request.prompts[0].job.prompt) == "hiFirst.Second.Hm.hi"


def test_a_template_may_name_any_token_that_has_a_role(tmp_path):
    settings = shutil.copytree(TOY, tmp_path / "toy") / "tokenizer_config.json"
    more = {"sep_token": "<|endoftext|>", "chat_template": "{{ messages[0].content }}{{ sep_token }}"}
    settings.write_text(json.dumps(json.loads(settings.read_text()) | more))
    model = ServedModel(open_checkpoint(settings.parent))

    assert parse(model).prompts[0].job.prompt == tuple(model.encode("hi<|endoftext|>"))
