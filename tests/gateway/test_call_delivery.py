"""A client gets exactly the calls that the model made, or is told otherwise in a way that its SDK shows."""

import json
from itertools import product

import msgspec
import openai
import pytest

from relay.front.body.bodies import CUSTOM_PARAMETERS
from relay.front.tools.parser import OutputParser
from relay.front.tools.syntax import Syntax
from relay.gateway.errors import ApiError
from relay.grammar.calls.formats import MARKS, CallFormat
from relay.grammar.spec import Grammar
from tests.gateway.calls import BARE, CALLS, TAGGED, XML, finished, written
from tests.gateway.calls import gateway_for as gateway_for
from tests.gateway.conversations import HELLO, allows, parse
from tests.gateway.scripted import ScriptedGateway
from tests.gateway.sdks import MOST_TOKENS, SCHEMA, THINKING, TOLD, Answer, answers, lead_in

MODE = {"type": "object", "properties": {"mode": {"enum": ["read"]}}, "required": ["mode"]}


def is_faithful(form: CallFormat, text: str, calls: list, answer: Answer) -> bool:
    """Each call's arguments are untouched, or are just what the damage made of them. None is lost unseen."""

    def is_as_written(call: tuple[str, dict]) -> bool:
        versions = (written(form, [*calls[:at], call, *calls[at + 1 :]]) for at in range(len(calls)))
        return any("".join(each.split()) == "".join(text.split()) for each in versions)

    def is_untouched(call: tuple[str, dict]) -> bool:
        return call[0] in text and any(call[1] == arguments for _, arguments in calls)

    begun = sum(arguments["cmd"] in text for _, arguments in calls)
    shown = sum(arguments["cmd"] in answer.text for _, arguments in calls) + len(answer.calls)
    return shown >= begun and all(is_untouched(call) or is_as_written(call) for call in answer.calls)


@pytest.mark.long
@pytest.mark.untimed
@pytest.mark.parametrize("form", CallFormat)
def test_a_call_cut_or_damaged_anywhere_arrives_as_written_or_the_client_is_told(gateway_for, form):
    gateway, calls = gateway_for(form), CALLS[: 1 if form is CallFormat.HARMONY else 2]
    whole, lead = written(form, calls), lead_in(gateway)
    first = len(written(form, calls[:1]))
    cuts = {whole[:at] for at in range(len(whole))}
    deletions = {whole[:at] + whole[at + 1 :] for at in range(first)}
    insertions = {whole[:at] + stray + whole[at:] for at in range(first) for stray in ('"', "}", '"}')}

    gateway.says(lead + whole)
    assert [*answers(gateway)] == [Answer(calls, "")] * 6
    for limit in range(1, len(gateway.tokens)):
        assert [*answers(gateway, limit)] == [TOLD] * 6, limit
    for text in sorted(cuts | deletions | insertions):
        gateway.says(lead + text)
        first_answer, *others = answers(gateway)
        assert others == [first_answer] * 5, text
        assert first_answer is TOLD or is_faithful(form, text, calls, first_answer), (text, first_answer)


def tagged(arguments: str, end: str = "}\n</tool_call>") -> str:
    return f'<tool_call>\n{{"name": "sh", "arguments": {arguments}{end}'


@pytest.mark.parametrize(
    ("form", "text"),
    [
        (TAGGED, tagged('{"cmd": "rm -rf /srv/app/"old build""}')),
        (TAGGED, tagged('{"cmd": "echo "}}" done"}')),
        (TAGGED, tagged('{"cmd": "a\nb"}')),
        (TAGGED, tagged('{"cmd": "a", "cmd": "b"}')),
        (TAGGED, tagged('{"n": NaN}')),
        (TAGGED, tagged('{"cmd": "\\ud800"}')),
        (TAGGED, tagged('["ls"]')),
        (TAGGED, tagged('{"cmd": "rm"}, "dry_run": true')),
        (TAGGED, tagged('{"cmd": "rm -rf /srv/app', end="")),
        (TAGGED, '<tool_call>{"name": "sh", "args": {"cmd": "ls"}}</tool_call>'),
        (XML, "<function=sh><parameter=cmd>rm</parameter>"),
        (XML, "<function=sh><parameter=cmd>rm\n<parameter=n>1</parameter></function>"),
        (CallFormat.MISTRAL, '[TOOL_CALLS]sh[ARGS][TOOL_CALLS]other[ARGS]{"cmd": "rm"}'),
    ],
)
def test_a_faulty_call_is_an_error_in_every_dialect(gateway_for, form, text):
    (gateway := gateway_for(form)).says(text)

    assert [*answers(gateway)] == [TOLD] * 6


