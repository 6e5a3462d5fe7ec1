"""What a value that is written bare, between tags, stands for. Tags do not show whether 12 is a string."""

import json

import msgspec

from relay.grammar.calls.formats import PYTHON_WORDS, Marks
from relay.grammar.calls.parameters import Parameter

NOT_JSON = object()
_JSON_TYPES = {dict: "object", list: "array", bool: "boolean", int: "integer", float: "number"}


def as_json(written: str, parameter: Parameter, marks: Marks) -> str:
    if is_string(written, parameter, marks):
        return f'"{escaped(written)}"'
    return PYTHON_WORDS.get(written.strip(), written.strip())


def is_string(written: str, parameter: Parameter, marks: Marks) -> bool:
    """It is, unless it reads as another type that it may have.

    If it may be a string, it is another type only where the template would have written that just so,
    or where it is an array or an object, and its schema names that type.
    """
    types, may_be_string, text = parameter.types, parameter.may_be_string, written.strip()
    if marks.has_python_words or not may_be_string:
        text = PYTHON_WORDS.get(text, text)
    is_padded = written != written.strip() and {"[": "array", "{": "object"}.get(text[:1]) not in types
    value = NOT_JSON if may_be_string and is_padded else decoded(text)
    found = "null" if value is None else _JSON_TYPES.get(type(value))
    fits = "string" not in types or found in types or (found == "integer" and "number" in types)
    return not fits or value is NOT_JSON or written in parameter.strings


def decoded(text: str) -> object:
    try:
        return msgspec.json.decode(text)
    except (msgspec.DecodeError, RecursionError):
        return NOT_JSON


def escaped(text: str) -> str:
    return json.dumps(text, ensure_ascii=False)[1:-1]
