"""What a client sent reaches the model, and what the model may write reaches the client."""

import json
from contextlib import suppress

import pytest

from relay.front.prompt.served_model import ServedModel
from relay.front.routes import ROUTES
from relay.gateway.errors import ApiError
from relay.grammar.calls.formats import CallFormat
from relay.grammar.forms import MAX_FORM_BYTES
from tests.gateway.calls import NUMBER, TEXT, WITH_TAGS, may_write, tool, written
from tests.gateway.calls import gateway_for as gateway_for
from tests.gateway.conversations import CHECKPOINT, HELLO, prompt
from tests.gateway.families import FOLDER


@pytest.mark.parametrize("fields", [{}, {"guided_json": {"type": "array"}}], ids=str)
@pytest.mark.parametrize("form", [each for each in CallFormat if each is not CallFormat.HARMONY])
def test_a_strict_tool_costs_its_neighbour_no_argument(gateway_for, form, fields):
    loose = tool("rm", properties={"dry_run": {"type": "boolean"}, "path": TEXT}, required=["path"])
    tools = [loose, tool("ls", True, properties={"depth": NUMBER}, required=["depth"])]

    def is_allowed(name: str, **arguments) -> bool:
        call = written(form, [(name, arguments)])
        call = call.replace('"arguments"', '"parameters"') if form is CallFormat.BARE_JSON else call
        return may_write(gateway_for(form).model, call, tools=tools, **fields)

    assert is_allowed("rm", path="/a", dry_run=True, other="<b>")
    assert is_allowed("ls", depth=1) and not is_allowed("ls", depth="a")


@pytest.mark.parametrize("form", WITH_TAGS)
@pytest.mark.parametrize(
    "limits", [{"minLength": 3}, {"minLength": 3, "maxLength": 9}, {"pattern": "^<.*>$"}]
)
def test_a_string_with_limits_may_be_markup(gateway_for, form, limits):
    tools = [tool(strict=True, properties={"text": TEXT | limits}, required=["text"])]

    def is_allowed(text: str) -> bool:
        call = written(form, [("f", {"text": text})])
        return may_write(gateway_for(form).model, call, tools=tools, tool_choice="required")

    assert all(map(is_allowed, ["<b>", "</p></a>", "<<a>"])) and not any(map(is_allowed, ["", "<a"]))


@pytest.mark.parametrize("answer", [{"sunny": True}, {"name": "Perth"}, {}])
def test_a_model_whose_calls_have_no_tag_may_answer_in_json_beside_its_tools(gateway_for, answer):
    model = gateway_for(CallFormat.BARE_JSON).model
    schema = {"type": "object", "properties": {"name": TEXT, "sunny": {"type": "boolean"}}}
    fields = {"tools": [tool(properties={"n": NUMBER})], "guided_json": schema}

    assert may_write(model, json.dumps(answer), **fields)
    assert may_write(model, json.dumps({"name": "f", "parameters": {"n": 1}}), **fields)


@pytest.mark.parametrize(
    ("parameters", "value"),
    [
        ({"additionalProperties": NUMBER}, 123),
        ({"patternProperties": {"^b": NUMBER}}, 123),
        ({"additionalProperties": True}, "123"),
        ({"patternProperties": {"^b": TEXT, "^n": NUMBER}}, "123"),
        ({"patternProperties": {"^b": NUMBER, "^s": TEXT}}, 123),
        ({"patternProperties": {"^n": NUMBER}}, "123"),
        ({"patternProperties": {"^n": NUMBER}, "additionalProperties": TEXT}, "123"),
        ({"patternProperties": {"^b": TEXT}, "additionalProperties": NUMBER}, "123"),
        ({"patternProperties": {"^(?!n)": TEXT}, "additionalProperties": NUMBER}, "123"),
        ({"patternProperties": {"^b": TEXT}, "properties": {"b": {}}}, "123"),
        ({"properties": {"a": {"anyOf": [TEXT]}, "b": {"$ref": "#/properties/a/anyOf/0"}}}, "123"),
        ({"patternProperties": {"^.{1,64}$": NUMBER}}, 123),
        ({"patternProperties": {"^[^/]{1,255}$": NUMBER}}, 123),
        ({"patternProperties": {"^.{2,64}$": TEXT}, "additionalProperties": NUMBER}, 123),
        ({"patternProperties": {"^b{0,0}$": NUMBER}}, "123"),
        ({"properties": {"b": {"pattern": "^.{1,64}$"}}}, "123"),
        ({"properties": {"b": {"allOf": [{"type": ["string", "integer"]}, TEXT]}}}, "123"),
        ({"properties": {"b": {"allOf": [{"type": ["string", "integer"]}, {"type": "number"}]}}}, 123),
        ({"properties": {"a/c d": TEXT, "b": {"$ref": "#/properties/a~1c%20d"}}}, "123"),
    ],
)
def test_a_bare_value_has_the_type_that_any_part_of_its_schema_gives_it(gateway_for, parameters, value):
    (gateway := gateway_for(CallFormat.XML)).says(written(CallFormat.XML, [("f", {"b": 123})]))

    reply = gateway.gpt.chat.completions.create(model="toy", messages=HELLO, tools=[tool(**parameters)])

    assert json.loads(reply.choices[0].message.tool_calls[0].function.arguments) == {"b": value}


