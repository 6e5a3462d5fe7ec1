"""A finished answer is held to its schema, a valid schema is served, and several choices come in order."""

import asyncio
import json
from functools import partial
from types import SimpleNamespace

import anthropic
import openai
import pytest

from relay.front.coordinators import Coordinators
from relay.front.models.open_model import OpenModel
from relay.front.prompt.served_model import ServedModel
from relay.front.request.admission import AdmissionControl
from relay.front.request.truncation import fitted
from relay.front.routes import ROUTES, open_preprocessor
from relay.front.tools.checks import schema_question
from relay.gateway.errors import ApiError
from tests.gateway.conversations import CHECKPOINT, HELLO, allows, check_room_in_a_cache_of_64, parse
from tests.gateway.scripted import ScriptedGateway

SCHEMA = {"type": "object", "additionalProperties": {"type": "integer"}, "not": {"required": ["c"]}}
FORMAT = {"type": "json_schema", "schema": SCHEMA}
VALID, INVALID = '{"a": 1, "b": 2}', '{"a": 1, "c": 2}'


@pytest.fixture(scope="module")
def gateway():
    return ScriptedGateway(ServedModel(CHECKPOINT))


def opened(model: ServedModel, preprocessor) -> OpenModel:
    return OpenModel(
        model, preprocessor, Coordinators(host=None, own_host=None, me=None, home=None), metrics=None
    )


def chat(gateway: ScriptedGateway, **fields) -> str:
    form = {"type": "json_schema", "json_schema": {"name": "x", "schema": SCHEMA}}
    reply = gateway.gpt.chat.completions.create(model="toy", messages=HELLO, response_format=form, **fields)
    return reply.choices[0].message.content


def streamed_completion(gateway: ScriptedGateway) -> str:
    fields = {"max_tokens": 99, "echo": True, "stream": True, "extra_body": {"guided_json": SCHEMA}}
    chunks = gateway.gpt.completions.create(model="toy", prompt="x = ", **fields)
    return "".join(chunk.choices[0].text for chunk in chunks).removeprefix("x = ")


def response(gateway: ScriptedGateway) -> str:
    text = {"format": FORMAT | {"name": "x"}}
    return gateway.gpt.responses.create(model="toy", input="Hello", text=text).output_text


def message(gateway: ScriptedGateway) -> str:
    fields = {"max_tokens": 99, "extra_body": {"output_config": {"format": FORMAT}}}
    return gateway.claude.messages.create(model="toy", messages=HELLO, **fields).content[0].text


@pytest.mark.parametrize("ask", [chat, streamed_completion, response, message])
def test_an_answer_that_its_grammar_allows_but_its_schema_does_not_is_an_error(gateway, ask):
    gateway.says(VALID)
    assert ask(gateway) == VALID

    gateway.says(INVALID)
    with pytest.raises((openai.APIError, anthropic.APIError), match="breaks its schema"):
        ask(gateway)


@pytest.mark.parametrize("kept", [2, -1, None])
def test_resuming_does_not_get_round_the_check(gateway, kept):
    gateway.says(INVALID)
    with pytest.raises(openai.APIError, match="breaks its schema"):
        chat(gateway, seed=1, extra_body={"resume": {"token_ids": gateway.tokens[:kept]}})


def test_a_check_that_cannot_be_made_is_no_verdict_and_the_answer_can_be_resumed(gateway):
    async def prepare(*_) -> None:
        raise ApiError(503, "unavailable", "Its helpers died.")

    (broken := ScriptedGateway(gateway.model)).says(VALID)
    broken.check_schema = partial(opened(gateway.model, SimpleNamespace(prepare=prepare)).check_schema, "")
    with pytest.raises(openai.APIError) as failure:
        chat(broken, seed=1)
    committed = failure.value.body["committed"]
    gateway.says(VALID)

    assert (failure.value.status_code, failure.value.code) == (503, "unavailable")
    assert committed["text"] + chat(gateway, seed=1, extra_body={"resume": committed}) == VALID


