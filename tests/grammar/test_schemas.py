"""What a schema allows, case by case."""

import json
from datetime import timedelta
from ipaddress import IPv6Address
from random import Random

import pydantic
import pytest

from relay.grammar.schema import Schema
from relay.grammar.states import END, GrammarError, Literal, read
from tests.grammar.documents import start, takes

TEXT, RATE = {"type": "string"}, {"type": "number", "minimum": 0, "maximum": 1}
TWO_KEYS = {"type": "object", "properties": {"a": {}, "b": {}}}
ID = 1234567890123456789


def taken(schema: object, texts: list[str], **options: bool) -> list[str]:
    state = Schema(schema, **{"keeps_order": False, **options}).start()
    return [each for each in texts if takes(state, each)]


@pytest.mark.parametrize(
    ("schema", "text"),
    [
        ({"type": "object"}, r'{"a": "a\/b"}'),
        ({"type": "object"}, '{"a": "\x7f"}'),
        (TEXT | {"pattern": "^.+$"}, r'"caf\u00e9"'),
        (TEXT | {"maxLength": 3}, r'"a\/\ud83d\ude00"'),
        (TEXT | {"format": "uri"}, r'"https:\/\/example.com\/a"'),
        ({"enum": [["é"]]}, r'["\u00e9"]'),
    ],
)
def test_a_string_may_have_any_escape_in_any_schema(schema, text):
    assert taken(schema, [text])


@pytest.mark.parametrize(
    "more",
    [
        {"additionalProperties": False},
        {"required": ["a"]},
        {"minProperties": 0},
        {"$defs": {f"d{at}": {} for at in range(200)}},
    ],
)
def test_a_key_may_come_late_in_any_schema(more):
    assert taken(TWO_KEYS | more, ['{"b": 1, "a": 2}'])


@pytest.mark.parametrize(
    ("schema", "valid", "invalid"),
    [
        (RATE, ["5e-05", "1.000", "-0.0", "0.1E+1"], ["5", "1.0001", "-1e-9", "01", "1.", ".5"]),
        ({"patternProperties": {"^a": RATE}}, ['{"a": 1e-05}'], ['{"a": 1e05}']),
        ({"type": "number", "minimum": 1000}, ["1e6"], ["1e2", "1e999", "1e999999999999"]),
        ({"type": "integer"}, ["12.0", "5e6", "9" * 300], ["12.5", "5e-1", "1e-999999999"]),
        ({"multipleOf": 0.01}, ["0.07", "19.99", "5e-2"], ["0.005"]),
        ({"exclusiveMaximum": 1}, ["0." + "9" * 16], ["0." + "9" * 18, "1.0"]),
        ({"exclusiveMinimum": 0}, ["1e-300"], ["1e-400", "0", "-0"]),
        ({"minimum": 0, "exclusiveMinimum": True}, ["0.1"], ["0"]),
        ('{"minimum": 1, "maximum": Infinity, "exclusiveMaximum": 1e999999}', ["1e308"], ["0"]),
        ({"enum": [ID]}, [str(ID)], [str(ID + 1), "1.2345678901234568e18"]),
        ('{"const": 0.12345678901234567891}', ["0.12345678901234567891"], ["0.12345678901234568"]),
        ({"const": 971031133.6750821}, ["971031133.6750821"], ["971031133.675082"]),
        ({"$schema": "http://json-schema.org/draft-04/schema#", "type": "integer"}, ["12"], ["12.0"]),
    ],
)
def test_a_number_is_judged_exactly_in_any_spelling(schema, valid, invalid):
    assert taken(schema, valid + invalid) == valid


@pytest.mark.parametrize("bound", [2**53 - 1, 2**53 + 3, ID, 2**63, 2**64 - 1, -(2**63) - 1, 10**40 + 1])
@pytest.mark.parametrize(
    ("keyword", "inwards", "is_open"),
    [("minimum", 1, 0), ("maximum", -1, 0), ("exclusiveMinimum", 1, 1), ("exclusiveMaximum", -1, 1)],
)
def test_a_bound_is_kept_exactly(bound, keyword, inwards, is_open):
    nearest = bound + inwards * is_open

    assert taken({"type": "integer", keyword: bound}, [str(nearest), str(nearest - inwards)]) == [
        str(nearest)
    ]


