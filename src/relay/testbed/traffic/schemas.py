"""Varied JSON schemas, drawn from a seed: records of the kind that tool calls and extraction ask for."""

import json
from random import Random
from typing import Any

Schema = dict[str, object]

_NAMES = (
    *("name", "title", "path", "command", "description", "language", "city", "query", "reason", "owner"),
    *("count", "line", "limit", "timeout", "price", "score", "status", "kind", "level", "tags", "items"),
    *("file_path", "start_line", "old_text", "new_text", "is_public", "max_results", "created_at", "größe"),
)
_WORDS = ("low", "medium", "high", "open", "closed", "read", "write", "error", "warning", "python", "rust")
_PATTERNS = ("^[A-Z]{2}-[0-9]{3,5}$", "^[a-z]{1,8}\\.(py|md|txt)$", "^#[0-9a-f]{6}$")
_BEGINNINGS = {
    _PATTERNS[0]: "^[A-Z]{0,2}(-[0-9]{0,5})?$",
    _PATTERNS[1]: "^[a-z]{0,8}(\\.[a-z]{0,3})?$",
    _PATTERNS[2]: "^(#[0-9a-f]{0,6})?$",
    "date": "^[0-9]{0,4}(-[0-9]{0,2}){0,2}$",
    "ipv4": "^[0-9]{0,3}(\\.[0-9]{0,3}){0,3}$",
}
_MAX_DEPTH = 2


def draw_schema(seed: int) -> Schema:
    """Every value in it is bounded, so that even a model that rambles comes to an end."""
    rng = Random(seed)
    if rng.random() < 0.15:
        shared = {"$ref": "#/$defs/part"}
        return _record(rng, 0, extra={"first": shared, "second": shared}) | {
            "$defs": {"part": _record(rng, 2)}
        }
    return _record(rng, 0)


def draw_lenient_schema(seed: int) -> Schema:
    """Likewise, but a pattern may end anywhere. So even the toy mostly gets no error."""
    schema: Schema = json.loads(json.dumps(draw_schema(seed)), object_hook=_lenient)
    return schema


def _lenient(schema: dict[str, Any]) -> Schema:
    if "pattern" in schema or "format" in schema:
        return {"type": "string", "pattern": _BEGINNINGS[schema.get("pattern") or schema["format"]]}
    return schema | {"maximum": -1} if schema.get("maximum", 0) < 0 else schema


def _record(rng: Random, depth: int, extra: Schema | None = None) -> Schema:
    names = rng.sample(_NAMES, rng.randint(1, 3) if depth else rng.randint(2, 6))
    properties = {name: _value(rng, depth + 1) for name in names} | (extra or {})
    required = [name for name in properties if rng.random() < 0.85]
    return {"type": "object", "properties": properties, "required": required, "additionalProperties": False}


def _value(rng: Random, depth: int) -> Schema:
    shape = rng.random() if depth <= _MAX_DEPTH else 1
    if shape < 0.1:
        return _record(rng, depth)
    if shape < 0.22:
        return {
            "type": "array",
            "items": _value(rng, depth + 1),
            "minItems": rng.randint(0, 1),
            "maxItems": 3,
        }
    if shape < 0.3:
        return {"anyOf": [_scalar(rng), {"type": "null"}]}
    return _scalar(rng)


def _scalar(rng: Random) -> Schema:
    text: Schema = {"type": "string", "maxLength": rng.choice([12, 30, 80])}
    low = rng.choice([-50, 0, 1])
    kinds: list[Schema] = [
        *(text, text, text),
        {"enum": rng.sample(_WORDS, rng.randint(2, 5))},
        {"type": "integer", "minimum": low, "maximum": low + rng.choice([9, 500, 10**6])},
        {"type": "number", "minimum": 0, "maximum": 100, "multipleOf": 0.5},
        {"type": "boolean"},
        {"type": "string", "pattern": rng.choice(_PATTERNS)},
        rng.choice(
            [{"type": "string", "format": rng.choice(["date", "ipv4"])}, {"const": rng.choice(_WORDS)}]
        ),
    ]
    return rng.choice(kinds)
