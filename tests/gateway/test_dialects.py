"""OpenAI's and Anthropic's own clients, checking every reply against their types, on a real cluster.

The toy chooses no tool by itself. So a call is either forced, or scripted by allowing only one output.
"""

import json
from collections.abc import Iterator
from contextlib import ExitStack
from functools import partial
from itertools import islice
from typing import Literal

import anthropic
import openai
import pytest
from pydantic import BaseModel, Field

from relay.front.reply.writers import KEEP_ALIVE_S
from relay.grammar.forms import json_form
from relay.grammar.spec import Grammar
from relay.testbed.cluster.local import local_cluster
from relay.testbed.cluster.options import Options
from tests.gateway.readings import PROMPT, TIMEOUT_S, TOKENIZER, connect, metric, reference, request
from tests.gateway.templates import END_OF_CALL, QWEN_CODER, write_coder

pytestmark = [pytest.mark.long, pytest.mark.xdist_group("gateway-dialects")]

ORIGIN = "https://editor.example"
HELLO = [{"role": "user", "content": "hi"}]
LONG_TEXT = {"type": "string", "minLength": 300, "maxLength": 320, "pattern": "^"}  # Free text is never cut.
PARAMETERS = {
    "type": "object",
    "properties": {"text": LONG_TEXT, "line": {"enum": [1, 2]}},
    "required": ["text", "line"],
}
CHAT_TOOLS = [{"type": "function", "function": {"name": "write", "parameters": PARAMETERS}}]
RESPONSES_TOOLS = [{"type": "function", "name": "write", "parameters": PARAMETERS}]
ANTHROPIC_TOOLS = [{"name": "write", "input_schema": PARAMETERS}]
ONE_CALL = {"tool_choice": "required", "parallel_tool_calls": False}

CALLS = [{"text": 'say "é"\n', "line": 1}, {"text": "12", "line": 2}]
SCRIPT = "\n<think>Hm.</think>\n\nTwo edits.\n" + "\n".join(
    "<tool_call>\n<function=write>\n<parameter=text>\n{text}\n</parameter>\n"
    "<parameter=line>\n{line}\n</parameter>\n</function>\n</tool_call>".format(**call)
    for call in CALLS
)
UNTHINKING = {"seed": 7, "chat_template_kwargs": {"enable_thinking": False}}
STEERED = UNTHINKING | {"steer": True}
SLOWLY = {"speculation": "off"}  # A trip a token, so that a fault lands inside the call.
# A penalty halves the score of a token that has come. So with no `steer` the toy writes nearly all these
# words once, in an order of its own. Then it closes its call, and ends with a token that the prompt has.
WORDS = [token for token in range(3000, END_OF_CALL) if TOKENIZER.decode([token]).isalpha()][:150]
LURED = UNTHINKING | {
    "logit_bias": {**dict.fromkeys(WORDS, 85), END_OF_CALL: 70, 0: 100},
    "repetition_penalty": 2,
}
ANY_TEXT = {"type": "object", "properties": {"text": {"type": "string"}}, "required": ["text"]}


def scripted(script: str = SCRIPT) -> dict:
    """Beside the script, the grammar allows a thought or a call. The bias keeps the toy off them."""
    no_tags = {TOKENIZER.token_to_id("<"): -100}
    return {"structured_outputs": {"choice": [script]}, "logit_bias": no_tags, "seed": 7}


class Pet(BaseModel):
    name: str = Field(max_length=8)
    kind: Literal["cat", "dog"]
    tame: bool


@pytest.fixture(scope="module")
def running(tmp_path_factory):
    folder = tmp_path_factory.mktemp("dialects")
    (folder / "template").write_text(QWEN_CODER)
    options = Options(
        profile="lan",
        stages=2,
        model=write_coder(folder / "model"),
        served_model_name="org/coder,alias",
        chat_template=folder / "template",
        allowed_origins=ORIGIN,
        stall_s=KEEP_ALIVE_S + 2,
    )
    with local_cluster(options) as started:
        yield started


@pytest.fixture
def coder(running):
    running.wait_until(running.is_whole)
    return running


def client(kind, url):
    return kind(base_url=url, api_key="k", max_retries=0, timeout=TIMEOUT_S, _strict_response_validation=True)


@pytest.fixture
def gpt(coder):
    with client(openai.OpenAI, f"{coder.url}/v1") as opened:
        yield opened


