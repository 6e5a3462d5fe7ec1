"""Whether a chat template leaves out a part of a tool's schema, as gpt-oss's does all behind a `$ref`."""

import json
import re
from collections.abc import Callable, Iterator
from copy import deepcopy
from itertools import count

from relay.front.body.bodies import JsonObject
from relay.grammar.schema.keywords import is_number, listed, named
from relay.grammar.schema.references import subschemas

_FIRST_MARK = 73_519_000_000  # A number can stand in a text too.
_MARK = re.compile(r"73519\d{6}")
_VALUES = {
    *("description", "const", "pattern", "format", "minLength", "maxLength", "minItems", "maxItems"),
    *("minimum", "maximum", "exclusiveMinimum", "exclusiveMaximum", "multipleOf"),
}


def partly_shown(tools: list[JsonObject], prompt_of: Callable[[list[JsonObject]], str]) -> frozenset[int]:
    """The places of those tools of which a name, a listed value, a description or a limit is left out."""
    numbers, marked = count(_FIRST_MARK), [*map(deepcopy, tools)]
    marks = [{*_mark(tool["function"].get("parameters"), numbers)} for tool in marked]
    shown = {*map(int, _MARK.findall(prompt_of(marked)))}
    return frozenset(at for at, each in enumerate(marks) if not each <= shown)


def _mark(schema: object, numbers: Iterator[int]) -> Iterator[int]:
    """In place. It yields each mark."""
    unread = [schema]
    for part in unread:
        if not isinstance(part, dict):
            continue
        unread += subschemas(part)
        for keyword in _VALUES.intersection(part):
            yield (mark := next(numbers))
            part[keyword] = mark if is_number(part[keyword]) else str(mark)
        if listed(part, "enum"):
            yield (mark := next(numbers))
            part["enum"] = [*part["enum"], str(mark)]
        if members := [(next(numbers), each) for each in named(part, "properties").values()]:
            yield from (mark for mark, _ in members)
            part["properties"] = {f"p{mark}": each for mark, each in members}


def with_schema_described(tool: JsonObject) -> JsonObject:
    function = tool["function"]
    schema = f"Its parameters, as a JSON schema: {json.dumps(function['parameters'], ensure_ascii=False)}"
    return tool | {
        "function": function | {"description": f"{function.get('description', '')} {schema}".lstrip()}
    }