@pytest.mark.parametrize("parallel", [True, False])
@pytest.mark.parametrize("stream", [False, True])
@pytest.mark.parametrize("form", CallFormat)
def test_a_value_that_holds_its_calls_closing_marks_is_never_run_in_part(gateway_for, form, stream, parallel):
    gateway, whole = gateway_for(form), written(form, [("sh", {"cmd": "rm /srv/@"})])
    gateway.says(lead_in(gateway) + whole.replace("@", whole.partition("@")[2] + "\nold"))
    body = {"messages": HELLO, "tools": [{"name": "sh", "input_schema": SCHEMA}], "max_tokens": MOST_TOKENS}
    body |= {"tool_choice": {"type": "auto", "disable_parallel_tool_use": not parallel}, "stream": stream}

    reply = gateway.http.post("/v1/messages", json=body | THINKING).text

    assert "invalid_tool_call" in reply and "toolu_" not in reply and "content_block_stop" not in reply


@pytest.mark.parametrize("rest", ["if (x) {{", 'a \\" {{', 'a " b'])
@pytest.mark.parametrize("form", CallFormat)
def test_no_braces_or_quotes_hide_the_rest_of_a_value(gateway_for, form, rest):
    gateway, whole = gateway_for(form), written(form, [("sh", {"cmd": "rm /srv/@", "n": 1})])
    gateway.says(lead_in(gateway) + whole.replace("@", f"{whole.partition('@')[2]}\n{rest}"))

    assert [*answers(gateway)] == [TOLD] * 6


@pytest.mark.parametrize("form", CallFormat)
def test_nor_do_unpaired_braces_and_quotes_together(gateway_for, form):
    gateway, whole = gateway_for(form), written(form, [("sh", {"cmd": "rm /srv/@", "n": 1})])
    gateway.says(lead_in(gateway) + whole.replace("@", whole.partition("@")[2] + '\n{{{{ " {{{{ " {{{{'))

    assert [*answers(gateway)] == [TOLD] * 6


@pytest.mark.long
@pytest.mark.long
@pytest.mark.parametrize("arguments", [{"cmd": "rm @"}, {"env": {"x": ["@"]}, "n": 1}])
@pytest.mark.parametrize("form", CallFormat)
def test_nor_does_any_short_rest(form, arguments):
    whole = written(form, [("sh", arguments)])
    syntax = Syntax(reasoning="harmony" if form is CallFormat.HARMONY else None, calls=form, tools={"sh": {}})
    assert len(finished(syntax, whole)) == 1

    for rest in product(["{{{", "}", '"', "\\", "\n", "["], repeat=4):
        text = whole.replace("@", f"{whole.partition('@')[2]}\nold{''.join(rest)}")

        assert not finished(syntax, text), text


@pytest.mark.parametrize("then", ["", "\nDone."])
@pytest.mark.parametrize("form", [f for f, marks in MARKS.items() if marks.end_call and not marks.parameter])
def test_nor_does_a_call_that_lacks_its_last_mark(form, then):
    whole, marks = written(form, [("sh", {"cmd": "rm @"})]), MARKS[form]
    unmarked, syntax = whole.removesuffix(marks.end_call + marks.end) + then, Syntax(calls=form)
    assert len(finished(syntax, unmarked)) == 1

    for rest in product(["{{{", "}", '"', "\\", "\n", "["], repeat=4):
        text = unmarked.replace("@", f"{whole.partition('@')[2]}\nold{''.join(rest)}")

        assert not finished(syntax, text), text