@pytest.fixture
def claude(coder):
    with client(anthropic.Anthropic, coder.url) as opened:
        yield opened


@pytest.fixture
def http(coder):
    with connect(coder.url) as opened:
        yield opened


def test_chat_has_parallel_calls_streamed_and_whole_and_takes_their_results(gpt):
    ask = {"model": "alias", "tools": CHAT_TOOLS, "max_tokens": 32_000, "extra_body": scripted()}

    (whole,) = gpt.chat.completions.create(messages=HELLO, **ask).choices
    state = openai.lib.streaming.chat.ChatCompletionStreamState()
    for chunk in gpt.chat.completions.create(messages=HELLO, stream=True, **ask):
        state.handle_chunk(chunk)

    for choice in (whole, *state.get_final_completion().choices):
        said = choice.message
        assert (said.reasoning_content, said.content, choice.finish_reason) == (
            "Hm.",
            "Two edits.",
            "tool_calls",
        )
        assert [json.loads(call.function.arguments) for call in said.tool_calls] == CALLS
        assert [call.id for call in said.tool_calls] == [call.id for call in whole.message.tool_calls]
    results = [
        {"role": "tool", "tool_call_id": call.id, "content": "ok"} for call in whole.message.tool_calls
    ]
    later = gpt.chat.completions.create(messages=[*HELLO, whole.message, *results], **ask)
    assert len({call.id for each in (whole, *later.choices) for call in each.message.tool_calls}) == 4
    assert later.usage.prompt_tokens_details.cached_tokens >= 64


@pytest.mark.parametrize(
    ("fields", "calls"), [({"tool_choice": "none"}, 0), ({"parallel_tool_calls": False}, 1)], ids=str
)
def test_chat_makes_no_more_calls_than_it_may(gpt, fields, calls):
    reply = gpt.chat.completions.create(
        model="alias", messages=HELLO, tools=CHAT_TOOLS, extra_body=scripted(), **fields
    )

    assert len(reply.choices[0].message.tool_calls or []) == calls


def test_responses_has_parallel_calls_streamed_and_whole_and_takes_their_results(gpt):
    ask = {"model": "alias", "tools": RESPONSES_TOOLS, "max_output_tokens": 32_000, "extra_body": scripted()}

    whole = gpt.responses.create(input="hi", **ask)
    with gpt.responses.stream(input="hi", **ask) as stream:
        events = list(stream)

    for response in (whole, stream.get_final_response()):
        thought, _, *calls = response.output
        assert (thought.content[0].text, response.output_text, response.status) == (
            "Hm.",
            "Two edits.",
            "completed",
        )
        assert [json.loads(call.arguments) for call in calls] == CALLS
    assert [event.sequence_number for event in events] == [*range(len(events))]
    grown = {event.item_id: event.snapshot for event in events if event.type.endswith("arguments.delta")}
    assert [*map(json.loads, grown.values())] == CALLS
    results = [{"type": "function_call_output", "call_id": call.call_id, "output": "ok"} for call in calls]
    later = gpt.responses.create(input=[*HELLO, *whole.output, *results], **ask)
    assert (
        later.usage.input_tokens_details.cached_tokens >= 64
        and later.usage.output_tokens_details.reasoning_tokens
    )


def test_responses_takes_codexs_tools_and_says_which_it_leaves_out(gpt):
    patch = {"type": "custom", "name": "patch"}
    tools = [{"type": "namespace", "name": "files", "description": "", "tools": [patch]}]
    script = "So.<function=files.patch><parameter=input>+a</parameter></function>"
    ask = {
        "model": "alias",
        "input": "hi",
        "extra_body": scripted(script),
    }

    raw = gpt.responses.with_raw_response.create(
        tools=[*tools, {"type": "web_search", "external_web_access": False}], **ask
    )

    call = raw.parse().output[-1]
    assert (call.type, call.namespace, call.name, call.input) == ("custom_tool_call", "files", "patch", "+a")
    assert raw.headers["x-relay-ignored"] == "tools.web_search"
    with pytest.raises(openai.BadRequestError, match="web_search"):
        gpt.responses.create(tools=[{"type": "web_search"}], **ask)
    with pytest.raises(openai.BadRequestError, match="stores no responses"):
        gpt.responses.create(previous_response_id="resp_1", **ask)