@pytest.mark.parametrize(
    ("name", "valid", "invalid"),
    [
        ("date", ["2024-02-29", "2000-02-29", "1999-12-31"], ["2023-02-29", "1900-02-29", "2024-04-31"]),
        ("time", ["08:30:06.28Z", "23:59:60+00:00"], ["24:00:00Z", "08:30:06", "08:30:60Z"]),
        ("date-time", ["2024-01-05T08:30:06-08:00"], ["2024-01-05", "2024-01-05 08:30:06Z"]),
        ("duration", ["PT1H30S", "P2W", "-P1Y2DT0.5S"], ["P", "PT", "P1S"]),
        ("email", ["a.b+c@example.com", '"a b"@example.com', "a@[10.0.0.1]"], ["a", "a..b@c", "a@b c"]),
        ("hostname", ["a-1.example.com", "a" * 63], ["-a", "a..b", "a_b", "a" * 64]),
        ("ipv4", ["10.0.255.1"], ["10.0.256.1", "10.0.1", "010.0.0.1"]),
        ("ipv6", ["::", "::ffff:10.2.3.4", "1:2:3:4:5:6:7::"], [":", "1::2::3", "1:2:3::4:5:6:10.2.3.4"]),
        ("uri", ["https://a@[::1]:80/b%20c?d=e#f", "urn:isbn:1"], ["/a", "http://a b", "a:%zz"]),
        ("uuid", ["2EB8AA08-aa98-11ea-b4aa-73b441d16380"], ["2eb8aa08aa9811eab4aa73b441d16380"]),
        ("unheard-of", ["", "any"], []),
    ],
)
def test_a_format_is_enforced(name, valid, invalid):
    assert taken(TEXT | {"format": name}, [*map(json.dumps, valid + invalid)]) == [*map(json.dumps, valid)]


def test_a_format_allows_what_pydantic_and_python_write_for_it():
    rng, dump = Random(0), pydantic.TypeAdapter(timedelta).dump_json
    durations = [
        dump(timedelta(seconds=rng.uniform(-1, 1) * 10 ** rng.randrange(9))).decode() for _ in range(50)
    ]
    numbers = (sum(rng.choice([0, rng.getrandbits(16)]) << 16 * at for at in range(8)) for _ in range(50))
    addresses = [f'"{IPv6Address(each)}"' for each in numbers]

    assert taken({"format": "duration"}, durations) == durations
    assert taken({"format": "ipv6"}, addresses) == addresses


@pytest.mark.parametrize(
    "schema",
    [
        {"$ref": "#/$defs/a~1b%25", "$defs": {"a/b%": RATE, "unused": {"$ref": "#/nowhere"}}},
        {"$ref": "#/anywhere/1", "anywhere": [{}, RATE]},
        {"$ref": "#rate", "$defs": {"a": RATE | {"$anchor": "rate"}}},
        {"$id": "https://example.com/a/b", "$ref": "c", "$defs": {"a": RATE | {"$id": "/a/c"}}},
        {"allOf": [{"$id": "urn:x:y", "$ref": "#/$defs/a", "$defs": {"a": RATE}}], "$defs": {"a": TEXT}},
        {"$schema": "http://json-schema.org/draft-07/schema#", "$ref": "#/a", "a": RATE, "type": "string"},
    ],
)
def test_a_reference_is_followed(schema):
    assert taken(schema, ["0.5", "2", '"a"']) == ["0.5"]


@pytest.mark.parametrize(
    ("schema", "complaint"),
    [
        ({"properties": {"a": {"$ref": "#/$defs/a"}}}, "points to no schema"),
        ({"items": {"$ref": "https://example.com/a.json"}}, "outside the schema"),
        ({"$ref": "http://["}, "not an address"),
        ({"enum": []}, "no value"),
        ({"type": "integer", "minimum": 0.2, "maximum": 0.8}, "no value"),
        ({"type": "string", "pattern": "^a{3}$", "maxLength": 2}, "no value"),
        ({"type": "object", "properties": {"a": {"$ref": "#"}}, "required": ["a"]}, "no value"),
        (TWO_KEYS | {"additionalProperties": False, "minProperties": 3}, "no value"),
        ('{"const": 1e999999}', "no value"),
        ("{", "not JSON"),
        ("[" * 100_000, "not JSON"),
    ],
    ids=lambda each: str(each)[:30],
)
def test_a_schema_that_cannot_be_used_is_refused_with_its_reason(schema, complaint):
    with pytest.raises(GrammarError, match=complaint):
        Schema(schema, keeps_order=False)


