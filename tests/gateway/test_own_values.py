"""A call, and any string or number that has begun, arrives as the model wrote it, or the request fails."""

import json
import re
from collections import Counter
from random import Random

import jsonschema_rs
import pytest

from relay.grammar.calls.formats import CallFormat
from relay.grammar.forms import json_form
from relay.grammar.spec import Grammar
from relay.grammar.states import DeadEnd
from tests.gateway.calls import NUMBER, TAGGED, TEXT, WITH_TAGS, tool
from tests.gateway.calls import gateway_for as gateway_for
from tests.gateway.conversations import grammar_of
from tests.gateway.delivery import FAILS, call_of, delivered
from tests.gateway.driving import driven

FLAG = {"type": "boolean"}
OPTIONS = {"type": "object", "properties": {"path": TEXT, "n": NUMBER, "dry": FLAG}, "required": ["path"]}
# Each schema, with values that it allows and values that it does not.
VALUES = [
    (TEXT, ["echo hi there", 'print("} done")', "a\\b\n", 12, None]),
    (TEXT | {"maxLength": 7}, ["one two", "one two three"]),
    (TEXT | {"format": "date"}, ["2024-03-05", "2024-03", "5 March"]),
    (NUMBER | {"minimum": 10, "maximum": 100}, [45, 450, 4, 12.5, -5, "45"]),
    ({"enum": ["warning", "delete_all"]}, ["warning", "notice", "delete"]),
    (FLAG, [True, "yes"]),
    ({"type": "array", "items": NUMBER}, [[1, 22, 3], [], [1, None]]),
    ({"type": "array", "items": TEXT, "minItems": 2, "maxItems": 2}, [["a", "b"], ["a"], ["a", "b", "c"]]),
    (OPTIONS, [{"path": "build/out", "n": 2, "dry": True}, {"n": 2}]),
    (OPTIONS | {"additionalProperties": False}, [{"path": "a"}, {"path": "a", "force": True, "dry": True}]),
]
PIECES = [*'"""\\,,:{}[]<>()\'#/%.-+0 \n\tx', "// c", "...", '", "', "true", "é"]


def junk(rng: Random) -> str:
    return "".join(rng.choices(PIECES, k=rng.randint(1, 3)))


def parsed(text: str) -> object:
    try:
        return json.loads(text)
    except ValueError:
        return FAILS


@pytest.mark.parametrize("form", CallFormat)
def test_a_call_arrives_as_the_model_wrote_it_or_not_at_all(gateway_for, form):
    rng, ends = Random(form.name), Counter()
    for _ in range(200):
        schema, values = rng.choice(VALUES)
        is_bare = form in WITH_TAGS and (schema.get("type") == "string" or "enum" in schema)
        value = rng.choice(values)
        text = str(value) if is_bare else json.dumps(value)
        if form not in WITH_TAGS:
            text += rng.choice(["", ', "q": 7', ', "r": 7'])
        if rng.random() < 0.6:
            at = rng.randint(0, len(text))
            text = text[:at] + junk(rng) + text[at + rng.randint(0, 1) :]
        meant = {"p": text} if is_bare else parsed(f'{{"p": {text}}}')
        arguments = closed(p=schema, q=NUMBER) | {"required": ["p"]}
        is_valid = jsonschema_rs.is_valid(arguments, meant, validate_formats=True)
        call = call_of(form, {"p": 777}).replace("777", text)

        found = delivered(gateway_for(form), call, schema, rng.choice(["required", "strict", "named"]))

        assert found == ([meant] if is_valid else FAILS), call
        ends[is_valid] += 1
    assert min(ends[True], ends[False]) > 20


@pytest.mark.parametrize(
    ("schema", "text"),
    [
        (TEXT, '"print("} done")"'),
        (TEXT, '"a 27" monitor' + "\nand a mouse" * 40 + '"'),
        (OPTIONS, '{"path": "a", dry: true}'),
        ({"type": "array", "items": NUMBER}, "[1 << 2, 3]"),
        (TEXT | {"maxLength": 5}, '"one two three"'),
    ],
    ids=["W930", "W930 long", "W1041", "W1090", "W422"],
)
def test_what_once_arrived_altered_fails_in_a_call_and_in_an_answer(gateway_for, schema, text):
    gateway, call = gateway_for(TAGGED), call_of(TAGGED, {"p": 777}).replace("777", text)

    assert delivered(gateway, call, schema, "required") == FAILS
    with pytest.raises(DeadEnd):
        driven(gateway.model, Grammar(json_form(closed(p=schema))), f'{{"p": {text}}}')


# Bare quotes after which the text reads, byte for byte, as if the string had ended (journal/corner-cases.md).
READS_AS_AN_END = re.compile(r'"\s*(,\s*("[^"]*"\s*[:,\]]|[\[{]|[-+.\w]+\s*[,\]])|(,\s*)?[\]}][^"]*\n)')


def a_string(rng: Random) -> tuple[str, object]:
    """As the model writes it, perhaps with no escapes, and what it means by that."""
    meant = rng.choice(["say hi", "2024-03-05", "a"]) + rng.choice(
        ["", junk(rng) + "b", junk(rng) + junk(rng)]
    )
    bare = f'"{meant}"'
    is_ambiguous = "\\" in meant or READS_AS_AN_END.search(bare[1:] + ",")
    return (json.dumps(meant) if is_ambiguous or rng.random() < 0.3 else bare), meant