def test_messages_has_parallel_calls_streamed_and_whole_and_takes_their_results(claude):
    asked = {"model": "alias", "thinking": {"type": "adaptive"}, "tools": ANTHROPIC_TOOLS}
    ask = {**asked, "max_tokens": 16_000, "extra_body": scripted()}

    whole = claude.messages.create(messages=HELLO, **ask)
    with claude.messages.stream(messages=HELLO, **ask) as stream:
        streamed = stream.get_final_message()

    for message in (whole, streamed):
        thought, text, *calls = message.content
        assert (thought.thinking, text.text, message.stop_reason) == ("Hm.", "Two edits.", "tool_use")
        assert [call.input for call in calls] == CALLS
    results = [{"type": "tool_result", "tool_use_id": call.id, "content": "ok"} for call in calls]
    history = [*HELLO, {"role": "assistant", "content": whole.content}, {"role": "user", "content": results}]
    usage = claude.messages.create(messages=history, **ask).usage
    counted = claude.messages.count_tokens(messages=history, **asked)
    assert usage.cache_read_input_tokens >= 64
    assert usage.input_tokens + usage.cache_read_input_tokens == counted.input_tokens


def test_messages_continues_a_prefill_and_names_its_stop_sequence(claude):
    expected = TOKENIZER.decode(reference(30, "# user:\nhi<|endoftext|>\n# assistant:\ndef"))
    stop = expected[20:24]
    messages = [*HELLO, {"role": "assistant", "content": "def"}]

    message = claude.messages.create(
        model="alias", messages=messages, max_tokens=30, stop_sequences=[stop], extra_body={"seed": 7}
    )

    assert message.content[0].text == expected.partition(stop)[0]
    assert (message.stop_reason, message.stop_sequence) == ("stop_sequence", stop)


def test_a_schema_gives_the_references_object_in_every_dialect(gpt, claude):
    ask = {"model": "alias", "extra_body": STEERED}
    schema = Pet.model_json_schema() | {"additionalProperties": False}
    tokens = reference(
        100, "# user:\nhi<|endoftext|>\n# assistant:\n", grammar=Grammar(json_form(schema, steer=True))
    )
    form = {"format": {"type": "json_schema", "schema": schema}}

    with (
        gpt.chat.completions.stream(messages=HELLO, response_format=Pet, **ask) as chat,
        gpt.responses.stream(input="hi", text_format=Pet, **ask) as response,
        claude.messages.stream(messages=HELLO, max_tokens=100, output_config=form, **ask) as message,
    ):
        pets = [
            chat.get_final_completion().choices[0].message.parsed,
            response.get_final_response().output_parsed,
            Pet.model_validate_json(message.get_final_text()),
        ]

    assert pets == [Pet.model_validate_json(TOKENIZER.decode(tokens))] * 3


def chat_call(gpt, _claude, schema, extra):
    ask = {"model": "alias", "stream": True, "extra_body": extra, **ONE_CALL}
    tools = [{"type": "function", "function": {"name": "write", "parameters": schema}}]
    chunks = gpt.chat.completions.create(messages=HELLO, tools=tools, **ask)
    calls = (chunk.choices[0].delta.tool_calls for chunk in chunks)
    return (each[0].function.arguments if each else "" for each in calls)


def responses_call(gpt, _claude, schema, extra):
    ask = {"model": "alias", "stream": True, "extra_body": extra, **ONE_CALL}
    events = gpt.responses.create(input="hi", tools=[RESPONSES_TOOLS[0] | {"parameters": schema}], **ask)
    return (event.delta for event in events if event.type == "response.function_call_arguments.delta")


def messages_call(_gpt, claude, schema, extra):
    ask = {"model": "alias", "stream": True, "extra_body": extra, "max_tokens": 900}
    named, tools = {"type": "tool", "name": "write"}, [{"name": "write", "input_schema": schema}]
    events = claude.messages.create(messages=HELLO, tools=tools, tool_choice=named, **ask)
    return (event.delta.partial_json for event in events if event.type == "content_block_delta")


@pytest.fixture(params=[True, False], ids=["steered", "not steered"])
def steers(request) -> bool:
    return request.param


@pytest.fixture
def forced(gpt, claude, steers):
    """For each dialect, a way to stream the pieces of one forced call's arguments."""
    schema, fields = (PARAMETERS, STEERED) if steers else (ANY_TEXT, LURED)

    def stream(call, more: dict) -> Iterator[str]:
        return call(gpt, claude, schema, fields | more)

    return [partial(stream, call) for call in (chat_call, responses_call, messages_call)]


