"""A whole schema, as callers see it."""

import json
from decimal import Decimal
from typing import Any

from relay.grammar.schema.containers import ObjectShape
from relay.grammar.schema.keywords import Part, listed, named
from relay.grammar.schema.members import Members
from relay.grammar.schema.progress import Progress
from relay.grammar.schema.references import References
from relay.grammar.schema.structure import AfterDocument, BeforeValue
from relay.grammar.schema.unfolding import Unfolder
from relay.grammar.states import GrammarError, State
from relay.grammar.work import UNITS_PER_TOKEN, bounded

_DEPENDENCIES = ("dependencies", "dependentRequired", "dependentSchemas")


class Schema:
    """Only its top level is unfolded at once. Streams may share one. Raises GrammarError.

    `document` is JSON text, whose numbers are then exact, or what `json.loads` gives. It must not be changed.
    `keeps_order`: required keys come in their declared order.
    `is_closed`: it is a tool's arguments, an object with no keys but those that the schema names.
    """

    def __init__(self, document: object, *, keeps_order: bool, is_closed: bool = False) -> None:
        root = _parsed(document) if isinstance(document, str | bytes) else document
        references = bounded(UNITS_PER_TOKEN, References, root)
        schemas = [root, as_arguments(root, references)] if is_closed else [root]
        self._schemas = schemas  # Shapes are cached by the identities of these.
        self._shapes = bounded(UNITS_PER_TOKEN, Unfolder(references, keeps_order).shapes, schemas)
        if not self._shapes:
            raise GrammarError("the schema allows no value")

    def start(self, then: State | None = None) -> State:
        """A value, which white space may come before. Without `then`, only white space follows it."""
        after = AfterDocument() if then is None else then
        return BeforeValue(self._shapes, lambda _: after, wants_space=False)

    def members(self) -> Members:
        """Of an object that is not written as JSON."""
        return Members(Progress([each for each in self._shapes if isinstance(each, ObjectShape)]))


def _parsed(text: str | bytes) -> object:
    try:
        return json.loads(text, parse_float=Decimal)
    except (ValueError, ArithmeticError, RecursionError) as error:
        raise GrammarError(f"the schema is not JSON: {error}") from None


def as_arguments(root: object, references: References) -> Part:
    """A small model would invent parameters without end. So a schema that lists them has no others, unless it
    says so."""
    parts = _applied_in_place(root, references)
    is_listing = isinstance(root, dict) and ("properties" in root or not root)
    is_open = any(
        part.get(keyword, False) is not False
        for part in parts
        for keyword in ("additionalProperties", "unevaluatedProperties", "minProperties", "$dynamicRef")
    )
    if is_open or not is_listing:
        return {"type": "object"}
    return {
        "type": "object",
        "properties": {name: True for part in parts for name in _names(part)},
        "patternProperties": {each: True for part in parts for each in named(part, "patternProperties")},
        "additionalProperties": False,
    }


def _applied_in_place(root: object, references: References) -> list[Part]:
    found: dict[int, Part] = {}
    unread: list[Any] = [root]
    for each in unread:
        if isinstance(each, dict) and id(each) not in found:
            found[id(each)] = each
            unread += [references.target(each), *(each.get(keyword) for keyword in ("if", "then", "else"))]
            unread += [part for keyword in ("allOf", "anyOf", "oneOf") for part in listed(each, keyword)]
            unread += [part for keyword in _DEPENDENCIES for part in named(each, keyword).values()]
    return [*found.values()]


def _names(part: Part) -> list[str]:
    names = [*named(part, "properties"), *listed(part, "required")]
    for keyword in _DEPENDENCIES:
        for name in (dependencies := named(part, keyword)):
            names += [name, *listed(dependencies, name)]
    return [each for each in names if isinstance(each, str)]
