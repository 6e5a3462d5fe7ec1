"""A value arrives as the model wrote it, or the request fails. It is not cut at a mark, nor lengthened."""

import json
import re

import pytest

from relay.grammar.calls.formats import MARKS, CallFormat
from relay.grammar.forms import json_form
from relay.grammar.spec import Grammar
from relay.grammar.states import DeadEnd
from tests.gateway.calls import NUMBER, TAGGED, TEXT, WITH_TAGS, XML, tool
from tests.gateway.calls import gateway_for as gateway_for
from tests.gateway.conversations import HELLO, parse
from tests.gateway.delivery import FAILS, call_of, delivered
from tests.gateway.driving import driven

EACH_FORMAT = pytest.mark.parametrize("form", CallFormat)
TAGS = pytest.mark.parametrize("form", WITH_TAGS)
GUIDED = pytest.mark.parametrize("choice", ["strict", "required"])
EACH_CHOICE = pytest.mark.parametrize("choice", ["auto", "strict", "required", "named"])


@TAGS
@EACH_CHOICE
@pytest.mark.parametrize("schema", [TEXT, {"type": ["string", "null"]}, {"type": "array"}], ids=str)
def test_a_file_that_holds_the_closing_tag_is_whole_or_an_error(gateway_for, form, choice, schema):
    tag = MARKS[form].parameter[2].strip()

    for rest in (f"<a>\n  <b>8080{tag}\n  <c/>\n</a>", f"x{tag}", f"x\n{tag}\n{tag}\n", f'END = "{tag}"'):
        files = (tag.replace("/", "") * rest.count(tag) + rest, rest)
        opened, unopened = ({"p": [each] if schema["type"] == "array" else each} for each in files)
        assert delivered(gateway_for(form), call_of(form, opened), schema, choice) == [opened]
        assert delivered(gateway_for(form), call_of(form, unopened), schema, choice) == FAILS


@TAGS
@EACH_CHOICE
def test_a_file_may_hold_a_whole_element_that_is_spelled_like_a_parameter(gateway_for, form, choice):
    file = {"p": '<c>\n<parameter name="port">8080</parameter>\n</c>'}

    assert delivered(gateway_for(form), call_of(form, file), TEXT, choice) == [file]


@TAGS
@EACH_CHOICE
def test_a_slip_after_a_closing_tag_does_not_go_into_the_value(gateway_for, form, choice):
    tag = MARKS[form].parameter[2]

    for value in ("ls", "<parameters><arg_values>"):
        for slip in (tag, f"\n<description>\nLists{tag}", f"\n<parameter id='q'>\nLists{tag}"):
            call = call_of(form, {"p": value}).replace(tag, tag + slip)
            assert delivered(gateway_for(form), call, TEXT, choice) == FAILS


@pytest.mark.parametrize("code", ['{a: {ok: "yes"}}', 'f() {\n if x {\n  return "a"\n }\n}\n// Done'])
def test_a_block_of_code_after_a_call_does_not_fail_it(gateway_for, code):
    text = call_of(TAGGED, {"p": "a"}) + f"\nI expect:\n```js\n{code}\n```"

    assert delivered(gateway_for(TAGGED), text, TEXT, "auto") == [{"p": "a"}]


@TAGS
@EACH_CHOICE
@pytest.mark.parametrize("rest", ["\n</a>", "\n1 2 3" * 40], ids=["short", "long"])
def test_a_file_that_holds_the_end_of_the_call_too_is_an_error(gateway_for, form, choice, rest):
    marks = MARKS[form]

    for end in (marks.end_call.split()[0], marks.end_call + marks.end):
        call = call_of(form, {"p": f"<a>{marks.parameter[2]}{end}{rest}"})
        assert delivered(gateway_for(form), call, TEXT, choice) == FAILS


@TAGS
@EACH_CHOICE
def test_a_few_words_after_a_call_do_not_fail_it(gateway_for, form, choice):
    assert delivered(gateway_for(form), call_of(form, {"p": "a"}) + "\nDone.", TEXT, choice) == [{"p": "a"}]


