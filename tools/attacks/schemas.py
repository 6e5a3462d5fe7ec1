"""Schemas that are aimed at the recognizer, which runs in a stage's own process."""

from typing import Any

Schema = dict[str, Any]

_UNSEEN_DEPTH = 10  # A gateway unfolds a schema only so far, so what lies deeper first runs on a stage.
_CLASS_NAMES = ("letter", "alphabetic", "lowercase", "uppercase", "unassigned", "assigned", "cased", "mark")


def _buried(schema: Schema) -> Schema:
    for _ in range(_UNSEEN_DEPTH):
        schema = {"type": "array", "items": schema, "minItems": 1}
    return schema


def hard_to_compile() -> list[Schema]:
    nested: Schema = {"type": "integer"}
    for _ in range(60):
        nested = {"anyOf": [{"type": "array", "items": nested}, {"type": "null"}]}
    crossed = [{"anyOf": [{"required": [f"a{i}"]}, {"required": [f"b{i}"]}]} for i in range(40)]
    return [
        nested,
        {"allOf": crossed},
        {"type": "array", "minItems": 10**7},
        {"type": "string", "pattern": "^(a|b)*a(a|b){900}$", "minLength": 5000},
    ]


def with_huge_numbers() -> Schema:
    union = [{"$ref": "#/$defs/huge", "minimum": n} for n in range(400)]
    return _buried({"anyOf": [*union, {}]}) | {
        "$defs": {"huge": {"enum": [10**4000 + n for n in range(120)]}}
    }


def with_long_addresses() -> Schema:
    return {"$id": f"https://schema.invalid/{'a/' * 990}b", "prefixItems": [{"$id": "c"}] * 20_000}


def with_classes_of_characters() -> Schema:
    """Each class has many spellings, and none is known until it has been looked up."""
    cuts = [(name[:at], name[at:]) for name in _CLASS_NAMES for at in range(1, len(name) - 1)]
    classes = [rf"\p{{{first.title()}_{rest.title()}}}" for first, rest in cuts]
    patterns = ["|".join(classes[at : at + 3]) for at in range(0, len(classes), 3)]
    return _buried({"type": "string", "anyOf": [{"pattern": each} for each in patterns]})


def near_the_size_limit(seed: int) -> Schema:
    """It is quick to read, and then takes thirty times its size."""
    return {"type": "string", "minLength": 5000, "filler": [seed + 0.5, *[[[]]] * 50_000, *[0.1] * 60_000]}


def costly_at_each_token(seed: int) -> Schema:
    """Each token takes about a tenth of the work that it may."""
    patterns = [{"pattern": f"^.*[a-m].{{{240 + n}}}$|^{seed}$"} for n in range(8)]
    return {"type": "string", "minLength": 5000 + seed, "allOf": patterns}


def near_the_work_limit(branches: int) -> Schema:
    """Each character of any token, drafted or drawn, is read by every branch."""
    return {"anyOf": [costly_at_each_token(n) for n in range(branches)]}


def of_digits(filler_bytes: int) -> Schema:
    """A model that is lured to write `-` begins a trial at each item, which the next token ends."""
    digit = {"type": "integer", "minimum": 1, "maximum": 9}
    return {"type": "array", "items": digit, "minItems": 10**6, "filler": "x" * filler_bytes}