@pytest.mark.parametrize("junk", [None, True, -1, 1.5, float("nan"), "a", "(", [], [1, [None]], {"a": [1]}])
def test_a_keyword_of_the_wrong_type_breaks_nothing(junk):
    keywords = (
        "type enum const $ref $id $anchor $schema allOf anyOf oneOf minimum exclusiveMaximum multipleOf "
    )
    keywords += "maxLength pattern format items prefixItems additionalItems minItems properties required "
    keywords += "patternProperties additionalProperties maxProperties dependencies $defs"
    for keyword in keywords.split():
        for is_closed in (False, True):
            state = start({keyword: junk}, is_closed=is_closed)
            verdicts = [takes(state, text) for text in ("{}", '{"a": [1]}', '["a"]', '"a"', "1.5", "{")]
            assert not verdicts[-1]


@pytest.mark.parametrize(
    ("schema", "text"),
    [
        ({"not": {"const": 1}}, "1"),
        ({"oneOf": [{"minimum": 0}, {"maximum": 2}]}, "1"),
        ({"uniqueItems": True}, "[1, 1]"),
        ({"pattern": "^(?!a)."}, '"a"'),
    ],
)
def test_what_cannot_be_followed_is_left_to_the_check_of_the_finished_answer(schema, text):
    assert taken(schema, [text])


def test_each_of_many_labels_with_titles_is_enforced():
    schema = {"oneOf": [{"type": "string", "const": f"l{at}", "title": "A"} for at in range(2000)]}

    assert taken(schema, ['"l1999"', '"l2000"']) == ['"l1999"']


@pytest.mark.parametrize(
    ("schema", "text"),
    [
        (TWO_KEYS | {"required": ["a"]}, '{"other": 1, "a": 2}'),
        ({}, '{"a": 1, "a": 1}'),
        ({}, r'"\ud800"'),
        ({}, "[" + " " * 65 + "]"),
        ({}, "0." + "1" * 400),
        ({}, "1e400"),
    ],
)
def test_a_few_valid_texts_are_refused_on_purpose(schema, text):
    assert not taken(schema, [text])


def test_required_keys_keep_their_order_if_that_is_asked():
    schema = {"properties": {"why": {}, "note": {}, "answer": {}}, "required": ["answer", "why"]}
    texts = ['{"why": 1, "answer": 2}', '{"why": 1, "answer": 2, "note": 3}', '{"answer": 2, "why": 1}']

    assert taken(schema, texts) == texts
    assert taken(schema, texts, keeps_order=True) == texts[:2]


@pytest.mark.parametrize(
    ("schema", "keys"),
    [
        ({}, ""),
        ({"type": "object"}, "abc"),
        ({"properties": {"a": {}}}, "a"),
        ({"properties": {"a": {}}, "additionalProperties": True}, "abc"),
        ({"properties": {"a": {}}, "patternProperties": {"^c": {}}}, "ac"),
        ({"properties": {}, "anyOf": [{"required": ["a"]}, {"$ref": "#/b"}], "b": TWO_KEYS}, "ab"),
        ({"properties": {"a": {}}, "if": False, "then": {"required": ["c"]}}, "ac"),
    ],
)
def test_a_tools_arguments_have_only_the_keys_that_its_schema_names(schema, keys):
    found = taken(schema, ["1", *(f'{{"{key}": {{"z": 1}}}}' for key in "abc")], is_closed=True)

    assert "".join(key for each in found for key in json.loads(each)) == keys


def test_other_text_may_follow_a_value_at_once():
    state = Schema({}, keeps_order=False).start(then := Literal(b"</a>", END))

    assert read(state, b" [1]") is then
    assert takes(state, "12</a>") and not takes(state, "12")


def test_members_may_have_bare_keys_and_strings():
    properties = {"unit": {"enum": ["°C", 'a "b"']}, "days": {"type": "integer"}}
    members = Schema(
        {"properties": properties, "required": ["unit"]}, keeps_order=False, is_closed=True
    ).members()

    def written(bare, text: str):
        for byte in text.encode():
            bare = bare and bare.add(byte)
        return bare and bare.close()

    assert members.wants_key and not members.may_close and members.key().ahead() == (b"unit", True)
    assert not written(members.key(), "other") and not written(members.member("unit").bare(), "°")
    assert written(members.member("unit").bare(), "°C")
    members = written(written(members.key(), "unit").bare(), 'a "b"')
    assert members.may_close and members.takes_key and not members.wants_key and not members.member("unit")
    days = members.member("days")
    assert days.kinds == {"number"} and not days.bare()
    assert takes(days.json(lambda rest: None if rest.takes_key else END), "3")