@pytest.mark.parametrize("form", [each for each in CallFormat if each not in WITH_TAGS])
@GUIDED
@pytest.mark.parametrize(
    "command", ['rm -r "old logs"', 'print(" x")' + r"\n1 2" * 40], ids=["short", "long"]
)
def test_a_quote_that_lacks_its_backslash_cuts_no_value(gateway_for, form, choice, command):
    call = call_of(form, {"p": "@"}).replace("@", command)

    assert delivered(gateway_for(form), call, TEXT, choice) == FAILS


UNESCAPED = [
    *('k, v = s.split(": "); print(k)', 'print(name + ", hello")', 's.split(", ")', 'a 27", 4K monitor'),
    *('x = a + "]"', 'x = a + "}"', "import os\nimport sys", "a\tb", r"grep -E '\d+'", r"rm my\ file"),
    *(
        r"src\utils.py",
        r"a\u12 b",
        r"\ud800 b",
        'print("hello")\nprint("world")',
        'x = " "\ny = 1',
        'a "b\nc',
    ),
    *('"""\nModule doc.\n"""\nimport os\n', 'q = """\n' + "SELECT 1\n" * 40 + '"""', 'x = "" + ""\ny'),
    *('echo "\nfoo\n" > a', 'a 27" monitor\nand a mouse'),
]


@pytest.mark.parametrize("form", [each for each in CallFormat if each not in WITH_TAGS])
@pytest.mark.parametrize("schema", [TEXT, TEXT | {"maxLength": 4000}], ids=str)
def test_nor_does_any_other_character_that_lacks_its_escape(gateway_for, form, schema):
    for value in UNESCAPED:
        call = call_of(form, {"p": "@"}).replace("@", value)
        assert delivered(gateway_for(form), call, schema, "required") == FAILS, value


@pytest.mark.parametrize("others", [False, True])
@pytest.mark.parametrize("value", UNESCAPED)
def test_even_where_another_member_may_follow(gateway_for, value, others):
    schema = {"properties": {"p": TEXT, "q": NUMBER}, "required": ["p"], "additionalProperties": others}

    with pytest.raises(DeadEnd):
        driven(gateway_for(TAGGED).model, Grammar(json_form(schema)), f'{{"p": "{value}", "q": 1}}')


@pytest.mark.parametrize("rest", [', "q": "b"}', ', "q": ["b", "c"]}', ",}", ',\n"q": "b"}'])
def test_a_member_that_is_refused_does_not_fail_the_string_before_it(gateway_for, rest):
    grammar = Grammar(json_form({"properties": {"p": TEXT}, "additionalProperties": False}))

    assert driven(gateway_for(TAGGED).model, grammar, '{"p": "a"' + rest) == '{"p": "a"}'


@pytest.mark.parametrize(
    "rest", [', // c\n"q": "b"}', '\n"q": "b"}', ';\n}\n{"p": "b"}', ")" + "\nx = 1" * 40]
)
def test_nor_does_a_slip_with_more_lines_after_it(gateway_for, rest):
    grammar = Grammar(json_form({"properties": {"p": TEXT}, "additionalProperties": False}))

    assert json.loads(driven(gateway_for(TAGGED).model, grammar, '{"p": "a"' + rest)) == {"p": "a"}


WHOLE = {"type": "integer"}
NOT_ALLOWED = [
    (NUMBER | {"maximum": 100}, 450),
    (NUMBER | {"maximum": 1}, 45),
    (NUMBER | {"minimum": 0}, -5),
    ({"type": "number", "minimum": 0.001}, 1e-05),
    (WHOLE, 12.5),
    ({"enum": [2, 3]}, 25),
    ({"type": "array", "items": WHOLE | {"maximum": 100}}, [1, 450, 2]),
    ({"type": "array", "items": WHOLE | {"maximum": 100}}, [450, *range(80)]),
    ({"type": "object", "properties": {"a": WHOLE}}, {"a": 1.5, "b": "kg"}),
    ({"type": "object", "properties": {"a": WHOLE}, "additionalProperties": False}, {"a": 1.5, "b": "kg"}),
]


@EACH_FORMAT
@GUIDED
def test_a_number_that_its_schema_does_not_allow_is_not_replaced(gateway_for, form, choice):
    for schema, value in NOT_ALLOWED:
        assert delivered(gateway_for(form), call_of(form, {"p": value}), schema, choice) == FAILS, value


