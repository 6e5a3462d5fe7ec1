"""The shapes of arrays and objects, and the policy for keys.

- No undeclared key may come while a required one is due, or a model that has not seen the schema wanders.
- The canonical key is the first required one that is due.
- An optional key is not canonical: a model that meant another would invent a value for it. But an object that
  is empty, or has too few members, may be driven to one.
"""

from collections.abc import Callable, Sequence
from typing import Protocol

from relay.grammar.schema.keywords import Part, Parts, Shape, counts, is_writable, listed, named
from relay.grammar.schema.patterns import Patterns, Place, finds
from relay.grammar.schema.strings import StringShape
from relay.grammar.work import Cache, attempt, spend

BARRED_KEYS_UNITS = 10_000
MAX_KEY_PATTERNS = 16  # Of a closed object. With more, any key may be begun.

Seen = frozenset[str]
HasValue = Callable[[Sequence[object]], object]  # Whether some value meets all these schemas.


class Context(Protocol):
    keeps_order: bool
    cache: Cache
    patterns: Patterns

    def shapes(self, schemas: Sequence[object]) -> tuple[Shape, ...]: ...


class ArrayShape(Shape):
    kind = "array"

    def __init__(self, parts: Parts, context: Context) -> None:
        self._context, self._lists = context, [*map(_items, parts)]
        self.least, self._most = counts(parts, "minItems", "maxItems")
        self.is_possible = self.least <= self._most

    def item(self, at: int) -> tuple[Shape, ...]:
        return self._context.shapes(self._schemas(at)) if at < self._most else ()

    def can_be_filled(self, has_value: HasValue) -> bool:
        longest = max((len(first) for first, _ in self._lists), default=0)
        return all(has_value(self._schemas(at)) for at in range(min(self.least, longest + 1)))

    def _schemas(self, at: int) -> list[object]:
        spend(1 + len(self._lists) // 4)
        schemas = (first[at] if at < len(first) else rest for first, rest in self._lists)
        return [each for each in schemas if each is not True]


def _items(part: Part) -> tuple[Sequence[object], object]:
    """The schemas of the first items, and that of the rest."""
    if isinstance(part.get("items"), list):
        return part["items"], part.get("additionalItems", True)
    return listed(part, "prefixItems"), part.get("items", True)


class ObjectShape(Shape):
    kind = "object"

    def __init__(self, parts: Parts, context: Context) -> None:
        spend(sum(len(listed(part, "required")) + len(named(part, "properties")) for part in parts) // 4)
        self._context, self._parts = context, parts
        self._least, self._most = counts(parts, "minProperties", "maxProperties")
        required = [name for part in parts for name in listed(part, "required") if isinstance(name, str)]
        self._required = frozenset(required)
        self._declared = dict.fromkeys([*(n for part in parts for n in named(part, "properties")), *required])
        fits = max(self._least, len(self._required)) <= self._most
        self.is_possible = fits and all(map(is_writable, self._required))

    def may_close(self, seen: Seen) -> bool:
        spend(1 + len(self._required) // 32)
        return self._required <= seen and len(seen) >= self._least

    def next_keys(self, seen: Seen) -> tuple[StringShape, ...]:
        """The shapes of the key that may come after these."""
        spend(1 + len(seen) // 32)
        return self._context.cache.get((self.key, seen), self._keys, seen)

    def member(self, seen: Seen, name: str) -> tuple[Shape, ...]:
        """The shapes of a key's value. There are none if the key may not come next."""
        is_declared = name in self._declared
        for key in self.next_keys(seen):
            if key.first_from(name) == name if key.listed is not None else not (is_declared or name in seen):
                return self._context.cache.get((self.key, name), self._member, name)
        return ()

    def can_be_filled(self, has_value: HasValue) -> bool:
        spend(len(self._declared) // 8)
        if not all(has_value(self._schemas(name)) for name in self._declared if name in self._required):
            return False
        if self._least <= len(self._required) or self._undeclared(has_value):
            return True
        return sum(1 for name in self._declared if has_value(self._schemas(name))) >= self._least

    def _member(self, name: str) -> tuple[Shape, ...]:
        spend(len(name) // 64)
        return self._context.shapes(self._schemas(name))

    def _schemas(self, name: str) -> list[object]:
        found = []
        for part in self._parts:
            spend(2)
            own = [properties[name]] if name in (properties := named(part, "properties")) else []
            for source, schema in named(part, "patternProperties").items():
                if (is_found := finds(self._context.patterns.start(source), name)) is not False:
                    own.append(schema if is_found else True)  # If in doubt, neither schema is applied.
            found += own or [part.get("additionalProperties", True)]
        return [each for each in found if each is not True]

    def _keys(self, seen: Seen) -> tuple[StringShape, ...]:
        spend(10 + len(self._declared) + len(seen))  # The cache keeps them.
        unseen = [name for name in self._declared if name not in seen and is_writable(name)]
        due = [name for name in unseen if name in self._required]
        has_room = len(seen) + len(due) < self._most
        left = unseen if has_room else due
        if self._context.keeps_order:
            left = [name for name in left if name not in self._required or name == due[0]]
        canonical = due[:1]
        if not due and (not seen or len(seen) < self._least):
            barred = self._context.cache.get((self.key,), self._barred)
            canonical = left = [name for name in left if name not in barred]
        keys = [
            StringShape(listed=sorted(canonical)),
            StringShape(listed=sorted({*left} - {*canonical}), is_canonical=False),
        ]
        if has_room and not due:
            is_canonical = len(seen) + len(left) < self._least or not (seen or self._declared)
            kinds = self._undeclared(self._context.shapes)
            keys += [StringShape(starts=each, is_canonical=is_canonical, used=seen) for each in kinds]
        return tuple(each for each in keys if each.is_possible)

    def _barred(self) -> set[str]:
        """The declared keys that are seen to have no value."""
        return attempt(BARRED_KEYS_UNITS, lambda: {n for n in self._declared if not self._member(n)}, set())

    def _undeclared(self, has_value: HasValue) -> list[tuple[Place, ...]]:
        """For each kind of undeclared key that may come, the patterns that it must have."""
        for part in self._parts:
            sources = named(part, "patternProperties")
            if len(sources) <= MAX_KEY_PATTERNS and not has_value([part.get("additionalProperties", True)]):
                start = self._context.patterns.start
                starts = [(start(source), schema) for source, schema in sources.items()]
                return [(each,) for each, schema in starts if not each.is_exact or has_value([schema])]
        return [()]