def a_number(rng: Random) -> tuple[str, object]:
    text = rng.choice(["", "", "", "-", "+", ".", "0"]) + rng.choice(["4", "45", "450"])
    text += rng.choice(["", "", "", ".5", "e1", ".", " 000", "%", " kg", "/2", ",000", "_000", " << 2"])
    return text, parsed(text)


@pytest.mark.parametrize("seed", range(6))
def test_a_string_or_number_that_has_begun_in_an_answer_arrives_whole_or_not_at_all(gateway_for, seed):
    """The members around it are too many or too few, so that Relay has cause to step in."""
    rng, model, ends = Random(seed), gateway_for(TAGGED).model, Counter()
    for _ in range(300):
        schema = rng.choice(VALUES[:4])[0]
        text, meant = a_string(rng) if schema["type"] == "string" else a_number(rng)
        is_item = rng.random() < 0.3 and not text.endswith(",000")
        if is_item:
            schema = {"type": "array", "items": schema, "maxItems": 1}
            text = "[" + text + rng.choice(["]", ', "c"]', ", 7]"])
        required = rng.choice([["p"], ["p", "q"]])
        properties = {"p": schema, "q": FLAG}
        whole = {"properties": properties, "required": required, "additionalProperties": False}
        text = '{"p": ' + text + rng.choice(["}", ', "q": true}', ', "other": 1}', "}\nDone."])

        try:
            output = driven(model, Grammar(json_form(whole)), text)
        except DeadEnd:
            assert meant is FAILS or parsed(text) is FAILS or not is_allowed(schema, meant, is_item), text
            ends["failed"] += 1
            continue
        assert json.loads(output)["p"] == ([meant] if is_item else meant), text
        ends["own" if output == text else "steered"] += 1
    assert len(ends) == 3 and min(ends.values()) > 5


def is_allowed(schema: dict, value: object, is_item: bool) -> bool:
    return jsonschema_rs.is_valid(schema, [value] if is_item else value, validate_formats=True)


def closed(**members: dict) -> dict:
    return {"type": "object", "properties": members, "required": [*members], "additionalProperties": False}


@pytest.mark.parametrize(
    ("schema", "meant", "expected"),
    [
        (closed(sender_name=FLAG), 'Sure! {"name": true}', r'{"sender_name": (true|false)}'),
        (closed(a=TEXT, home_city=FLAG), '{"a": "Ann"}', r'{"a": "Ann", "home_city": (true|false)}'),
        (closed(a=TEXT, attendees=FLAG), '{"a": "b", "attenb\n', r'{"a": "b", "attendees": (true|false)}'),
        (closed(a=NUMBER), '{"a": 12, "b": 3}', r'{"a": 12}'),
        (closed(a=NUMBER), '{"a": 12}")', r'{"a": 12}'),
        (closed(a=TEXT), '{"a": "b",\n}', r'{"a": "b"}'),
        (closed(a=TEXT), '{"a": "b"} I hope that helps.\n"Yes"', r'{"a": "b"}'),
        (closed(a=TEXT), '{"a": "b"},', r'{"a": "b"}'),
        (closed(a=NUMBER), '{"a": null}', r'{"a": [0-9]+}'),
        ({"enum": ["delete_all"]}, '"delete"', '"delete_all"'),
        ({"items": TEXT, "maxItems": 1}, '["a", "' + "b c " * 70 + '"]', r'\["a"\]'),
    ],
    ids=[
        "key",
        "missing key",
        "lost in a key",
        "extra key",
        "quote after a number",
        "comma",
        "prose",
        "last comma",
        "first token",
        "label",
        "full array",
    ],
)
def test_in_an_answer_relay_chooses_the_shape(gateway_for, schema, meant, expected):
    assert re.fullmatch(expected, driven(gateway_for(TAGGED).model, Grammar(json_form(schema)), meant))


@pytest.mark.parametrize("meant", ["[true false]", "[true // c\n, true]", "[true}"])
def test_but_it_does_not_say_whether_an_array_goes_on(gateway_for, meant):
    with pytest.raises(DeadEnd):
        driven(gateway_for(TAGGED).model, Grammar(json_form({"items": FLAG})), meant)


@pytest.mark.parametrize("form", CallFormat)
def test_in_a_call_it_chooses_only_what_comes_before_the_first_value(gateway_for, form):
    model, tools = gateway_for(form).model, [tool(properties={"p": TEXT}, required=["p"])]
    grammar = grammar_of(model, tools=tools, tool_choice="required", reasoning_effort="none")
    call = call_of(form, {"p": "@"})

    with pytest.raises(DeadEnd) as error:  # Driven off its text, this model only wants to end.
        driven(model, grammar, "</think>\n\nNo.")

    before_value = re.search(r"after '(.*)'", str(error.value))[1]
    assert re.search(r'"p":$|p"?>$|<arg_value>$', before_value), (before_value, call)


@pytest.mark.parametrize("form", CallFormat)
def test_with_steer_every_call_is_completed(gateway_for, form):
    for schema, values in VALUES[1:6]:  # Driven into a string with no limit, this model never ends it.
        for value in values:
            found = delivered(gateway_for(form), call_of(form, {"p": value}), schema, "required", steer=True)

            assert found is not FAILS and jsonschema_rs.is_valid(schema, found[0]["p"]), value