@pytest.mark.parametrize("indent", [None, 2])
@pytest.mark.parametrize(("schema", "value"), NOT_ALLOWED)
def test_nor_is_such_a_number_in_an_answer(gateway_for, schema, value, indent):
    with pytest.raises(DeadEnd):
        driven(gateway_for(TAGGED).model, Grammar(json_form(schema)), json.dumps(value, indent=indent))


@EACH_FORMAT
@pytest.mark.parametrize(
    "number", ["8,336,817", "1,299.99", "09", "-07", ".5", "-.5", "+5", "1_000", "1 000", "1/2", "5.", "0x1F"]
)
def test_nor_is_one_that_json_cannot_spell(gateway_for, form, number):
    call = call_of(form, {"p": 777}).replace("777", number)
    schema = {"properties": {"p": {"type": "number"}}, "required": ["p", "q"]}

    assert delivered(gateway_for(form), call, {"type": "number"}, "strict") == FAILS
    with pytest.raises(DeadEnd):
        driven(gateway_for(form).model, Grammar(json_form(schema)), f'{{"p": {number}, "q": 1}}')


@EACH_FORMAT
@pytest.mark.parametrize("array", ['["a", "b",]', '["a",\n]', "[1, ]", "[[true,], 1]"])
def test_a_trailing_comma_adds_no_item(gateway_for, form, array):
    call = call_of(form, {"p": 777}).replace("777", array)

    assert delivered(gateway_for(form), call, {"type": "array"}, "strict") == FAILS


@EACH_FORMAT
@pytest.mark.parametrize("items", [TEXT, {"enum": ["a", "b", "c"]}], ids=str)
def test_nor_does_a_comment_and_a_missing_comma_drops_none(gateway_for, form, items):
    comments = '["a",\n  // "b"\n]', "[\n // none\n]", '["a", # one\n "b"]', '["a", ...]', "[…]", '["a",'

    for array in (*comments, '["a" "b"]', '["a"\n "b"]'):
        call = call_of(form, {"p": 777}).replace("777", array)
        assert delivered(gateway_for(form), call, {"type": "array", "items": items}, "strict") == FAILS, array


OPTIONS = {"type": "object", "properties": {"path": TEXT, "n": NUMBER, "dry": {}}, "required": ["path"]}


@EACH_FORMAT
@pytest.mark.parametrize(
    ("schema", "value"),
    [
        (OPTIONS, '{"path": "build", // the folder\n "dry": true}'),
        (OPTIONS, '{"path": "build",\n # only pretend\n "dry": true}'),
        (OPTIONS, '{"path": "build", "n": 1, /* or 2 */ "dry": true}'),
        (OPTIONS, '{"path": "build"\n "dry": true}'),
        (OPTIONS, '{"path": "build", "n": 1 "dry": true}'),
        ({"type": "array", "items": NUMBER}, "[1\n2\n3]"),
        ({"type": "array", "items": NUMBER}, "[1, 2 // two\n, 3]"),
        ({"type": "array", "items": {"type": "boolean"}}, "[true false]"),
        (OPTIONS, '{"path": "a" // here\n, "dry": true}'),
        (OPTIONS, '{"path": "a", "n": 1; "dry": true}'),
        (OPTIONS, '{"path": "a", \'dry\': true}'),
        (OPTIONS | {"required": []}, '{\n// all\n"path": "a"}'),
        ({"type": "array", "items": NUMBER}, "[1; 2; 3]"),
        ({"type": "array", "items": NUMBER}, "[1 +2]"),
        ({"type": "array", "items": {"type": "number"}}, "[1 .5]"),
        ({"type": "array", "items": {"type": "boolean"}}, "[true\nTrue]"),
    ],
    ids=range(16),
)
def test_a_comment_or_a_missing_comma_drops_no_member_and_no_number(gateway_for, form, schema, value):
    call = call_of(form, {"p": 777}).replace("777", value)

    assert delivered(gateway_for(form), call, schema, "strict") == FAILS


