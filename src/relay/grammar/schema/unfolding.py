"""Unfolds schemas, on demand, into shapes. This is the only place that follows `$ref`, `anyOf` and `allOf`.

What must always hold: each valid value has one of the shapes. A union that is too large or too deep is passed
over, and `oneOf` is read as `anyOf`.
"""

from collections.abc import Callable, Hashable, Iterator, Sequence
from typing import Any

from relay.grammar.schema.containers import ArrayShape, ObjectShape
from relay.grammar.schema.keywords import (
    KINDS,
    OWN_KEYWORDS,
    SCALARS,
    Part,
    Parts,
    Shape,
    kind_of,
    listed,
    types_of,
)
from relay.grammar.schema.numbers import NumberShape
from relay.grammar.schema.patterns import Patterns
from relay.grammar.schema.references import References
from relay.grammar.schema.scalars import WordShape
from relay.grammar.schema.strings import StringShape
from relay.grammar.work import Cache, attempt, spend

MAX_ALTERNATIVES = 512
MAX_VISITS = 4096  # Of subschemas, for one value.
MAX_DEPTH = 48  # Of references and unions, for one value.
PROBE_UNITS, MAX_PROBE_DEPTH = 4000, 8

_Alternative = tuple[Part, ...]
_NARROWING = OWN_KEYWORDS - {"type"} | {"$ref", "allOf", "anyOf", "oneOf"}
_ANYTHING: list[_Alternative] = [()]