@pytest.mark.long
@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_check_that_passes_its_limits_does_not_say_that_it_can_be_resumed(gateway, monkeypatch):
    monkeypatch.setattr("relay.gateway.process_pool.PATIENCE", 100)  # A starved helper is not silent.
    doubling = {str(n): {"allOf": [{"$ref": f"#/$defs/{n + 1}"}] * 2} for n in range(50)}
    schema = {"$ref": "#/$defs/0", "$defs": doubling | {"50": {"type": "integer"}}}
    model = opened(gateway.model, open_preprocessor(lambda: gateway.model))

    with pytest.raises(ApiError) as failure:
        asyncio.run(model.check_schema("", schema_question("1", json.dumps(schema).encode())))

    assert (failure.value.status, failure.value.code) == (400, "too_costly")


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_the_echo_of_a_prompt_that_is_cut_to_the_cache_is_what_was_kept(gateway):
    body = {"prompt": list(range(300, 400)), "echo": True, "truncate_prompt_tokens": -1, "max_tokens": 4}
    parsed = ROUTES["/v1/completions"].prepare(json.dumps(body).encode(), gateway.model, None)
    model = opened(gateway.model, open_preprocessor(lambda: gateway.model))

    cut = asyncio.run(model.with_echoes_cut(fitted(parsed, AdmissionControl(gateway, 64).context)))

    assert cut.prompts[0].echo == gateway.model.decode(body["prompt"][-60:])


@pytest.mark.long
def test_a_stream_is_kept_alive_while_its_check_waits(gateway):
    is_alive, received = asyncio.Event(), []

    async def check(_question: bytes) -> None:
        await asyncio.wait_for(is_alive.wait(), 60)

    async def read(message: dict) -> None:
        received.append(message.get("body", b""))
        if b": keep-alive" in received[-1]:
            is_alive.set()

    (slow := ScriptedGateway(gateway.model)).says(VALID)
    slow.check_schema, body = check, {"messages": HELLO, "guided_json": SCHEMA, "stream": True}
    asyncio.run(slow.serve("/v1/chat/completions", json.dumps(body).encode(), read))

    assert b'"finish_reason":"stop"' in b"".join(received).partition(b": keep-alive")[2]


def test_an_answer_that_the_request_itself_cuts_short_is_not_checked(gateway):
    gateway.says(VALID)
    assert chat(gateway, stop=",") == '{"a": 1' and VALID.startswith(chat(gateway, max_tokens=2))


def test_a_whole_answer_is_checked_though_a_stop_string_follows_it(gateway):
    gateway.says(VALID + "\n\n")
    assert chat(gateway, stop="\n") == VALID

    gateway.says(INVALID + "\n\n")
    with pytest.raises(openai.APIError, match="breaks its schema"):
        chat(gateway, stop="\n")


THOUSANDS = {"type": "integer", "minimum": 1000, "not": {"const": 4000}}


def stopped_number(gateway: ScriptedGateway, text: str, **fields) -> tuple[str, str] | str:
    gateway.says(text)
    body = {"prompt": "x = ", "max_tokens": 99, "guided_json": THOUSANDS, **fields}
    reply = gateway.http.post("/v1/completions", json=body).json()
    if "error" in reply:
        return reply["error"]["code"]
    return reply["choices"][0]["text"], reply["choices"][0]["finish_reason"]


def test_a_number_that_a_stop_cuts_out_of_its_schema_is_incomplete_and_no_error(gateway):
    exponent = CHECKPOINT.tokenizer().token_to_id("e")

    assert stopped_number(gateway, "3e3", stop="e3") == ("3", "length")
    assert stopped_number(gateway, " 3500", stop="5") == (" 3", "length")
    assert stopped_number(gateway, "3500", stop="5", include_stop_str_in_output=True) == ("35", "length")
    assert stopped_number(gateway, "3e3", stop_token_ids=[exponent]) == ("3", "length")
    body = {"prompt": "x = ", "n_predict": 99, "json_schema": THOUSANDS, "stop": ["e3"]}
    assert gateway.http.post("/completion", json=body).json()["stop_type"] == "limit"


def test_a_number_that_the_model_finished_is_checked_though_a_stop_follows_it(gateway):
    assert stopped_number(gateway, "3000\n", stop="\n") == ("3000", "stop")
    assert stopped_number(gateway, "4000") == "invalid_output"
    assert stopped_number(gateway, "4000\n", stop="\n") == "invalid_output"
    assert stopped_number(gateway, "4000\n", stop="0\n", include_stop_str_in_output=True) == "invalid_output"


def test_every_choice_of_a_stream_is_opened_in_order_before_any_has_a_token(gateway):
    gateway.says("Hello there")
    reply = gateway.http.post("/v1/chat/completions", json={"messages": HELLO, "n": 3, "stream": True})

    choices = [json.loads(line[6:])["choices"][0] for line in reply.text.splitlines() if line[6:7] == "{"]
    opening = {"role": "assistant", "content": ""}
    assert [(each["index"], each["delta"]) for each in choices[:3]] == [(n, opening) for n in range(3)]
    assert not any("role" in each["delta"] for each in choices[3:])