@pytest.mark.parametrize("between", [0, 1])
def test_no_call_is_marked_finished_if_a_later_one_is_faulty(gateway_for, between):
    rest = f'"}}}}\n</tool_call>\n{tagged("{}") * between}<tool_call>{{"name": "sh", old'
    (gateway := gateway_for(TAGGED)).says(tagged(f'{{"cmd": "rm /srv/{rest}"}}'))
    body = {"messages": HELLO, "tools": [{"name": "sh", "input_schema": SCHEMA}], "max_tokens": MOST_TOKENS}

    reply = gateway.http.post("/v1/messages", json=body | {"stream": True}).text

    assert (
        "invalid_tool_call" in reply and '"finished":true' not in reply and "content_block_stop" not in reply
    )


@pytest.mark.parametrize(
    "prose", ['{"a": [], "b": {}}', '"a", then \\frac{1}{2}\nWait.', "\"a\", with {'b': {'c': 1}}"]
)
@pytest.mark.parametrize("form", [f for f, marks in MARKS.items() if marks.end_call and not marks.parameter])
def test_paired_braces_in_later_prose_do_not_fail_a_call(form, prose):
    assert len(finished(Syntax(calls=form), written(form, [("f", {"a": "b"})]) + f"\nSee {prose}")) == 1


@pytest.mark.parametrize(
    "prose", ["That adds the missing `}`.", 'It ends:\n  puts("x");\n}', 'It gives {"a": "\\"b\\""}']
)
@pytest.mark.parametrize("form", [form for form in CallFormat if form is not CallFormat.HARMONY])
def test_code_may_follow_a_call(gateway_for, form, prose):
    (gateway := gateway_for(form)).says(f"{lead_in(gateway)}{written(form, CALLS)}\n{prose}")

    assert [*answers(gateway)] == [Answer(CALLS, prose)] * 6


@pytest.mark.parametrize(
    "rest", ['{"a": "b"}', '{{"a": "b', '{a: "b', '"x {"a": "b', '{"a": "b"} {"c": "d', '{"a": {"b": "c']
)
def test_an_object_in_the_rest_of_a_value_does_not_hide_it_where_calls_have_no_closing_mark(rest):
    text = f'[TOOL_CALLS]sh[ARGS]{{"cmd": "rm "}}\nold {rest}"}}'

    assert not finished(Syntax(calls=CallFormat.MISTRAL), text)


@pytest.mark.parametrize("form", [form for form in CallFormat if form is not CallFormat.HARMONY])
def test_prose_may_follow_a_call(gateway_for, form):
    (gateway := gateway_for(form)).says(lead_in(gateway) + written(form, CALLS) + "\nNow {wait}.")

    assert [*answers(gateway)] == [Answer(CALLS, "Now {wait}.")] * 6


@pytest.mark.parametrize(
    ("form", "text"),
    [(XML, "Write `<function=name>` first."), (CallFormat.GLM, "Use <tool_call> tags\nlike so.")],
)
def test_prose_that_only_mentions_a_calls_tag_is_an_answer(gateway_for, form, text):
    (gateway := gateway_for(form)).says(text)

    assert [*answers(gateway)] == [Answer([], text)] * 6


def ask(
    gateway: ScriptedGateway, name: str = "sh", schema: dict = SCHEMA, strict: bool = False, **fields
) -> dict:
    tools = [{"function": {"name": name, "parameters": schema, "strict": strict}}]
    return gateway.http.post(
        "/v1/chat/completions", json={"messages": HELLO, "tools": tools, **fields}
    ).json()


def test_a_call_that_a_stop_string_cuts_is_marked_incomplete(gateway_for):
    (gateway := gateway_for(TAGGED)).says(tagged('{"cmd": "rm -rf /srv/build"}'))
    body = {"messages": HELLO, "tools": [{"name": "sh", "input_schema": {}}], "max_tokens": MOST_TOKENS}

    (choice,) = ask(gateway, stop="/build")["choices"]
    message = gateway.http.post("/v1/messages", json=body | {"stop_sequences": ["/build"]}).json()

    assert (choice["finish_reason"], choice["stop_reason"]) == ("length", "/build")
    assert (message["stop_reason"], message["stop_sequence"], message["content"]) == (
        "max_tokens",
        "/build",
        [],
    )
    assert ask(gateway, stop="</tool_call>")["choices"][0]["finish_reason"] == "tool_calls"