@pytest.mark.parametrize(
    ("form", "answer"),
    [
        (CallFormat.BARE_JSON, {"id": 7, "name": "f"}),
        (CallFormat.BARE_JSON, {"type": "job", "name": "f", "arguments": {}}),
        (CallFormat.BARE_JSON, {"name": "f", "parameters": "{}"}),
        (CallFormat.BARE_JSON, {"name": "f", "parameters": {}, "id": 7}),
        (CallFormat.XML, {"example": "<function=f></function>"}),
        (CallFormat.MISTRAL, {"example": "[TOOL_CALLS]f[ARGS]{}"}),
    ],
)
def test_an_answer_that_resembles_a_call_is_an_answer(gateway_for, form, answer):
    def reply_to(text: str) -> dict:
        (gateway := gateway_for(form)).says(text)
        body = {"messages": HELLO, "tools": [tool()], "response_format": {"type": "json_object"}}
        return gateway.http.post("/v1/chat/completions", json=body).json()["choices"][0]["message"]

    call = written(form, [("f", {"a": "b"})]).replace('"arguments"', '"parameters"')

    assert reply_to(json.dumps(answer))["content"] == json.dumps(answer)
    assert reply_to(call)["tool_calls"][0]["function"] == {"name": "f", "arguments": '{"a": "b"}'}


@pytest.mark.parametrize(
    "call", [{"name": "f", "arguments": {}}, {"type": "function", "name": "f", "parameters": {"a": "b"}}]
)
def test_a_call_in_another_spelling_is_a_call_unless_the_answers_schema_asks_for_it(gateway_for, call):
    def message(**fields) -> dict:
        (gateway := gateway_for(CallFormat.BARE_JSON)).says(json.dumps(call))
        body = {"messages": HELLO, "tools": [tool()], **fields}
        return gateway.http.post("/v1/chat/completions", json=body).json()["choices"][0]["message"]

    assert message(response_format={"type": "json_object"})["tool_calls"][0]["function"]["name"] == "f"
    assert message(guided_json={"type": "object", "required": list(call)})["content"] == json.dumps(call)


@pytest.mark.parametrize("note", [{"$ref": "https://a.example/b"}, {"$ref": "#/$defs/B"}, {"type": "str"}])
@pytest.mark.parametrize("form", [CallFormat.XML, CallFormat.TAGGED_JSON])
def test_a_forced_call_that_cannot_be_checked_is_guided_or_refused(gateway_for, form, note):
    tools = [tool(properties={"to": TEXT, "note": note}, required=["to"])]

    with suppress(ApiError):
        call = written(form, [("f", {"other": "a"})])
        assert not may_write(gateway_for(form).model, call, tools=tools, tool_choice="required")


@pytest.mark.parametrize("others", [True, {}, TEXT], ids=str)
@pytest.mark.parametrize("form", WITH_TAGS)
def test_a_forced_call_that_may_have_other_parameters_is_guided_in_its_own(gateway_for, form, others):
    own = {"unit": {"enum": ["c"]}, "days": NUMBER}
    tools = [tool(properties=own, required=["unit"], additionalProperties=others)]

    def is_allowed(**arguments) -> bool:
        call = written(form, [("f", arguments)])
        return may_write(gateway_for(form).model, call, tools=tools, tool_choice="required")

    assert is_allowed(unit="c") and is_allowed(unit="c", days=1, day="a", days2="b")
    assert is_allowed(unit="c", days2="b")
    assert not (is_allowed(unit="k") or is_allowed(other="a") or is_allowed(unit="c", days="a"))


def shape(**properties: dict) -> dict:
    return {"type": "object", "properties": properties}


def list_of(reference: str) -> dict:
    return {"type": "array", "items": {"$ref": reference}}


