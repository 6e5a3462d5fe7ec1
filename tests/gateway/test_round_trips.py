"""A valid value, in any ordinary spelling, passes its grammar and its parser, and arrives as it was."""

import json
from datetime import timedelta
from decimal import Decimal
from functools import cache
from ipaddress import IPv6Address
from itertools import permutations

import jsonschema_rs
import pydantic
import pytest
from hypothesis import assume, example, given, settings
from hypothesis import strategies as st

from relay.front.tools.syntax import Syntax
from relay.grammar.calls.formats import MARKS, CallFormat
from relay.grammar.forms import json_form
from relay.grammar.spec import Grammar
from relay.grammar.states import DeadEnd
from tests.gateway.arguments import MODEL, NULL, ONLY_F, RATE, allowed, arguments_in, call_with
from tests.gateway.calls import TEXT, WITH_TAGS, is_unguided, may_write, tool, written
from tests.gateway.calls import gateway_for as gateway_for
from tests.gateway.conversations import HELLO, allows, grammar_of, parse
from tests.gateway.driving import driven
from tests.gateway.families import GPT_OSS, blocks_of, model_of

BOUNDS = [0, 1, 2, 10, 100, 1e6, 0.5, 0.25, 0.05, 0.95, 0.001, 1e-6, 2.5e-7, 1.05, 99.99, 273.15, 6.02e17]
signed = st.sampled_from(sorted({*BOUNDS, *(-each for each in BOUNDS)}))
ranges = st.builds(
    lambda *sides: {"type": "number", **dict(filter(None, sides))},
    st.none() | st.tuples(st.sampled_from(["minimum", "exclusiveMinimum"]), signed),
    st.none() | st.tuples(st.sampled_from(["maximum", "exclusiveMaximum"]), signed),
)
texts = st.text('a é東😀"\\\n<\x1b', max_size=5)
# Each schema with values of it, and with some that are not.
leaves = st.sampled_from(
    [
        (TEXT, texts),
        (TEXT | {"maxLength": 3}, texts),
        (RATE, st.sampled_from([1e-05, 0.5, 1, 0, 2, 2e20, -1e-9])),
        (RATE | {"type": ["number", "null"]}, st.sampled_from([1e-7, None, 7])),
        ({"$ref": "#/$defs/rate"}, st.sampled_from([1e-7, 3])),
        ({"$ref": "#/$defs/mode"}, st.sampled_from(["on", "off"])),
        ({"enum": [0, 0.5, 1.0, 1e-05]}, st.sampled_from([0, 0.0, 0.5, 1.0, 1e-05, 2.0])),
        ({"type": "boolean"}, st.booleans() | st.none()),
        ({}, st.sampled_from([1e-7, "é", [{}]])),
    ]
)
scalars = st.sampled_from([(NULL, st.none()), (RATE, st.just(1e-9)), (TEXT, texts)])
DEFINITIONS = {"$defs": {"rate": RATE, "mode": {"enum": ["on"]}}}


def array_of(item, limits):
    return {"type": "array", "items": item[0], **limits}, st.lists(item[1], max_size=3)


def either(first, second):
    return {"anyOf": [first[0], second[0]]}, first[1] | second[1]


def object_of(members, required, others):
    schema = {"type": "object", "properties": {name: each[0] for name, each in members.items()}}
    schema |= {"required": sorted(required & members.keys()), "additionalProperties": others and others[0]}
    values = {name: each[1] for name, each in members.items()} | {"z": others[1] if others else st.none()}
    in_order = st.fixed_dictionaries({}, optional=values)
    return schema, in_order.map(lambda found: {name: found[name] for name in values if name in found})


def nestings(inner):
    names, limits = st.sampled_from("abc"), st.sampled_from(["minItems", "maxItems"])
    return (
        st.builds(array_of, inner, st.dictionaries(limits, st.integers(1, 2), max_size=1))
        | st.builds(either, inner, scalars)
        | st.builds(object_of, st.dictionaries(names, inner), st.sets(names), st.just(False) | inner)
    )


@pytest.mark.long
@settings(max_examples=300, deadline=None)
@given(st.recursive(leaves, nestings, max_leaves=6), st.data())
def test_a_document_is_allowed_in_either_spelling_just_if_it_is_valid(case, data):
    schema = case[0] | DEFINITIONS
    values = data.draw(st.lists(case[1], min_size=4, max_size=4))
    spelled = [json.dumps(each, ensure_ascii=is_ascii) for each in values for is_ascii in (True, False)]

    valid = [each for each in spelled if jsonschema_rs.is_valid(schema, json.loads(each))]
    assert allowed(schema, spelled) == valid