def begun(forced) -> tuple[list[Iterator[str]], list[list[str]]]:
    """Streams inside their calls, and what each has sent. Only a chat shows its place, so it starts last."""
    chat, response, message = reversed([call(SLOWLY) for call in reversed(forced)])
    return [chat, response, message], [[next(filter(None, chat)), *islice(chat, 8)], [], []]


def test_a_stage_killed_inside_a_call_changes_no_argument(coder, forced, http, steers):
    unbroken = ["".join(call({})) for call in forced]
    last_stage, recoveries = coder.stage(1), metric(http, "relay:recoveries_total")
    streams, received = begun(forced)

    coder.kill(last_stage)

    assert ["".join([*start, *pieces]) for start, pieces in zip(received, streams, strict=True)] == unbroken
    lengths = range(300, 321) if steers else range(650, len(TOKENIZER.decode(WORDS)) + 1)
    assert all(len(json.loads(arguments)["text"]) in lengths for arguments in unbroken)
    assert metric(http, "relay:recoveries_total") >= recoveries + 3, "a call had ended before the fault"


def test_each_dialect_ends_a_broken_stream_with_its_own_error_and_resumes_inside_the_call(coder, forced):
    unbroken = ["".join(call({})) for call in forced]
    workers = [node.name for node in coder.nodes() if node.kind == "worker"]
    (streams, received), errors = begun(forced), []
    with ExitStack() as outage:
        for worker in workers:
            coder.stop(worker)
            outage.callback(coder.resume, worker)
        for so_far, pieces in zip(received, streams, strict=True):
            with pytest.raises((openai.APIError, anthropic.APIStatusError)) as broken:
                so_far.extend(pieces)
            errors.append(broken.value.body.get("error", broken.value.body))
    coder.wait_until(coder.is_whole)

    resumes = [{"resume": error["committed"]} for error in errors]
    chat, *others = ("".join(call(resume)) for call, resume in zip(forced, resumes, strict=True))
    assert [error["code"] for error in errors] == ["stalled"] * 3
    assert all("=write" in TOKENIZER.decode(error["committed"]["token_ids"]) for error in errors)
    assert ["".join(received[0]) + chat, *others] == unbroken


def test_each_client_understands_a_refusal_and_the_list_of_models(gpt, claude):
    with pytest.raises(anthropic.BadRequestError, match="prompt is too long") as refusal:
        claude.messages.create(
            model="alias", messages=[{"role": "user", "content": "a b " * 5000}], max_tokens=1
        )
    with pytest.raises(openai.NotFoundError):
        gpt.models.retrieve("toy")

    assert (refusal.value.body["type"], refusal.value.body["error"]["type"]) == (
        "error",
        "invalid_request_error",
    )
    assert [model.id for model in gpt.models.list()] == ["org/coder", "alias"]
    assert gpt.models.retrieve("org/coder").id == claude.models.retrieve("org/coder").id == "org/coder"


def test_infill_is_the_completion_of_the_same_gap(http):
    sampling = {"seed": 7, "temperature": 0.8, "top_k": 40, "top_p": 0.95, "min_p": 0.05}
    gap = "\n\n--- snippet ---\n\nimport os\n<|fim_prefix|>def f(a<|fim_suffix|>):<|fim_middle|>"
    expected = http.post("/v1/completions", json={"prompt": gap, "max_tokens": 12, **sampling}).json()
    ask = {
        "input_prefix": "def f(",
        "prompt": "a",
        "input_suffix": "):",
        "input_extra": [{"text": "import os\n"}],
    }
    ask |= {"n_predict": 12, "seed": 7}

    whole = http.post("/infill", json=ask).json()
    *chunks, last = [
        json.loads(line[len("data: ") :])
        for line in http.post("/infill", json=ask | {"stream": True}).text.split("\n\n")
        if line
    ]

    assert whole["content"] == "".join(chunk["content"] for chunk in chunks) == expected["choices"][0]["text"]
    assert (last["stop"], last["stop_type"], last["tokens_predicted"]) == (True, "limit", 12)
    assert http.post("/infill", json=ask | {"n_predict": 0}).json()["content"] == ""