@pytest.mark.parametrize("form", [CallFormat.XML, CallFormat.TAGGED_JSON])
@pytest.mark.parametrize(
    ("schema", "arguments"),
    [
        (shape(a=shape(n=NUMBER), b=list_of("#/properties/a")) | {"strict": True}, {"b": [{"n": 1}]}),
        (shape(n=TEXT, kids=list_of("#")) | {"strict": True}, {"n": "a", "kids": [{"n": "b"}]}),
        (shape(a=TEXT, b=TEXT, c=TEXT) | {"minProperties": 2}, {"a": "x", "b": "y"}),
        (shape(a={"type": "object", "patternProperties": {"^x": TEXT, "y$": TEXT}}), {"a": {"x": "b"}}),
        (shape(enum=TEXT | {"pattern": "^(?!a)"}), {"enum": "b"}),
        (shape(a=TEXT) | {"if": {"required": ["a"]}, "then": {"required": ["b"]}}, {"a": "x", "b": "y"}),
        (shape(a=TEXT) | {"dependentRequired": {"a": ["b"]}}, {"a": "x", "b": "y"}),
        (shape(a=TEXT) | {"additionalProperties": TEXT}, {"a": "x", "b": "y"}),
    ],
)
def test_a_forced_call_may_have_arguments_that_its_schema_allows(gateway_for, form, schema, arguments):
    call = written(form, [("f", arguments)])

    assert may_write(gateway_for(form).model, call, tools=[tool(**schema)], tool_choice="required")


@pytest.mark.parametrize("answer", ["    return 1", "\n\nyes"])
def test_a_forced_answer_keeps_its_white_space_after_a_thought(gateway_for, answer):
    (gateway := gateway_for(CallFormat.GLM)).says(f"\n<think>Hm.</think>\n{answer}")

    reply = gateway.http.post("/v1/chat/completions", json={"messages": HELLO, "guided_choice": [answer]})

    assert reply.json()["choices"][0]["message"]["content"] == answer


@pytest.mark.parametrize(
    "past",
    [
        {"content": "KEEP this. Strip the </think> tag."},
        {"content": "KEEP. It is:\n```\n<think>\nreasoning\n</think>\nanswer\n```"},
        {"content": "KEEP. The closing tag is:\n</think>"},
        {"content": "KEEP\n</think>\nthis.", "reasoning_content": "Hm."},
        {"content": "<think>Hm.</think>KEEP this. Strip the </think> tag."},
    ],
)
def test_a_past_answer_that_speaks_of_a_thoughts_tag_is_shown_whole(past):
    model = ServedModel(CHECKPOINT, template=FOLDER / "GLM-4.6.jinja")

    shown = prompt(model, messages=[*HELLO, {"role": "assistant", **past}, *HELLO])

    assert past["content"].removeprefix("<think>Hm.</think>") in shown and "Hm." not in shown


@pytest.mark.parametrize(
    "arguments",
    [
        '{"a": "b\nc", "d": "KEEP"}',
        json.dumps('{"a": "KEEP"}'),
        "KEEP",
        '["KEEP"]',
        "{'a': 'KEEP'}",
        '{"a": "echo "b"", "c": "KEEP"}',
        '{"a": "b" "c": "KEEP"}',
        '{"a": "b"}{"a": "KEEP"}',
        '{"a": "KEEP", "a": "b"}',
        '{"a": "b", "KEEP',
    ],
)
def test_a_past_call_whose_arguments_are_not_json_is_shown_with_them(gateway_for, arguments):
    call = {
        "role": "assistant",
        "tool_calls": [{"id": "1", "function": {"name": "f", "arguments": arguments}}],
    }
    messages = [*HELLO, call, {"role": "tool", "tool_call_id": "1", "content": "ok"}]

    assert "KEEP" in prompt(gateway_for(CallFormat.TAGGED_JSON).model, messages=messages)


NOTED = [{"type": "text", "text": "x-anthropic-billing-header: DROP\nKEEP"}]
SPACE = {
    "type": "namespace",
    "name": "n",
    "description": "KEEP",
    "tools": [{"type": "function", "name": "f"}],
}


@pytest.mark.parametrize(
    ("path", "body"),
    [
        ("/v1/messages", {"messages": HELLO, "max_tokens": 1, "system": NOTED}),
        ("/v1/responses", {"input": "Hello", "tools": [SPACE]}),
    ],
)
def test_instructions_reach_the_prompt_wherever_a_dialect_puts_them(gateway_for, path, body):
    model = gateway_for(CallFormat.TAGGED_JSON).model

    shown = model.decode(ROUTES[path].prepare(json.dumps(body).encode(), model, None).prompts[0].job.prompt)

    assert "KEEP" in shown and "DROP" not in shown