@EACH_FORMAT
def test_a_comma_after_an_objects_last_member_fails_nothing(gateway_for, form):
    call = call_of(form, {"p": 777}).replace("777", '{"path": "a",}')

    assert delivered(gateway_for(form), call, OPTIONS, "strict") == [{"p": {"path": "a"}}]


TOO_SHORT = [
    (NUMBER | {"minimum": 10}, 4),
    (NUMBER | {"minimum": 10}, 4.5),
    ({"type": "number", "minimum": 10, "maximum": 100}, 5.5),
    ({"enum": [10, 20]}, 1),
    ({"type": "array", "items": NUMBER | {"multipleOf": 5}}, [5, 2]),
    (TEXT | {"format": "time"}, "10:30:00"),
    (TEXT | {"format": "date-time"}, "2024-03-05T10:30:00"),
    (TEXT | {"pattern": "^[0-9]{5}$"}, "2000"),
    (TEXT | {"minLength": 30, "maxLength": 32}, "a"),
    ({"enum": ["delete_all", "keep"]}, "delete"),
    ({"enum": ["warning", "error"]}, "warn"),
    ({"enum": ["warning", None]}, ""),
    ({"const": "größe 2"}, "größe"),
    ({"type": "array", "items": {"enum": ["a b", "c"]}}, ["c", "a"]),
    *(({"type": "array", "minItems": 3}, each) for each in ([], [1], ["a", 'b"]'], [[True], {"a": []}])),
]


@EACH_FORMAT
@pytest.mark.parametrize("label", ["technical_support", "technical support", "technical2"])
def test_a_label_that_the_model_was_driven_to_is_completed_wherever_it_stops(gateway_for, form, label):
    call, labels = call_of(form, {"p": "App"}), [label, label.replace("technical", "billing")]

    found = delivered(gateway_for(form), call, {"enum": labels}, "required")

    assert found in ([{"p": each}] for each in labels)


@EACH_FORMAT
def test_and_such_an_array_is_filled(gateway_for, form):
    schema = {"type": "array", "items": {"const": "["}, "minItems": 3}

    assert delivered(gateway_for(form), call_of(form, {"p": 1}), schema, "required") == [{"p": ["["] * 3}]


@EACH_FORMAT
@GUIDED
def test_free_text_is_not_cut_at_its_limit(gateway_for, form, choice):
    schema, full = TEXT | {"maxLength": 100}, "import os\n" * 9 + "x = 123456"

    def gets(value: str) -> list[dict] | str:
        return delivered(gateway_for(form), call_of(form, {"p": value}), schema, choice)

    assert gets(full) == [{"p": full}]
    for longer in (full + "7", full + "é", full + "\ny", full + "<a>", full[:-2] + " import" * 99):
        assert gets(longer) == FAILS, longer


@EACH_FORMAT
@GUIDED
def test_a_value_that_is_finished_too_soon_is_not_lengthened(gateway_for, form, choice):
    for schema, value in TOO_SHORT:
        assert delivered(gateway_for(form), call_of(form, {"p": value}), schema, choice) == FAILS, value


@pytest.mark.parametrize(("schema", "value"), [*TOO_SHORT, (TEXT | {"format": "duration"}, "P" + "0" * 400)])
def test_nor_is_an_answer_and_no_time_runs_on(gateway_for, schema, value):
    with pytest.raises(DeadEnd):
        driven(gateway_for(TAGGED).model, Grammar(json_form(schema)), json.dumps(value))


@EACH_FORMAT
@pytest.mark.parametrize("choice", ["auto", "strict", "required"])
def test_a_null_that_is_allowed_by_nullable_arrives(gateway_for, form, choice):
    for schema in (TEXT, NUMBER, TEXT | {"enum": ["a"]}, {"allOf": [{"type": "object"}]}):
        found = delivered(gateway_for(form), call_of(form, {"p": None}), schema | {"nullable": True}, choice)
        assert found == [{"p": None}], schema