def test_llama_cpps_completion_is_a_completion_under_its_defaults(http):
    properties = http.get("/props").json()["default_generation_settings"]
    sampling = {name: properties["params"][name] for name in ("temperature", "top_k", "top_p", "min_p")}
    expected = http.post("/v1/completions", json={"prompt": PROMPT, "max_tokens": 30, "seed": 7, **sampling})

    for prompt in (PROMPT, TOKENIZER.encode(PROMPT).ids):
        reply = http.post("/completion", json={"prompt": prompt, "n_predict": 30, "seed": 7, "n_keep": -1})
        assert reply.json()["content"] == expected.json()["choices"][0]["text"]
    assert properties["n_ctx"] == http.get("/v1/models").json()["data"][0]["max_model_len"]


def test_llama_cpps_own_spellings_and_its_overflow(http):
    ask = {"prompt": PROMPT, "n_predict": 3, "return_tokens": True, "temperature": -1, "repeat_last_n": 64}

    biased = http.post("/completion", json=ask | {"logit_bias": [[300, 100], [301, False]]})
    overflow = http.post("/completion", json={"prompt": [1] * 9000, "n_predict": -2})

    assert (biased.json()["tokens"], biased.headers["x-relay-ignored"]) == ([300] * 3, "repeat_last_n")
    assert (overflow.status_code, overflow.json()["error"]["type"]) == (400, "exceed_context_size_error")


def test_llama_cpps_form_of_tokenize_gives_pieces_and_can_leave_special_tokens_as_text(http):
    def tokens(content, **fields):
        return http.post("/tokenize", json={"content": content, **fields}).json()["tokens"]

    pieces = [each["piece"] for each in tokens("a = '☃'", with_pieces=True)]
    end = http.get("/tokenizer_info").json()["eos_token"]

    assert b"".join(p.encode() if isinstance(p, str) else bytes(p) for p in pieces).decode() == "a = '☃'"
    assert tokens(end) == [TOKENIZER.token_to_id(end)]
    assert (
        http.post("/detokenize", json={"tokens": tokens(end, parse_special=False)}).json()["content"] == end
    )
    assert len(tokens(end, parse_special=False)) > 1


def test_allowed_token_ids_are_the_only_ones_drawn_with_speculation_on_or_off(http):
    allowed = [*range(300, 340)]
    ask = request(allowed_token_ids=allowed, max_tokens=40)
    on, off = (
        http.post("/v1/completions", json=ask | {"speculation": mode}).json()["choices"][0]["token_ids"]
        for mode in ("on", "off")
    )

    assert on == off and len(set(on)) > 1 and set(on) <= set(allowed)


def test_fields_that_vllm_sends_as_null_are_there(http):
    reply = http.post("/v1/chat/completions", json={"messages": HELLO, "max_tokens": 1}).json()
    [choice] = reply["choices"]

    assert reply["prompt_logprobs"] is reply["prompt_token_ids"] is reply["service_tier"] is None
    assert choice["stop_reason"] is choice["token_ids"] is choice["message"]["function_call"] is None


def test_vllms_fields_do_what_they_do_there(http):
    def choice(**fields):
        return http.post("/v1/completions", json=request(**fields)).raise_for_status().json()["choices"][0]

    ids = TOKENIZER.encode(PROMPT).ids

    assert choice(echo=True)["text"] == PROMPT + TOKENIZER.decode(reference(16))
    assert choice(echo=True, max_tokens=0)["text"] == PROMPT
    assert choice(prompt=[5] * 9000 + ids, truncate_prompt_tokens=len(ids))["token_ids"] == reference(16)
    assert choice(ignore_eos=False, logit_bias={"0": 100}, min_tokens=5)["token_ids"] == [*reference(5), 0]
    assert choice(ignore_eos=False, guided_regex="[0-9]{3}")["text"].isdigit()
    assert choice(ignore_eos=False, guided_grammar='root ::= "a" | "b"')["text"] in "ab"


def test_only_a_named_origin_may_call_from_a_browser(http):
    asking = {"Access-Control-Request-Method": "POST", "Access-Control-Request-Headers": "authorization"}

    def allowed(origin):
        preflight = http.options("/tokenize", headers={"Origin": origin, **asking})
        reply = http.post("/tokenize", json={"prompt": "a"}, headers={"Origin": origin})
        return [(r.is_success, r.headers.get("access-control-allow-origin")) for r in (preflight, reply)]

    assert allowed(ORIGIN) == [(True, ORIGIN)] * 2
    assert allowed("https://evil.example") == [(False, None)] * 2