@pytest.mark.parametrize("is_strict", [False, True])
@pytest.mark.parametrize("others", [False, True])
@pytest.mark.parametrize("required", ["", "a", "b", "c", "ac"])
def test_a_declared_key_may_come_once_and_anywhere_and_another_after_the_required(
    required, others, is_strict
):
    schema = {"type": "object", "properties": dict.fromkeys("abc", NULL), "required": [*required]}
    form = {"schema": schema | {"additionalProperties": others}, "strict": is_strict}
    grammar = grammar_of(MODEL, response_format={"type": "json_schema", "json_schema": form})

    def is_valid(order: str) -> bool:
        waits = "z" not in order or (others and {*required} <= {*order.partition("z")[0]})
        is_ordered = not is_strict or "".join(key for key in order if key in required) == required
        return waits and is_ordered and {*required} <= {*order} and order.count("a") < 2

    for order in {"".join(each) for count in range(6) for each in permutations("aabcz", count)}:
        text = "{" + ", ".join(f'"{key}": null' for key in order) + "}"
        assert allows(MODEL, grammar, text) == is_valid(order), order


@pytest.mark.parametrize("is_strict", [False, True])
@pytest.mark.parametrize("others", [False, True])
@pytest.mark.parametrize("form", [*WITH_TAGS, CallFormat.TAGGED_JSON])
def test_a_forced_calls_parameter_may_come_late(gateway_for, form, others, is_strict):
    properties = dict.fromkeys("abc", TEXT)
    tools = [tool("f", is_strict, properties=properties, required=["b", "c"], additionalProperties=others)]
    fields = {"tools": tools, "tool_choice": "required"}

    def is_allowed(order: str) -> bool:
        call = written(form, [("f", dict.fromkeys(order, "x"))]).replace("B", "b")
        return may_write(gateway_for(form).model, call, **fields)

    assert all(map(is_allowed, ["bc", "abc", "bac", "bca"]))
    assert is_allowed("bcza") == others and is_allowed("cb") != is_strict
    assert not any(map(is_allowed, ["", "a", "zbc", "bcaB"]))


def test_no_model_is_driven_to_a_key_that_it_passed_over():
    """It may have taken the comma for a key of its own."""
    schema = {"type": "object", "properties": {"a": NULL, "b": NULL}, "additionalProperties": False}

    assert driven(MODEL, Grammar(json_form(schema)), '{"b": null, "phone": 1}') == '{"b": null}'


@pytest.mark.parametrize(
    ("schema", "valid", "invalid"),
    [
        (TEXT, [r'"a\/b"', '"\x7f"'], [r'"\x"', r'"\ud83d"']),
        ({"type": "number", "exclusiveMinimum": 0}, ["12e3", "25e-6", "0.5e-3"], ["0e3", "012e3", "-1e3"]),
        ({"enum": [2.5, 2.55, 1, 1.05]}, ["2.50", "1.00"], ["2.501", "10"]),
        ({"enum": ["Zürich", "Zug", 1]}, [r'"Z\u00fcrich"', r'"Z\u00FCrich"', "1"], [r'"Z\u00fdrich"']),
        ({"const": "Up/😀"}, [r'"Up\/\ud83d\ude00"', '"Up/😀"'], [r'"up\/\ud83d\ude00"']),
        ({"type": "integer", "enum": ["é", 1]}, ["1"], [r'"\u00e9"']),
        ({"type": "object", "properties": {"ñ": NULL}}, [r'{"\u00f1": null}'], [r'{"\u00f1": 1}']),
        ({"type": "array", "prefixItems": [RATE], "items": False}, ["[1e-05]", "[]"], ["[1, 1]", "[2]"]),
        ({"type": "number", "exclusiveMaximum": 1}, ["0." + "9" * 16], ["0." + "9" * 18]),
        ({"type": ["number", "null"], "exclusiveMinimum": 1}, ["1.0000000000000002"], [f"1.{1:018}"]),
    ],
)
def test_a_value_may_have_its_rarer_spellings_and_no_other_gets_in_by_them(schema, valid, invalid):
    assert allowed(schema, valid + invalid) == valid