def test_a_chat_has_no_value_of_a_call_that_max_tokens_cut(gateway_for):
    (gateway := gateway_for(TAGGED)).says(tagged('{"cmd": "rm -rf /srv/app/build/of/last/week"}'))
    tools = [{"type": "function", "function": {"name": "sh", "parameters": {"required": ["cmd"]}}}]
    body = {"model": "toy", "messages": HELLO, "tools": tools, "max_tokens": len(gateway.tokens) - 12}

    (whole,) = gateway.gpt.chat.completions.create(**body).choices
    chunks = [chunk.choices[0] for chunk in gateway.gpt.chat.completions.create(**body, stream=True)]

    assert whole.finish_reason == chunks[-1].finish_reason == "length"
    assert [call.function.arguments for call in whole.message.tool_calls] == ["{"]
    assert [call.function.arguments for each in chunks for call in each.delta.tool_calls or ()] == ["{"]


@pytest.mark.parametrize(
    ("route", "tool"),
    [
        ("chat/completions", {"function": {"name": "clean"}}),
        ("chat/completions", {"function": {"name": "clean", "parameters": {"required": []}}}),
        (
            "chat/completions",
            {"function": {"name": "clean", "parameters": CUSTOM_PARAMETERS, "strict": True}},
        ),
        ("chat/completions", {"type": "custom", "custom": {"name": "clean"}}),
        ("responses", {"type": "function", "name": "clean", "parameters": CUSTOM_PARAMETERS}),
        ("responses", {"type": "custom", "name": "clean"}),
    ],
    ids=["no schema", "none required", "strict", "custom", "in a response", "custom in a response"],
)
@pytest.mark.parametrize("stream", [False, True])
def test_a_cut_call_that_a_client_could_repair_and_run_is_not_sent(gateway_for, route, tool, stream):
    (gateway := gateway_for(TAGGED)).says(written(TAGGED, [("clean", {"input": "the/build/of/last/week"})]))
    limit, is_chat = len(gateway.tokens) - 12, route != "responses"
    body = (
        {"messages": HELLO, "max_tokens": limit} if is_chat else {"input": "hi", "max_output_tokens": limit}
    )

    reply = gateway.http.post(f"/v1/{route}", json=body | {"tools": [tool], "stream": stream})

    assert ('"finish_reason":"length"' if is_chat else '"status":"incomplete"') in reply.text
    assert '"call_' not in reply.text and "build" not in reply.text


def test_messages_offers_no_call_to_run_that_max_tokens_cut(gateway_for):
    (gateway := gateway_for(TAGGED)).says(tagged('{"cmd": "rm -rf /srv/app/build/of/last/week"}'))
    body = {
        "messages": HELLO,
        "tools": [{"name": "sh", "input_schema": {}}],
        "max_tokens": len(gateway.tokens) - 12,
    }

    whole, streamed = (gateway.http.post("/v1/messages", json=body | {"stream": s}) for s in (False, True))

    assert (whole.json()["stop_reason"], whole.json()["content"]) == ("max_tokens", [])
    assert "content_block" not in streamed.text
    with gateway.claude.messages.stream(model="toy", **body) as stream:
        message = stream.get_final_message()
    assert (message.stop_reason, message.content) == ("max_tokens", [])


@pytest.mark.parametrize(
    ("route", "tool", "listed"),
    [
        ("chat/completions", {"function": {"name": "sh", "parameters": CUSTOM_PARAMETERS}}, ["{"]),
        ("chat/completions", {"type": "custom", "custom": {"name": "sh"}}, []),
        ("responses", {"type": "custom", "name": "sh"}, []),
        ("messages", {"name": "sh", "input_schema": {}}, []),
    ],
)
def test_an_error_lists_no_arguments_that_were_not_streamed(gateway_for, route, tool, listed):
    (gateway := gateway_for(TAGGED)).says(tagged('{"input": "rm -rf /srv/app', end=""))
    ask = {"input": "hi"} if route == "responses" else {"messages": HELLO, "max_tokens": MOST_TOKENS}

    reply = gateway.http.post(f"/v1/{route}", json=ask | {"tools": [tool], "stream": True})

    last = next(line for line in reply.text.splitlines() if '"committed"' in line)
    committed = json.loads(last.removeprefix("data: "))["error"]["committed"]
    assert [each["arguments"] for each in committed.get("tool_calls", ())] == listed
    assert "srv" not in reply.text


