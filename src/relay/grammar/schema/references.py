"""Finds what each `$ref` of a schema points to. Nothing is ever fetched."""

from collections.abc import Iterator
from typing import Any
from urllib.parse import unquote, urldefrag, urljoin

from relay.grammar.schema.keywords import Part, listed, named
from relay.grammar.states import GrammarError
from relay.grammar.work import spend

MAX_ADDRESS_CHARS = 2048

_OWN_ADDRESS = "https://schema.invalid/"
_DRAFTS = ("http://json-schema.org/draft", "https://json-schema.org/draft")
_HOLD_ONE = {"items", "additionalItems", "unevaluatedItems", "contains", "not", "if", "then", "else"}
_HOLD_ONE |= {"additionalProperties", "unevaluatedProperties", "propertyNames"}
_HOLD_A_LIST = {"allOf", "anyOf", "oneOf", "prefixItems", "items"}
_HOLD_BY_NAME = {"properties", "patternProperties", "dependentSchemas", "dependencies"}
_DEFINITIONS = {"$defs", "definitions"}


class References:
    """Raises GrammarError if a `$ref` that is in use is broken, or points outside the schema."""

    def __init__(self, root: object) -> None:
        draft = str(root.get("$schema")) if isinstance(root, dict) else ""
        self.is_draft_4 = "draft-04" in draft
        self.ref_stands_alone = "draft-0" in draft  # Until 2019, the keywords beside it did not count.
        self._by_address: dict[str, object] = {_OWN_ADDRESS: root}
        self._bases: dict[int, str] = {}
        self._targets: dict[int, object] = {}
        self.in_use: list[Part] = []  # The schemas that the root leads to.
        self._index(root, _OWN_ADDRESS)
        self._resolve_all(root)

    def target(self, schema: Part) -> object:
        """True if it has no `$ref`."""
        return self._targets.get(id(schema), True)

    def origin(self, schema: Part) -> object:
        """The schema from which the pointer in its `$ref` starts."""
        return self._by_address.get(_joined(self._bases[id(schema)], schema["$ref"])[0])

    def _index(self, top: object, base: str) -> None:
        unread = [(top, base)]
        while unread:
            schema, base = unread.pop()
            if isinstance(schema, dict) and id(schema) not in self._bases:
                spend(5)
                base = self._bases[id(schema)] = self._named(schema, base)
                unread += [(each, base) for each in subschemas(schema)]

    def _named(self, schema: Part, base: str) -> str:
        """Notes its addresses, and returns the one that its references start from."""
        own = schema.get("id" if self.is_draft_4 else "$id")
        anchors = [schema.get("$anchor"), schema.get("$dynamicAnchor")]
        if isinstance(own, str) and not (self.ref_stands_alone and "$ref" in schema):
            base, fragment = _joined(base, own)
            self._by_address.setdefault(base, schema)
            anchors.append(fragment)
        for anchor in anchors:
            if anchor and isinstance(anchor, str):
                spend(len(base) // 64)
                self._by_address.setdefault(f"{base}#{anchor}", schema)
        return base

    def _resolve_all(self, root: object) -> None:
        unread, seen = [root], set()
        while unread:
            if isinstance(schema := unread.pop(), dict) and id(schema) not in seen:
                seen.add(id(schema))
                self.in_use.append(schema)
                unread += subschemas(schema, _HOLD_BY_NAME)
                if isinstance(reference := schema.get("$ref"), str):
                    target = self._targets[id(schema)] = self._resolve(reference, self._bases[id(schema)])
                    unread.append(target)

    def _resolve(self, reference: str, base: str) -> object:
        address, fragment = _joined(base, reference)
        spend(2 + len(fragment) // 16 + len(address) // 512)
        first, *steps = unquote(fragment).split("/")
        if address not in self._by_address:
            if address.startswith(_DRAFTS):
                return True  # The validator knows these.
            raise GrammarError(f"the $ref {reference[:100]!r} points outside the schema")
        target = self._by_address.get(f"{address}#{first}" if first else address)
        for step in steps:
            address = self._bases.get(id(target), address)
            target = _child(target, step.replace("~1", "/").replace("~0", "~"))
        if not isinstance(target, dict | bool):
            raise GrammarError(f"the $ref {reference[:100]!r} points to no schema")
        self._index(target, address)  # It may lie under a keyword that holds no schemas.
        return target


def _joined(base: str, reference: str) -> tuple[str, str]:
    if reference.startswith("#"):
        return base, reference[1:]
    spend(20 + (len(base) + len(reference)) // 16)
    try:
        address, fragment = urldefrag(urljoin(base, reference))
    except ValueError:
        raise GrammarError(f"{reference[:100]!r} is not an address") from None
    if len(address) > MAX_ADDRESS_CHARS:
        raise GrammarError(f"a schema's address may have {MAX_ADDRESS_CHARS} characters at most")
    return address, fragment


def _child(holder: object, step: str) -> object:
    if isinstance(holder, list):
        is_index = step.isascii() and step.isdigit() and len(step) < 10 and int(step) < len(holder)
        return holder[int(step)] if is_index else None
    return holder.get(step) if isinstance(holder, dict) else None


def subschemas(schema: Part, by_name: set[str] = _HOLD_BY_NAME | _DEFINITIONS) -> Iterator[Any]:
    for keyword, value in schema.items():
        if keyword in _HOLD_ONE:
            yield value
        if keyword in _HOLD_A_LIST:
            yield from listed(schema, keyword)
        elif keyword in by_name:
            yield from named(schema, keyword).values()