@settings(max_examples=50, deadline=None)
@given(st.timedeltas(timedelta(-999), timedelta(999)), st.ip_addresses(v=4))
@pytest.mark.long
@pytest.mark.untimed
def test_a_format_allows_what_pydantic_writes_for_it(duration, address):
    durations = [pydantic.TypeAdapter(timedelta).dump_json(duration).decode(), '"PT1H30S"', '"P2W"']
    heads = [":".join(["1"] * a) + "::" + "2:" * b for a in range(6) for b in range(6 - a)]
    addresses = [f'"{head}{address}"' for head in (*heads, "1:" * 6) if IPv6Address(f"{head}{address}")]

    assert allowed(TEXT | {"format": "duration"}, [*durations, '"P"', '"PT"', '"P1S"']) == durations
    assert allowed(TEXT | {"format": "ipv6"}, [*addresses, f'"1:2:3::4:5:6:{address}"']) == addresses


@cache
def near_bounds() -> list[str]:
    digits = [f"{Decimal(str(each)):f}" for each in BOUNDS]
    numbers = {float(each[:cut]) for each in digits for cut in range(1, len(each) + 1)}
    numbers |= {0.9, 0.99, 0.26, 0.3, 5e-05, 2.4e-7, 2.51e-7, 6.021e17, 6e17, 6.02e23, 1e-300, 1.5, 99.991}
    numbers |= {-each for each in numbers if each}
    return [
        *map(json.dumps, numbers),
        "-0.50",
        "5.10",
        "1e-3",
        "1E6",
        "1e-10",
        *(str(int(each)) for each in numbers if each % 1 == 0 and abs(each) < 1e9),
    ]


@pytest.mark.long
@settings(max_examples=150, deadline=None)
@given(ranges)
@example({"type": "number", "minimum": 0.5, "exclusiveMaximum": 1})
@example({"type": "number", "minimum": 0, "maximum": 0.05})
def test_a_number_is_allowed_just_if_it_is_within_its_bounds(schema):
    is_valid = jsonschema_rs.validator_for(schema).is_valid
    valid = [each for each in near_bounds() if is_valid(json.loads(each))]
    assume(valid and not any(abs(schema[key]) > 2**53 for key in schema if "exclusive" in key))

    assert allowed(schema, near_bounds()) == valid, schema


@pytest.mark.parametrize(
    ("low", "high", "meant"), [(0, 1, "45"), (0, 4, "4.3"), (10, 100, "555.5"), (0, 9, "-42.50")]
)
def test_a_number_out_of_bounds_is_not_brought_within_them_by_an_exponent_or_zeros(low, high, meant):
    grammar = Grammar(json_form({"type": "number", "minimum": low, "maximum": high}))

    with pytest.raises(DeadEnd, match=f"after '{meant}'"):
        driven(MODEL, grammar, meant)


@pytest.mark.parametrize(
    "opening",
    [
        '{"type": "function", "name": "f", "parameters"',
        '{"name":"f","parameters"',
        '{"name": "f", "arguments"',
    ],
)
def test_llamas_strict_call_is_guided_however_it_opens(gateway_for, opening):
    model, tools = gateway_for(CallFormat.BARE_JSON).model, [tool("f", True, properties={"n": RATE})]

    assert [may_write(model, f'{opening}: {{"n": {n}}}}}', tools=tools) for n in (1, 7)] == [True, False]


@pytest.mark.parametrize("more", [{"multipleOf": 0.01}, {"allOf": [{"minimum": 0}]}], ids=str)
def test_a_number_that_begins_its_bound_is_allowed_beside_other_keywords(more):
    grammar = Grammar(json_form({"type": "number", "minimum": 0.5, "maximum": 99.99, **more}))

    assert allows(MODEL, grammar, "99.9") and not allows(MODEL, grammar, "100")


def test_a_schema_that_holds_itself_lets_a_number_have_an_exponent_at_any_depth():
    below = {"type": "array", "items": {"$ref": "#"}}
    grammar = Grammar(json_form({"type": "object", "properties": {"rate": RATE, "below": below}}))

    assert allows(MODEL, grammar, '{"below": [{"rate": 1e-5}, {"rate": 1E-05}], "other": 1}')
    assert not allows(MODEL, grammar, '{"below": [{"rate": 1e5}]}')


