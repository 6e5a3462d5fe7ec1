"""Random schemas, values and spellings of a value, and the verdicts of the recognizer and of a validator."""

import json
from decimal import Decimal
from random import Random

import jsonschema_rs

from relay.grammar.schema import Schema
from relay.grammar.states import GrammarError, State, read

NAMES = ["a", "ab", "b", "é", "x/1"]
TEXTS = ["", "a", "ab", "abc", "é", "Zürich", "a/b", "😀", 'q"\n', "12", "\x7f", "a\\"]
NUMBERS = [0, 1, -1, 2, 5, 12, 100, 1000, 0.5, 0.25, 0.2, -42.5, 5e-05, 0.999, 1.5, 5e6]
PATTERNS = ["^a", "b$", r"^\d+$", "^.+$", "é|/", "^[^a]*$", r"^\w{2,3}$", "^(a|abc)c?$", "^(ab)+$"]


def random_value(rng: Random, depth: int = 0):
    match rng.randrange(3 if depth > 2 else 5):
        case 3:
            return [random_value(rng, depth + 1) for _ in range(rng.randrange(3))]
        case 4:
            return {name: random_value(rng, depth + 1) for name in rng.sample(NAMES, rng.randrange(4))}
        case kind:
            return rng.choice([NUMBERS, TEXTS, [None, True, False]][kind])


def random_schema(rng: Random, depth: int = 0) -> dict:
    """It has only keywords that the recognizer follows exactly."""

    def some(**options: list) -> dict:
        return {key: rng.choice(each) for key, each in options.items() if rng.random() < 0.4}

    def inner() -> dict:
        return random_schema(rng, depth + 1)

    match rng.randrange(4 if depth > 2 else 10):
        case 0:
            closed = some(minimum=NUMBERS, maximum=NUMBERS, multipleOf=[2, 5, 0.25, 0.5])
            opened = some(exclusiveMinimum=NUMBERS, exclusiveMaximum=NUMBERS) if rng.random() < 0.5 else {}
            return {"type": rng.choice(["number", "integer"])} | closed | opened
        case 1:
            return {"type": "string"} | some(minLength=[1, 2, 3], maxLength=[1, 3, 6], pattern=PATTERNS)
        case 2:
            return {"enum": [random_value(rng, 2) for _ in range(3)]}
        case 3:
            constant = {"const": random_value(rng, 2)}
            return rng.choice([{}, {"type": ["string", "null"]}, {"type": "boolean"}, constant])
        case 4:
            counts = some(minItems=[1, 2], maxItems=[1, 2])
            return {"type": "array"} | some(items=[inner()], prefixItems=[[inner()]]) | counts
        case 5:
            return {rng.choice(["anyOf", "anyOf", "allOf"]): [inner(), inner()]}
        case 6 if depth:
            return {"type": "array", "items": {"$ref": "#"}}
    return {"type": "object", "properties": {name: inner() for name in rng.sample(NAMES, 3)}} | some(
        required=[rng.sample(NAMES, 1), rng.sample(NAMES, 2)],
        additionalProperties=[False, False, inner()],
        patternProperties=[{"^a": inner()}],
        minProperties=[1, 2],
        maxProperties=[1, 2, 3],
    )


def spelled(value, rng: Random, shuffles: bool = True) -> str:
    """The same value, with random white space, escapes, forms of numbers and order of keys."""

    def spaced(each) -> str:
        before, after = rng.choices(["", "", " ", "\n  ", "\t", "\r\n"], k=2)
        return before + spelled(each, rng, shuffles) + after

    if isinstance(value, dict):
        members = [f"{spaced(key)}:{spaced(each)}" for key, each in value.items()]
        return "{" + ",".join(rng.sample(members, len(members)) if shuffles else members) + "}"
    if isinstance(value, list):
        return "[" + ",".join(map(spaced, value)) + "]"
    if isinstance(value, str):
        return '"' + "".join(_character(each, rng) for each in value) + '"'
    if isinstance(value, bool | None) or abs(value) >= 2**53 or rng.random() < 0.3:
        return json.dumps(value)
    return _number(value, rng)


def _number(value: float, rng: Random) -> str:
    shift = rng.choice([0, 0, -5, -2, -1, 1, 3])
    digits = format(Decimal(repr(value)).scaleb(-shift), "f")
    digits += rng.choice(["", "0", "00"] if "." in digits else ["", ".0", ".00"])
    sign = "-" if shift < 0 else rng.choice(["", "+"])
    return digits + (f"{rng.choice('eE')}{sign}{abs(shift):0{rng.choice('12')}}" if shift else "")


def _character(character: str, rng: Random) -> str:
    if rng.random() < 0.75:
        is_escaped = character == "/" and rng.random() < 0.5
        return "\\/" if is_escaped else json.dumps(character, ensure_ascii=False)[1:-1]
    units = rng.choice([str.lower, str.upper])(character.encode("utf-16-be", "surrogatepass").hex())
    return "".join("\\u" + units[at : at + 4] for at in range(0, len(units), 4))


def start(schema: object, **options: bool) -> State | None:
    """None if the schema is refused."""
    try:
        return Schema(schema, **{"keeps_order": False, **options}).start()
    except GrammarError:
        return None


def takes(state: State | None, text: str | bytes) -> bool:
    after = state and read(state, text if isinstance(text, bytes) else text.encode())
    return bool(after and after.may_end)


def is_valid(schema: object, text: str | bytes) -> bool:
    """With the rules that clients need besides: no key twice, no lone surrogate, no infinity."""

    def each_once(members: list) -> dict:
        if len(dict(members)) < len(members):
            raise ValueError("a key comes twice")
        return dict(members)

    try:
        value = json.loads(text if isinstance(text, str) else text.decode(), object_pairs_hook=each_once)
        json.dumps(value, ensure_ascii=False, allow_nan=False).encode()
    except ValueError:
        return False
    return jsonschema_rs.is_valid(schema, value, validate_formats=False)


def declaring(schema: object, names: list[str] = NAMES):
    """The same schema, but each required key is joined by all that a value may have.

    So no undeclared key comes before a required one, which the recognizer forbids on purpose.
    """
    if isinstance(schema, list):
        return [declaring(each, names) for each in schema]
    if not isinstance(schema, dict):
        return schema
    copy = {key: each if key in ("enum", "const") else declaring(each, names) for key, each in schema.items()}
    if isinstance(schema.get("required"), list):
        copy["allOf"] = [*copy.get("allOf", []), {"properties": dict.fromkeys(names, True)}]
    return copy


def keys_in(value) -> list[str]:
    if isinstance(value, dict):
        return [*value, *keys_in([*value.values()])]
    return [key for each in value for key in keys_in(each)] if isinstance(value, list) else []


def driven(state: State, rng: Random, max_bytes: int = 1500) -> tuple[str, bytes]:
    """How a walk of random canonical bytes ended, and its text. It leans towards closing."""
    text, others = b"", [*range(32, 256)]
    while len(text) < max_bytes:
        if state.may_end and rng.random() < 0.5:
            return "ended", text
        closing = rng.sample(b'"]}, :', 6) if rng.random() < 0.6 else []
        at = rng.randrange(len(others))
        for byte in (*closing, *others[at:], *others[:at]):
            if (after := read(state, bytes([byte]), canonical=True)) is not None:
                state, text = after, text + bytes([byte])
                break
        else:
            return "ended" if state.may_end else "dead end", text
    return "too long", text
