"""Schemas that are made to be costly, each with the beginning of an output that makes the most of it."""

import json

_WORDS = '"' + "a tea and a pear " * 30


def _text(pattern: str) -> dict:
    return {"type": "string", "pattern": pattern}


def _chain(link, length: int) -> dict:
    definitions = {f"d{at}": link({"$ref": f"#/$defs/d{at + 1}"}) for at in range(length)}
    return {"$defs": definitions | {f"d{length}": {}}, "$ref": "#/$defs/d0"}


def _members(count: int, schema_of) -> dict:
    properties = {f"n{at}": schema_of(at) for at in range(count)}
    return {"type": "object", "properties": properties, "required": [*properties]}


def _multiple(at: int) -> dict:
    return {"type": "integer", "minimum": 10**6, "maximum": 10**12, "multipleOf": 9973 + at}


# These must be followed to the end of their texts.
LARGE = {
    "large multiples": (_members(90, _multiple), json.dumps({f"n{n}": (9973 + n) * 999 for n in range(90)})),
    "many labels": ({"enum": [f"label {n}" for n in range(30_000)]}, '"label 4321"'),
    "many listed numbers": ({"enum": [n * 7 for n in range(10_000)]}, "434"),
    "many titled labels": ({"oneOf": [{"const": f"l{n}", "title": "A"} for n in range(2000)]}, '"l1234"'),
    "many keys": (_members(2000, lambda _: {}), json.dumps({f"n{n}": 1 for n in range(20)})[:-1]),
    "a long constant": ({"const": "é" * 25_000}, '"' + "é" * 500),
    "a long count": (_text("^[a-z ]{400,100000}$"), _WORDS),
    "an exponential automaton": (_text("(.*a.{200}|.*e.{199})z"), _WORDS),
    "backtracking": (_text("^((a*)*| |[b-z]+)*!$"), _WORDS),
    "nested counts": (_text("^(((.?){999}){999}){999}$"), _WORDS),
    "nested groups": (_text("(" * 5000 + "a" + ")" * 5000), _WORDS),
    "2^60 branches": (_chain(lambda to: {"allOf": [{"anyOf": [to, to]}] * 2}, 60), "[1, 2]"),
    "a long chain of references": (_chain(lambda to: to, 2000), "[1, 2]"),
    "a reference to itself": ({"$ref": "#"}, "[1, 2]"),
    "a deep output": ({}, '[{"a": ' * 2000),
    "a wide output": ({}, json.dumps({f"k{n}": n for n in range(4000)})),
    "many patterns in turn": (
        {"prefixItems": [_text(rf"[\p{{L}}]|{n}") for n in range(1500)]},
        json.dumps(["a"] * 1500),
    ),
    "many ranges": ({"anyOf": [{"minimum": 10**30 + n, "maximum": 10**30 + n} for n in range(200)]}, "1000"),
}

# These may also end with TooCostly.
HOSTILE = LARGE | {
    "nested unions": (
        {"anyOf": [{"type": "array", "items": {"$ref": "#"}, "maxItems": n} for n in range(1, 500)]},
        "[" * 100,
    ),
    "many costly patterns": ({"anyOf": [_text(f"a.{{{n}}}z") for n in range(700, 1200)]}, _WORDS),
    "many long patterns": ({"allOf": [_text("(a|e )?" * 1400 + "z" * n) for n in range(1, 9)]}, _WORDS),
    "many huge ranges": ({"anyOf": [{"type": "number", "minimum": 1e300, "multipleOf": 1e-300}] * 500}, "1"),
    "many huge multiples": ({"allOf": [{"multipleOf": 10**300 + n} for n in range(300)]}, "1"),
    "many large objects": (
        {
            "$defs": {"large": _members(3000, lambda _: {})},
            "anyOf": [{"$ref": "#/$defs/large", "maxProperties": 3000 + n} for n in range(500)],
        },
        '{"n0": 1, "n1": 1',
    ),
    "many patterns of keys": (
        {"patternProperties": {f"k.{{{n}}}": {"minimum": n} for n in range(2000)}},
        '{"' + "k" * 300 + '": 1',
    ),
    "many labels under a pattern": (
        {"enum": ["ab" * 20 + str(n) for n in range(3000)], "pattern": "a.{30}[0-9]$"},
        '"abab',
    ),
    "many properties of characters": (_text(r"^([\p{L}\p{N}]|\p{Lu}|\P{Ll}| ){1,999}$"), _WORDS),
    "many long addresses": ({"$id": f"https://a.invalid/{'a/' * 990}", "allOf": [{"$id": "c"}] * 9000}, "1"),
    "many empty schemas": ({"prefixItems": [{}] * 170_000}, "[1]"),
    "many long keys in unions": (
        {
            "$defs": {"key": {"required": ["é" * 200_000]}},
            "anyOf": [{"$ref": "#/$defs/key", "maxProperties": 1 + n} for n in range(400)],
        },
        '{"é',
    ),
    "many long labels in unions": (
        {"$defs": {"l": {"const": "é" * 20_000}}, "anyOf": [{"$ref": "#/$defs/l"} for _ in range(500)]},
        '"éé',
    ),
}