def test_many_strict_tools_with_ranges_are_all_guided(gateway_for):
    form, model = CallFormat.TAGGED_JSON, gateway_for(CallFormat.TAGGED_JSON).model
    tools = [tool(f"f{at}", True, properties={"text": TEXT, "rate": RATE}) for at in range(128)]
    calls = (written(form, [("f127", {"rate": rate})]) for rate in (1e-05, 7))

    assert [may_write(model, each, tools=tools, truncate_prompt_tokens=9) for each in calls] == [True, False]


OPTIONAL = {"type": ["string", "null"]}
VALUES = [
    *((OPTIONAL | limit, None) for limit in ({"pattern": "^[0-9]+$"}, {"maxLength": 3}, {"minLength": 8})),
    *((OPTIONAL, each) for each in (None, "a", "    None\n", "    null\n", " null")),
    *(({"type": ["string", "integer"], "maxLength": 2}, each) for each in (1234, "ab")),
    *(({"type": ["string", "array"], "maxLength": 2}, each) for each in ([1, "é"], "ab")),
    *(({"description": "Any."}, each) for each in ("hello", 1, [1], None, " 1")),
    *(({"anyOf": [{}, NULL]}, each) for each in ("hello", None)),
    *(({"type": "boolean"}, each) for each in (True, False)),
    *(({"anyOf": [RATE, NULL]}, each) for each in (None, 1e-05)),
    *(({"enum": [True, None, 1, 1.5, {"é": 1}]}, each) for each in (True, None, 1.0, {"é": 1})),
    *((TEXT | {"pattern": "^a|b$"}, each) for each in ("axx", "xxb")),
    (TEXT | {"pattern": r"^a\$"}, "a$b"),
    (TEXT | {"pattern": r"^a$|^(b|[|(])$"}, "|"),
    ({"type": "array", "items": TEXT}, ["José"]),
    *(({"items": TEXT}, each) for each in (["a"], 1)),
    # Its twin is an array that has a line to itself.
    *(({"description": "Any."}, each) for each in ('["a"]\n', '\n["a"]\n')),
]


@pytest.mark.parametrize("form", WITH_TAGS)
@pytest.mark.parametrize(("schema", "value"), VALUES, ids=repr)
def test_a_parameter_in_tags_arrives_as_it_was_written(gateway_for, form, schema, value):
    model = gateway_for(form).model
    for is_strict, choice in ((True, "auto"), (True, "required"), (False, "required")):
        fields = {"tools": [tool("f", is_strict, properties={"p": schema})], "tool_choice": choice}
        for text in {call_with(form, value, is_ascii) for is_ascii in (True, False)}:
            assert may_write(model, text, **fields)
            assert arguments_in(model, text, **fields) == [json.dumps({"p": value})]


@pytest.mark.parametrize("form", sorted(set(WITH_TAGS) - {CallFormat.XML}))
@pytest.mark.parametrize("word", ["None", "True"])
def test_pythons_words_are_strings_where_the_template_writes_json(gateway_for, form, word):
    tools = [tool(properties={"p": {"type": ["string", "boolean", "null"]}})]

    found = arguments_in(gateway_for(form).model, call_with(form, word, False), tools=tools)

    assert found == [json.dumps({"p": word})]


@pytest.mark.parametrize("form", WITH_TAGS)
@pytest.mark.parametrize(
    ("schema", "value"),
    [(OPTIONAL | {"maxLength": 3}, "long"), (TEXT | {"pattern": "^a|b$"}, "ba"), ({"type": "integer"}, None)],
)
def test_a_strict_parameter_in_tags_still_has_its_limits(gateway_for, form, schema, value):
    tools = [tool("f", True, properties={"p": schema})]

    assert not may_write(gateway_for(form).model, call_with(form, value, False), tools=tools)


@pytest.mark.parametrize("form", [each for each in CallFormat if each is not CallFormat.HARMONY])
def test_a_strict_tool_makes_no_call_of_what_names_no_tool_and_holds_each_that_does(gateway_for, form):
    marks, model = MARKS[form], gateway_for(form).model
    tools = [tool(name, True, properties={name: {"type": "integer"}}) for name in ("get", "get_all")]
    answers = [
        '{"city": "Oslo"}',
        ' {"name": "get", "why": 1}',
        f"Write `{marks.begin}{marks.call}name>` first.",
    ]

    assert all(may_write(model, each, tools=tools) for each in answers)
    for name in ("get", "get_all"):
        valid, invalid = (written(form, [(name, {name: each})]) for each in (1, "a"))
        if form is CallFormat.BARE_JSON:
            valid, invalid = (each.replace('"arguments"', '"parameters"') for each in (valid, invalid))
        assert may_write(model, valid, tools=tools) and not may_write(model, invalid, tools=tools)