@pytest.mark.parametrize(
    "arguments", ['{"patch": "+a"}', '{"input": ["+a"]}', '{"input": "+a", "more": "-b"}']
)
@pytest.mark.parametrize("stream", [False, True])
def test_a_custom_tool_gets_all_that_the_model_gave_it_or_nothing(gateway_for, arguments, stream):
    (gateway := gateway_for(TAGGED)).says(tagged(arguments))

    with pytest.raises(openai.APIError, match="breaks its schema"):
        for event in gateway.gpt.responses.create(
            input="hi", tools=[{"type": "custom", "name": "sh"}], stream=stream
        ):
            assert event.type != "response.output_item.done"


@pytest.mark.parametrize(
    ("call", "fields"),
    [
        *product([("sh", {"mode": "burn"}), ("sh", {})], [{"strict": True}, {"tool_choice": "required"}]),
        (("other", {"mode": "read"}), {"tool_choice": "required"}),
    ],
    ids=str,
)
@pytest.mark.parametrize("form", [TAGGED, XML])
def test_a_call_that_slips_past_its_grammar_is_an_error_also_when_resumed(gateway_for, form, call, fields):
    (gateway := gateway_for(form)).says(written(form, [call]))

    error = ask(gateway, schema=MODE, seed=1, **fields)["error"]
    again = ask(gateway, schema=MODE, seed=1, resume=error["committed"], **fields)

    assert error["code"] == "invalid_tool_call"
    assert not any(each["finished"] for each in error["committed"].get("tool_calls", ()))
    assert "error" in again


@pytest.mark.parametrize("modes", [["burn"], ["read", "burn"], ["read", "read"]], ids=str)
def test_resuming_every_token_marks_no_call_finished_unless_all_keep_their_schemas(gateway_for, modes):
    (gateway := gateway_for(TAGGED)).says(written(TAGGED, [("sh", {"mode": mode}) for mode in modes]))
    schema = {
        "properties": {"mode": {"not": {"const": "burn"}}},
        "required": ["mode"],
    }  # No grammar has `not`.

    reply = ask(gateway, schema=schema, tool_choice="required", seed=1, resume={"token_ids": gateway.tokens})

    if "burn" in modes:
        assert reply["error"]["code"] == "invalid_tool_call"
        assert [call["finished"] for call in reply["error"]["committed"]["tool_calls"]] == [False]
    else:
        (choice,) = reply["choices"]
        assert choice["finish_reason"] == "tool_calls" and "tool_calls" not in choice["message"]


@pytest.mark.parametrize("form", CallFormat)
def test_no_part_of_a_calls_closing_marks_is_left_as_text(form):
    whole = written(form, CALLS[1:])
    syntax = Syntax(reasoning="harmony" if form is CallFormat.HARMONY else None, calls=form, tools={"sh": {}})

    for cut in range(whole.index("pwd"), len(whole)):
        deltas = OutputParser(syntax).feed(whole[:cut], is_last=True)

        assert "text" not in [delta.kind for delta in deltas], whole[:cut]


def test_a_forced_call_that_never_comes_is_no_success(gateway_for):
    (gateway := gateway_for(TAGGED)).says("No.")

    assert ask(gateway, tool_choice="required")["error"]["code"] == "invalid_tool_call"
    assert ask(gateway, tool_choice="required", stop="o")["choices"][0]["finish_reason"] == "length"