@pytest.mark.parametrize(
    ("form", "spelling"),
    [
        (TAGGED, '<tool_call>\n{"arguments": %s, "name": "f"}\n</tool_call>'),
        (TAGGED, '<think>\nHm.\n<tool_call>\n{"name": "f", "arguments": %s}\n</tool_call>'),
        (CallFormat.BARE_JSON, '{"parameters": %s, "name": "f"}'),
        (CallFormat.MISTRAL_LIST, '[TOOL_CALLS][{"arguments": %s, "name": "f"}]'),
        (CallFormat.HARMONY, "<|channel|>commentary to=f<|message|>%s"),
    ],
)
def test_a_strict_call_that_was_not_guided_is_checked_as_strictly(gateway_for, form, spelling):
    valid, schema = {"p": "2024-03-05"}, TEXT | {"format": "date"}
    calls = (spelling % json.dumps(each) for each in (valid, {"p": "last week"}, valid | {"force": True}))

    assert [delivered(gateway_for(form), each, schema, "strict") for each in calls] == [[valid], FAILS, FAILS]


@pytest.mark.parametrize("form", [TAGGED, CallFormat.MISTRAL, CallFormat.KIMI, CallFormat.DEEPSEEK])
@pytest.mark.parametrize("choice", ["auto", "strict"])
def test_a_call_may_lack_its_closing_mark_before_any_line_of_prose(gateway_for, form, choice):
    call = call_of(form, {"p": "ls"}).removesuffix(MARKS[form].end_call + MARKS[form].end)

    for line in ("`ls` lists them.", "1. It lists them.", "```", "- Done", "**Done**"):
        assert delivered(gateway_for(form), f"{call}\n\n{line}", TEXT, choice) == [{"p": "ls"}]
    assert delivered(gateway_for(form), call + '\n1"}}', TEXT, choice) == FAILS


def test_prose_may_end_with_a_tag_that_names_no_tool(gateway_for):
    assert delivered(gateway_for(XML), "It begins at <function=main>", TEXT, "auto") == []


@EACH_FORMAT
@pytest.mark.parametrize("flaw", ["ends early", "breaks its schema"])
@pytest.mark.parametrize("is_strict", [True, False], ids=["strict", "forced"])
def test_a_call_that_fails_streams_no_arguments_that_parse(gateway_for, form, flaw, is_strict):
    marks, call = MARKS[form], call_of(form, {"p": "@"})
    early = marks.parameter[2] + marks.end_call if marks.parameter else '"}'
    (gateway := gateway_for(form)).says(call.replace("@", f"a{early} b") if flaw == "ends early" else call)
    tools = [tool("f", is_strict, properties={"p": TEXT | {"not": {"const": "@"}}}, required=["p"])]
    fields = {"tools": tools, "tool_choice": "auto" if is_strict else "required", "stream": True}
    if parse(gateway.model, **fields).syntax.reasoning == "open":
        gateway.tokens[:0] = gateway.model.encode("</think>")

    reply = gateway.http.post("/v1/chat/completions", json={"messages": HELLO, **fields})

    error = json.loads(re.findall('data: ({"error".*)', reply.text)[0])["error"]
    assert error["code"] == "invalid_tool_call"
    if is_strict:
        assert "tool_calls" not in error["committed"] and '"call_' not in reply.text
    else:
        with pytest.raises(json.JSONDecodeError):
            json.loads(error["committed"]["tool_calls"][0]["arguments"])


@pytest.mark.parametrize("header", ["<|channel|>final", "<|channel|>commentary ", "<|start|>assistant\n"])
def test_text_after_a_header_that_lacks_its_last_mark_is_the_answer(gateway_for, header):
    (gateway := gateway_for(CallFormat.HARMONY)).says(f"{header}It is in main.py")

    reply = gateway.gpt.chat.completions.create(model="toy", messages=HELLO, tools=[tool()])

    assert reply.choices[0].message.content == "It is in main.py"


@pytest.mark.parametrize(
    "output",
    [
        *(f"%s<|end|><|start|>{header}" for header in ("", "user", "assistant<|channel|>")),
        "<|channel|>analysis to=python<|message|>{1: 2}[1]<|end|><|start|>assistant%s",
    ],
)
def test_an_empty_header_and_code_for_harmonys_python_leave_the_answer_alone(gateway_for, output):
    (gateway := gateway_for(CallFormat.HARMONY)).says(output % "<|channel|>final<|message|>Yes")

    reply = gateway.gpt.chat.completions.create(model="toy", messages=HELLO, tools=[tool()])

    assert reply.choices[0].message.content == "Yes"