@pytest.mark.parametrize("stream", [False, True])
@pytest.mark.parametrize("form", CallFormat)
def test_a_barred_call_is_an_error_and_becomes_no_other_tools(gateway_for, form, stream):
    (gateway := gateway_for(form)).says(thought_of(gateway.model) + written(form, [("g", {"a": 1})]))

    reply = gateway.http.post("/v1/chat/completions", json={"messages": HELLO, "stream": stream, **ONLY_F})

    assert is_unguided(gateway.model, **ONLY_F)
    assert "names a tool that it may not call" in reply.text and '"g"' not in reply.text


def thought_of(model) -> str:
    return "</think>" * (parse(model, **ONLY_F).syntax.reasoning == "open")


@pytest.mark.parametrize(
    "answer",
    [
        '{"name": "Bob"}',
        '{"name": "g", "age": 3}',
        '{\n  "name": "f",\n  "why": "parameters"\n}',
        '{"id": 1, "parameters": {}}; {"name": "f", "parameters": {}}',
    ],
)
def test_llamas_answer_may_begin_as_a_call_does_even_if_some_tools_are_barred(gateway_for, answer):
    model = gateway_for(CallFormat.BARE_JSON).model

    assert is_unguided(model, **ONLY_F)
    assert blocks_of(parse(model, **ONLY_F).syntax, answer) == [("text", answer)]


@pytest.mark.parametrize(
    "opening",
    [
        '{"name": "g", "parameters"',
        '<|python_tag|> {"name":"g","arguments"',
        '{"type": "function", "name": "g", "parameters"',
    ],
)
def test_llamas_call_of_a_barred_tool_is_an_error_however_it_opens(gateway_for, opening):
    (gateway := gateway_for(CallFormat.BARE_JSON)).says(opening + ': {"b": "}; "}}')

    reply = gateway.http.post("/v1/chat/completions", json={"messages": HELLO, **ONLY_F}).json()

    assert reply["error"]["code"] == "invalid_tool_call"
    gateway.says(opening.replace('"g"', '"f"') + ': {"b": "}; "}}')
    reply = gateway.http.post("/v1/chat/completions", json={"messages": HELLO, **ONLY_F}).json()
    assert reply["choices"][0]["message"]["tool_calls"][-1]["function"] == {
        "name": "f",
        "arguments": '{"b": "}; "}',
    }


@pytest.mark.parametrize(("spaces", "kept"), [("\n\n    ", "    "), ("\t", "\t"), (" \n", ""), (" ", "")])
def test_an_answer_after_a_thought_keeps_its_indentation(spaces, kept):
    syntax = parse(model_of("MiniMax-M2")).syntax

    assert blocks_of(syntax, f"Hm.</think>{spaces}x = 1") == [("reasoning", "Hm."), ("text", f"{kept}x = 1")]


def test_an_answer_in_harmony_may_quote_the_end_of_a_message():
    answer = "Write `<|end|>`, or <|end|> alone."

    found = blocks_of(parse(model_of(GPT_OSS)).syntax, f"<|channel|>final<|message|>{answer}<|end|>")

    assert found == [("text", answer)]


def test_a_barred_call_that_no_grammar_could_see_coming_is_an_error(gateway_for):
    (gateway := gateway_for(CallFormat.TAGGED_JSON)).says('<tool_call>{"arguments": {}, "name": "g"}')

    reply = gateway.http.post("/v1/chat/completions", json={"messages": HELLO, **ONLY_F}).json()

    assert reply["error"]["code"] == "invalid_tool_call"


@pytest.mark.parametrize("fields", [{"tools": [tool("get", True)]}, ONLY_F], ids=["strict", "barred"])
def test_a_call_of_a_tool_that_does_not_exist_is_as_with_no_grammar(gateway_for, fields):
    (gateway := gateway_for(CallFormat.TAGGED_JSON)).says(
        text := written(CallFormat.TAGGED_JSON, [("open", {})])
    )

    reply = gateway.gpt.chat.completions.create(model="toy", messages=HELLO, **fields)

    assert (
        is_unguided(gateway.model, **fields) if fields is ONLY_F else may_write(gateway.model, text, **fields)
    )
    assert [call.function.name for call in reply.choices[0].message.tool_calls] == ["open"]