class Unfolder:
    def __init__(self, references: References, keeps_order: bool) -> None:
        self.keeps_order = keeps_order
        self.cache = Cache()
        self.patterns = Patterns(self.cache, references.in_use)
        self._references = references
        self._constants = Cache(is_permanent=True)  # Keys name its schemas. The document bounds it.

    def shapes(self, schemas: Sequence[object]) -> tuple[Shape, ...]:
        """Of a value that must meet all of these, without those in which a model is seen to get stuck."""
        return self.cache.get(("probed", *map(id, schemas)), self._probed, schemas)

    def _probed(self, schemas: Sequence[object]) -> tuple[Shape, ...]:
        shapes = self._unfolded(schemas)
        return attempt(PROBE_UNITS, lambda: tuple(s for s in shapes if self._can_be_met(s, ())), shapes)

    def _can_be_met(self, shape: Shape, outer: tuple[Hashable, ...]) -> bool:
        """The smallest value of a shape never holds another of the same shape."""
        if isinstance(shape, StringShape):
            return shape.can_be_met()
        if not isinstance(shape, ArrayShape | ObjectShape) or len(outer) == MAX_PROBE_DEPTH:
            return True
        spend(3)
        path = (*outer, shape.key)
        return shape.key not in outer and shape.can_be_filled(
            lambda schemas: any(self._can_be_met(each, path) for each in self._unfolded(schemas))
        )

    def _unfolded(self, schemas: Sequence[object]) -> tuple[Shape, ...]:
        spend(1 + len(schemas) // 4)
        return self.cache.get(("unfolded", *map(id, schemas)), self._unfold, schemas)

    def _unfold(self, schemas: Sequence[object]) -> tuple[Shape, ...]:
        walk = _Walk(self._references, self._constants)
        shapes: dict[Hashable, Shape] = {}
        for alternative in _product([walk.alternatives(each, ()) for each in schemas]):
            parts = {id(part): part for part in alternative}
            for kind in _kinds([*parts.values()]):
                if (key := (kind, *parts)) not in shapes:
                    shapes[key] = self._shape(kind, [*parts.values()])
                    shapes[key].key = key
        return tuple(each for each in shapes.values() if each.is_possible)

    def _shape(self, kind: str, parts: Parts) -> Shape:
        spend(6 + 4 * len(parts))
        match kind:
            case "number":
                return NumberShape(parts, has_plain_integers=self._references.is_draft_4)
            case "string":
                return StringShape.of(parts, self.patterns)
            case "array":
                return ArrayShape(parts, self)
            case "object":
                return ObjectShape(parts, self)
        return WordShape(kind, parts)


def alternatives_in(references: References) -> Callable[[Sequence[object]], Sequence[Parts]]:
    """Gives, for a value that must meet all of some schemas, each set of parts that would do."""
    constants = Cache(is_permanent=True)

    def unfold(schemas: Sequence[object]) -> Sequence[Parts]:
        walk = _Walk(references, constants)
        return _product([walk.alternatives(each, ()) for each in schemas])

    return unfold


class _Walk:
    """Finds the alternatives of one value. Each is the parts whose own keywords must all hold."""

    def __init__(self, references: References, constants: Cache) -> None:
        self._references, self._constants, self._visits = references, constants, 0

    def alternatives(self, schema: object, path: tuple[int, ...]) -> list[_Alternative]:
        self._visits += 1
        if schema is False:
            return []
        if not isinstance(schema, dict) or id(schema) in path:
            return _ANYTHING
        if self._visits > MAX_VISITS or len(path) > MAX_DEPTH:
            return _ANYTHING
        spend(6)
        path = (*path, id(schema))
        factors: list[list[_Alternative]] = [[(schema,)]] if schema.keys() & OWN_KEYWORDS else []
        if "$ref" in schema:
            factors.append(self.alternatives(self._references.target(schema), path))
            if self._references.ref_stands_alone:
                return factors[-1]
        spend(len(every := listed(schema, "allOf")))
        factors += [self.alternatives(each, path) for each in every]
        for union in self._unions(schema):
            spend(len(union))
            factors.append([found for each in union for found in self.alternatives(each, path)])
        return _product(factors)

    def _unions(self, schema: Part) -> Iterator[Sequence[object]]:
        for keyword in ("anyOf", "oneOf"):
            if branches := listed(schema, keyword):
                yield self._constants.get((keyword, id(schema)), self._merged, branches)
        for at, values in enumerate(self._lists_of_values(schema)):
            yield self._constants.get((at, id(schema)), _schemas_of, values)

    def _lists_of_values(self, schema: Part) -> list[list[Any]]:
        lists = [values] if isinstance(values := schema.get("enum"), list) else []
        return [*lists, [schema["const"]]] if "const" in schema and not self._references.is_draft_4 else lists

    def _merged(self, branches: Sequence[object]) -> list[object]:
        """Branches that only list values become one, as where each label has a title."""
        spend(3 * len(branches))
        lists = [*map(self._only_values, branches)]
        others = [branch for branch, values in zip(branches, lists, strict=True) if not values]
        return [*others, {"enum": [value for values in lists for value in values]}]

    def _only_values(self, schema: object) -> list[Any]:
        """The values that it lists, if it says nothing else of them."""
        if not isinstance(schema, dict) or any(keyword in schema for keyword in _NARROWING):
            return []
        lists, types = self._lists_of_values(schema), types_of(schema)
        spend(sum(map(len, lists)))
        fits = len(lists) == 1 and all(
            kind_of(n) in types or (type(n) is int and "integer" in types) for n in lists[0]
        )
        return lists[0] if fits else []


def _product(factors: list[list[_Alternative]]) -> list[_Alternative]:
    found = _ANYTHING
    for factor in factors:
        if len(found) * len(factor) <= MAX_ALTERNATIVES:
            found = [first + second for first in found for second in factor]
            spend(len(found) + sum(map(len, found)) // 16)
    return found


def _kinds(parts: Parts) -> list[str]:
    spend(2 * len(parts))
    kinds = {*KINDS}
    for part in parts:
        types = types_of(part)
        kinds &= {*types, "number"} if "integer" in types else {*types}
    return [each for each in KINDS if each in kinds]


def _schemas_of(values: list[Any]) -> list[Part]:
    """Schemas that together allow just these values."""
    spend(len(values))
    by_kind: dict[str, list[Any]] = {}
    for each in values:
        by_kind.setdefault(kind_of(each), []).append(each)
    schemas = [_schema_of(each) for kind in ("array", "object") for each in by_kind.pop(kind, ())]
    return [{"type": [*by_kind], SCALARS: by_kind}, *schemas]


def _schema_of(value: list[Any] | dict[str, Any]) -> Part:
    spend(2 + 3 * len(value))
    if isinstance(value, list):
        items = [{"enum": [each]} for each in value]
        return {"type": "array", "prefixItems": items, "minItems": len(value), "maxItems": len(value)}
    members = {key: {"enum": [each]} for key, each in value.items()}
    return {"type": "object", "properties": members, "required": [*value], "additionalProperties": False}