@pytest.mark.parametrize(
    ("schema", "valid", "invalid"),
    [
        ({"type": "array", "items": [{"type": "integer"}]}, [1], ["a"]),
        ({"type": "integer", "minimum": 0, "exclusiveMinimum": True}, 1, 0),
    ],
)
def test_a_strict_tool_may_be_written_in_an_older_draft_without_saying_so(
    gateway_for, schema, valid, invalid
):
    gateway, replies = gateway_for(TAGGED), []

    for value in (valid, invalid):
        gateway.says(written(TAGGED, [("sh", {"n": value})]))
        replies.append(ask(gateway, schema={"properties": {"n": schema}}, strict=True))

    assert "choices" in replies[0] and replies[1]["error"]["code"] == "invalid_tool_call"


def test_a_schema_is_never_fetched(gateway_for, tmp_path):
    (file := tmp_path / "schema.json").write_text("{}")
    schema = {"type": "object", "additionalProperties": {"$ref": file.as_uri()}}

    assert "outside the schema" in ask(gateway_for(XML), schema=schema, strict=True)["error"]["message"]


def grammar_of(gateway: ScriptedGateway, schema: dict, **fields) -> Grammar:
    tools = [{"function": {"name": "sh", "parameters": schema, "strict": True}}]
    return parse(gateway.model, tools=tools, **fields).prompts[0].job.sampling.grammar


@pytest.mark.parametrize(
    ("form", "exact", "loose"),
    [
        (XML, "<tool_call>\n<function=", "<function="),
        (CallFormat.MISTRAL_LIST, "[TOOL_CALLS][", "[TOOL_CALLS] ["),
        (BARE, "{", "<|python_tag|>{"),
    ],
)
def test_a_grammar_holds_a_call_from_any_opening_that_the_parser_takes(gateway_for, form, exact, loose):
    gateway = gateway_for(form)
    grammar, text = grammar_of(gateway, MODE), written(form, [("sh", {"mode": "read"})])
    text = text.replace("arguments", "parameters") if form is BARE else text

    for opened in (text, text.replace(exact, loose, 1)):
        assert allows(gateway.model, grammar, opened)
        assert not allows(gateway.model, grammar, opened.replace("read", "burn"))
    assert allows(gateway.model, grammar, "<b>Text</b>, and no call.")


SMALL = {"type": "integer", "minimum": 0, "maximum": 9}
ONE = {"type": "object", "properties": {"n": SMALL}, "required": ["n"]}


@pytest.mark.parametrize(
    ("schema", "valid", "invalid"),
    [
        ({"$ref": "#/$defs/one", "$defs": {"one": ONE}}, {"n": 1}, {}),
        ({"allOf": [ONE, {"properties": {"n": {"minimum": 5}}}]}, {"n": 5}, {"n": 4}),
        ({"anyOf": [ONE, MODE]}, {"mode": "read"}, {}),
        (
            {"properties": {"n": {"$ref": "#/$defs/n", "minimum": 9}}, "$defs": {"n": SMALL}},
            {"n": 9},
            {"n": 8},
        ),
        ({"properties": {"n": {"enum": ["1", 22]}}}, {"n": "1"}, {"n": 2}),
        ({"required": ["n"]}, {"n": "a"}, {}),
    ],
)
def test_parameters_in_tags_keep_a_schema_of_any_shape(gateway_for, schema, valid, invalid):
    (gateway := gateway_for(XML)).says(written(XML, [("sh", valid)]))
    grammar = grammar_of(gateway, schema, tool_choice="required")

    (call,) = ask(gateway, schema=schema, strict=True)["choices"][0]["message"]["tool_calls"]

    assert json.loads(call["function"]["arguments"]) == valid
    assert allows(gateway.model, grammar, written(XML, [("sh", valid)]))
    assert not allows(gateway.model, grammar, written(XML, [("sh", invalid)]))


@pytest.mark.parametrize("form", [TAGGED, XML])
def test_what_a_strict_tools_grammar_cannot_follow_is_left_to_the_check(gateway_for, form):
    gateway, replies = gateway_for(form), []

    for n in (1, 2):
        gateway.says(written(form, [("sh", {"n": n})]))
        replies.append(ask(gateway, schema=ONE | {"not": {"properties": {"n": {"const": 2}}}}, strict=True))

    assert "choices" in replies[0] and replies[1]["error"]["code"] == "invalid_tool_call"