@pytest.mark.parametrize(
    ("schema", "text"),
    [({"type": ["string", "array"]}, '["a"]'), ({"items": TEXT}, '["a"]'), ({"properties": {}}, '{"a": 1}')],
)
def test_an_array_or_object_in_tags_may_have_a_line_to_itself(gateway_for, schema, text):
    form, tools = CallFormat.MINIMAX, [tool(properties={"p": schema})]

    found = arguments_in(gateway_for(form).model, call_with(form, f"\n{text}\n", False), tools=tools)

    assert found == [f'{{"p": {text}}}']


@pytest.mark.parametrize("form", [CallFormat.TAGGED_JSON, CallFormat.XML, CallFormat.HARMONY])
def test_text_before_a_call_or_a_messages_end_does_not_run_into_the_text_after_it(form):
    if form is CallFormat.HARMONY:
        syntax = Syntax("harmony")
        text = "<|channel|>commentary<|message|>Order 12<|end|><|channel|>final<|message|>5 are left"
    else:
        syntax, text = (
            Syntax(calls=form, tools={"f": {}}),
            f"Order 12\n{written(form, [('f', {})])}\n5 are left",
        )

    assert "".join(each for kind, each in blocks_of(syntax, text) if kind == "text") == "Order 12\n5 are left"


@pytest.mark.parametrize(
    ("text", "blocks"),
    [
        ('<|channel|>commentary to=f <|constrain|>json<|message|>{"a": 1}', [("f", '{"a": 1}')]),
        ("<|channel|>analysis to=python<|message|>1", [("reasoning", "1")]),
        ("<|channel|>final It is 5.", [("text", "It is 5.")]),
        ("<|channel|>final <|constrain|>js", []),
    ],
)
def test_a_faulty_header_in_harmony_loses_no_call_and_no_answer(text, blocks):
    assert blocks_of(Syntax("harmony", CallFormat.HARMONY, {"f": {}}), text) == blocks


def test_code_for_harmonys_own_python_is_no_call_of_a_tool_of_that_name():
    syntax, header = Syntax("harmony", CallFormat.HARMONY, {"python": {}}), "<|channel|>analysis to=python"
    text = f"{header} code<|message|>print(1)<|end|><|start|>assistant<|channel|>final<|message|>It is 1."

    assert blocks_of(syntax, text) == [("reasoning", "print(1)"), ("text", "It is 1.")]
    assert blocks_of(syntax, header + '<|message|> {"a": 1}') == [("python", '{"a": 1}')]


def test_a_number_with_bounds_may_have_an_exponent_in_any_schema():
    assert allowed({"type": "object", "patternProperties": {"^a": RATE}}, ['{"a": 1e-05}'])


@pytest.mark.parametrize(
    ("schema", "number"), [(RATE, "5e-05"), ({"type": "number", "minimum": 1000}, "1e6")]
)
def test_a_number_may_have_an_exponent_that_alone_brings_it_within_its_bounds(schema, number):
    assert allowed(schema, [number])


@pytest.mark.parametrize("number", ["12.0", "5e6"])
def test_an_integer_may_have_a_point_or_an_exponent(number):
    assert allowed({"type": "integer"}, [number])


@pytest.mark.parametrize(
    ("form", "answer"),
    [
        (CallFormat.BARE_JSON, '{"name": "Bob", "parameters": [1]}'),
        (CallFormat.XML, "Write `<tool_call>\n<function=name>` first."),
    ],
)
def test_an_answer_may_have_a_calls_whole_opening_even_if_some_tools_are_barred(gateway_for, form, answer):
    strict = [tool("f", True, properties={}), tool("g")]

    assert is_unguided(gateway_for(form).model, **ONLY_F)
    assert may_write(gateway_for(form).model, answer, **ONLY_F | {"tools": strict})


def test_with_no_type_an_array_that_has_a_line_to_itself_is_the_string_that_the_template_writes_so(
    gateway_for,
):
    form, tools, text = CallFormat.MINIMAX, [tool(properties={"p": {"description": "Any."}})], '\n["a"]\n'

    found = arguments_in(gateway_for(form).model, call_with(form, text, False), tools=tools)

    assert found == [json.dumps({"p": text})]