@pytest.mark.parametrize(("window", "ignored"), [(0, ("repeat_last_n",)), (-1, ())])
def test_a_penalty_window_that_is_not_honoured_is_named(window, ignored):
    body = json.dumps({"prompt": "a", "repeat_last_n": window}).encode()
    assert ROUTES["/completion"].prepare(body, ServedModel(CHECKPOINT), None).options.ignored == ignored


OVERLAPPING = {"type": "object", "patternProperties": {"^x": TEXT, "y$": TEXT}, "additionalProperties": False}


@pytest.mark.parametrize("form", [CallFormat.XML, CallFormat.TAGGED_JSON])
@pytest.mark.parametrize(
    ("other", "rest", "value"),
    [
        (OVERLAPPING, {}, {"x": "b"}),
        ({"type": "array", "items": TEXT | {"format": "uri", "minLength": 3, "maxLength": 999}}, {}, ["a:b"]),
        (NUMBER, {"dependentRequired": {"other": ["unit"]}}, 1),
        (NUMBER, {"patternProperties": {"^x": TEXT, "y$": TEXT}}, 1),
        (NUMBER, {"allOf": [{"anyOf": [{"title": "a"}, {"title": "b"}]}] * 7}, 1),
        (NUMBER | {"description": "é" * 25_000}, {}, 1),
    ],
    ids=range(6),
)
def test_what_a_grammar_cannot_enforce_costs_a_forced_call_no_other_guidance(
    gateway_for, form, other, rest, value
):
    own = {"unit": {"enum": ["c"]}, "days": NUMBER | {"maximum": 7}, "other": other}
    fields = {"tools": [tool(properties=own, required=["unit"], **rest)], "tool_choice": "required"}

    def is_allowed(**arguments) -> bool:
        call = written(form, [("f", arguments)])
        return may_write(gateway_for(form).model, call, truncate_prompt_tokens=99, **fields)

    assert is_allowed(unit="c", days=7, other=value)
    assert not (is_allowed(unit="k") or is_allowed(days=1) or is_allowed(unit="c", days=8))


def test_of_many_forced_tools_that_are_not_strict_all_are_guided(gateway_for):
    form, long = CallFormat.TAGGED_JSON, {f"parameter_{number}": NUMBER for number in range(20)}
    tools = [tool("huge", properties={"s": {"const": "é" * 25_000}})]
    tools += [tool(f"f{number}", properties={"n": NUMBER, **long}) for number in range(40)]
    fields = {"tools": tools, "tool_choice": "required", "truncate_prompt_tokens": 9}

    def takes(name: str, value: object) -> bool:
        return may_write(gateway_for(form).model, written(form, [(name, {"n": value})]), **fields)

    assert takes("f39", 1) and not takes("f0", "a") and not takes("f39", "a")


def test_a_valid_tool_that_is_not_strict_can_be_forced_whatever_its_multiples(gateway_for):
    form, bounds = CallFormat.TAGGED_JSON, {"minimum": 10**6, "maximum": 10**12}
    slow = tool(properties={f"n{n}": NUMBER | bounds | {"multipleOf": 9973 + n} for n in range(90)})
    fields = {"tools": [slow], "tool_choice": "required", "truncate_prompt_tokens": 9}
    calls = (written(form, [("f", {"n89": n})]) for n in (10_062_000, 10_062_001))

    assert [may_write(gateway_for(form).model, each, **fields) for each in calls] == [True, False]


def test_descriptions_do_not_count_against_the_size_of_a_grammar_and_all_else_does(gateway_for):
    model, long = gateway_for(CallFormat.XML).model, "a" * MAX_FORM_BYTES
    described = shape(description=TEXT | {"description": long}) | {"required": ["description"]}

    assert [
        may_write(model, each, guided_json=described)
        for each in ('{"description": ""}', '{"description": 1}')
    ] == [True, False]
    with pytest.raises(ApiError, match=f"longer than {MAX_FORM_BYTES} bytes"):
        may_write(model, "", guided_json={"const": long})


def test_a_forced_tool_that_is_not_strict_is_held_to_a_long_list_of_labels(gateway_for):
    form, labels = CallFormat.TAGGED_JSON, [f"one_of_many_labels_{number}" for number in range(900)]
    tools = [tool(properties={"label": {"enum": labels}}), tool("g")]
    fields = {"tools": tools, "tool_choice": "required", "truncate_prompt_tokens": 9}

    assert not may_write(gateway_for(form).model, written(form, [("f", {"label": "other"})]), **fields)