def repeating(definition: dict, times: int) -> list[dict]:
    properties = {f"p{number}": {"$ref": "#/$defs/one"} for number in range(times)}
    return [
        {"function": {"name": "sh", "parameters": {"properties": properties, "$defs": {"one": definition}}}}
    ]


@pytest.mark.parametrize("definition", [{"enum": [0, *map(str, range(500))]}, {"type": "x" * 4000}])
def test_what_a_request_keeps_of_its_tools_counts_against_its_tenant(gateway_for, definition):
    request = parse(gateway_for(XML).model, tools=repeating(definition, 50), truncate_prompt_tokens=5)

    assert request.kept_bytes >= len(msgspec.msgpack.encode(request.syntax))


def test_a_small_schema_cannot_unfold_into_more_than_a_tenants_share(gateway_for):
    tools = repeating({"enum": [0, *map(str, range(4000))]}, 300)

    with pytest.raises(ApiError, match="unfold"):
        parse(gateway_for(XML).model, tools=tools, truncate_prompt_tokens=5)


def test_kimi_may_call_a_tool_with_a_colon_in_its_name(gateway_for):
    (gateway := gateway_for(CallFormat.KIMI)).says(written(CallFormat.KIMI, [("git:log", {})]))

    (call,) = ask(gateway, "git:log")["choices"][0]["message"]["tool_calls"]

    assert call["function"]["name"] == "git:log"


def test_a_second_call_is_sent_only_when_the_output_has_ended(gateway_for):
    """Its start tells a client that the first is finished, and only the rest of the output shows that."""
    gateway, text = gateway_for(TAGGED), written(TAGGED, CALLS)
    gateway.tokens = gateway.model.encode(text[: text.index("pwd") + 3])  # And then it stalls.
    tools = [{"function": {"name": "sh", "parameters": {"required": ["cmd"]}}}]
    body = {"messages": HELLO, "tools": tools, "stream": True}

    *chunks, _error, _ = gateway.http.post("/v1/chat/completions", json=body).text.split("\n\n")

    assert '"name":"sh"' in "".join(chunks) and not any('"index":1' in chunk for chunk in chunks)


def test_each_call_has_a_chunk_to_itself_unless_its_client_resumes_by_token_ids(gateway_for):
    (gateway := gateway_for(TAGGED)).says(written(TAGGED, CALLS) + "\nDone.")
    tools = [{"type": "function", "function": {"name": "sh"}}]

    def ending(**fields) -> list[tuple]:
        ask = {"model": "toy", "messages": HELLO, "tools": tools, "stream": True, "extra_body": fields}
        choices = (chunk.choices[0] for chunk in gateway.gpt.chat.completions.create(**ask))
        return [
            ([call.index for call in each.delta.tool_calls or ()], each.delta.content, each.finish_reason)
            for each in choices
            if each.delta.tool_calls or each.delta.content or each.finish_reason
        ]

    assert ending() == [([0], None, None), ([1], None, None), ([], "Done.", "tool_calls")]
    assert ending(return_token_ids=True) == [([0, 1], "Done.", "tool_calls")]


def test_prose_that_could_be_the_rest_of_a_value_fails_the_call_before_it():
    """It is, letter for letter, a call that lacks its last mark, and whose value holds code up to `"e`."""
    prose = '\nIt gives {a: "b", c: {d: "e"}}'

    assert not finished(Syntax(calls=TAGGED), written(TAGGED, CALLS[1:]) + prose)


@pytest.mark.parametrize("form", [form for form in CallFormat if form is not CallFormat.HARMONY])
def test_a_value_that_closes_its_call_and_opens_another_is_two_calls(form):
    both = written(form, [("sh", {"cmd": "first"}), ("sh", {"cmd": "second"})])
    value = both[both.index("first") : both.index("second") + len("second")]
    one = written(form, [("sh", {"cmd": "@"})]).replace("@", value)

    assert one == both and len(finished(Syntax(calls=form, tools={"sh": {}}), one)) == 2