def whole(**properties: dict) -> dict:
    return {"type": "object", "properties": properties, "required": [*properties]}


DIGIT = {"type": "integer"}
LOOKAHEAD = r"^(?!\.)[a-z.]+$"


@pytest.mark.parametrize(
    ("parameters", "arguments"),
    [
        (whole(to={"type": "string", "pattern": LOOKAHEAD}), {"to": "a.b"}),
        (whole(to={"type": "object", "patternProperties": {LOOKAHEAD: DIGIT}}), {"to": {"a": 1}}),
        (
            whole(k=DIGIT) | {"allOf": [{"$ref": "#/$defs/a"}], "$defs": {"a": whole(a=DIGIT)}},
            {"k": 1, "a": 2},
        ),
        (whole(k=DIGIT) | {"anyOf": [whole(a=DIGIT), whole(b=DIGIT)]}, {"k": 1, "b": 2}),
        (whole(k=DIGIT) | {"allOf": [{"properties": {"a": DIGIT}}]}, {"k": 1, "a": 2}),
        (whole(k=DIGIT) | {"required": ["k", "a"]}, {"k": 1, "a": 2}),
    ],
)
def test_a_valid_tool_that_is_not_strict_can_be_forced(gateway, parameters, arguments):
    tools = [{"type": "function", "function": {"name": "f", "parameters": parameters}}]
    grammar = parse(gateway.model, tools=tools, tool_choice="required").prompts[0].job.sampling.grammar

    def is_allowed(arguments: dict) -> bool:
        call = json.dumps({"name": "f", "arguments": arguments})
        return allows(gateway.model, grammar, f"<tool_call>\n{call}\n</tool_call>")

    assert is_allowed(arguments) and not is_allowed(arguments | {"invented": 1})


def test_a_completions_limit_must_fit_a_cache_that_is_smaller_than_the_models_context(gateway):
    check_room_in_a_cache_of_64(gateway, "/v1/completions", prompt=[5] * 60, max_tokens=4)
    check_room_in_a_cache_of_64(gateway, "/v1/chat/completions", messages=HELLO, max_tokens=999)
    with pytest.raises(ApiError, match="Ask for at most 4"):
        check_room_in_a_cache_of_64(gateway, "/v1/completions", prompt=[5] * 60, max_tokens=5)


@pytest.mark.parametrize(
    ("part", "valid", "invalid"),
    [
        ({"type": "array", "uniqueItems": True}, [1, 2], [1, 1]),
        ({"type": "object", "propertyNames": {"maxLength": 1}}, {"a": 1}, {"ab": 1}),
        ({"type": "array", "contains": {"const": 1}}, [2, 1], [2]),
        ({"type": "string", "pattern": LOOKAHEAD, "format": "unheard-of", "x-own": 1}, "a.", ".a"),
        ({"if": {"minimum": 5}, "then": {"multipleOf": 5}, "examples": "one", "description": None}, 10, 7),
    ],
)
@pytest.mark.parametrize(
    "draft", [{}, {"$schema": "https://json-schema.org/draft-07/schema"}, {"$schema": "x:y"}]
)
def test_any_keyword_is_taken_and_the_answer_is_held_to_it(gateway, draft, part, valid, invalid):
    form = {"type": "json_schema", "json_schema": {"schema": whole(value=part) | draft, "strict": False}}

    def reply_to(value: object) -> dict:
        gateway.says(json.dumps({"value": value}))
        return gateway.http.post(
            "/v1/chat/completions", json={"messages": HELLO, "response_format": form}
        ).json()

    assert json.loads(reply_to(valid)["choices"][0]["message"]["content"]) == {"value": valid}
    assert reply_to(invalid)["error"]["code"] == "invalid_output"


@pytest.mark.parametrize(
    "schema", [{"type": "str"}, {"$ref": "#/$defs/none"}, {"minLength": "3"}, {"enum": []}]
)
def test_a_schema_that_cannot_be_checked_or_met_is_refused(gateway, schema):
    tools = [{"function": {"name": "f", "parameters": whole(a=schema)}}]

    for fields in ({"guided_json": schema}, {"tools": tools, "tool_choice": "required"}):
        with pytest.raises(ApiError, match="schema") as refusal:
            parse(gateway.model, **fields)
        assert refusal.value.status == 400


def test_any_object_is_checked_too(gateway):
    gateway.says("[1]")

    reply = gateway.http.post(
        "/v1/chat/completions", json={"messages": HELLO, "response_format": {"type": "json_object"}}
    )

    assert reply.json()["error"]["code"] == "invalid_output"
