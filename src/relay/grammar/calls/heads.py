"""One call of a tool, from the last of its opening marks to the end of its arguments."""

import json
import re
from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import cached_property, partial

from msgspec import Struct

from relay.grammar.calls.formats import ARGUMENTS_KEYS, MARKS, MESSAGE, NOTE_KEYS, CallFormat
from relay.grammar.calls.names import Deciding, Filler, Name
from relay.grammar.calls.objects import RestOfObject, arguments_among
from relay.grammar.calls.parameters import Parameter
from relay.grammar.calls.pieces import Gap, Later, Rare, either, marked, rare
from relay.grammar.calls.tags import TagList
from relay.grammar.calls.value_ends import ValueEnds
from relay.grammar.calls.values import decoded
from relay.grammar.guards import BeforeFirstValue
from relay.grammar.schema import Schema
from relay.grammar.states import END, Literal, State, read

# What the parser passes over between a name and its JSON. Each also matches every beginning of a match.
_FILLER = rb'[ \t]*([\n<\[][^"]*)?'
_PLAIN_FILLER, _NUMBERED_FILLER = re.compile(_FILLER), re.compile(rb"(:[0-9]*)?" + _FILLER)
_REST_OF_HEADER = re.compile(rb"[\s<][^{]*")


class Tool(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    name: str
    schema: bytes = b""  # In JSON. Without one, its arguments are any object.
    is_strict: bool = False
    parameters: dict[str, Parameter] = {}  # Only for a format with tags.

    def arguments(self) -> Schema:
        """Raises GrammarError."""
        return Schema(self.schema or b'{"type": "object"}', keeps_order=self.is_strict, is_closed=True)


# Marks the place at which a call's opening is whole, if one of some bytes follows.
_Decide = Callable[[State, bytes], State]


class Heads:
    """`then` reads what follows a call's JSON, or else the tag that ends its list of parameters.

    `is_exact`: a call that is a JSON object has only the template's own two members.
    `steers`: any token may be replaced. Otherwise see `relay.grammar.guards`.
    """

    def __init__(
        self, form: CallFormat, tools: Sequence[Tool], *, steers: bool, is_exact: bool = False
    ) -> None:
        self._steers = steers
        self._form, self._marks, self._is_exact = form, MARKS[form], is_exact
        self._tools = {tool.name: tool for tool in tools}
        self._spelled = self._spellings(self._tools)
        self._sorted = sorted(self._spelled)
        self._schemas: dict[str, Schema] = {}

    def driven(self, then: State) -> State:
        """For a call that must be made."""
        names = self._names(lambda state, _: state, then)
        if self._marks.named is not None:
            return self._before_name(names)
        judge = partial(self._judged, then)
        odd = (
            rare(f'"{key}"', RestOfObject(b'{"%b"' % key.encode(), judge)) for key in (*ARGUMENTS_KEYS, "id")
        )
        return self._before_name(names, *odd)

    def watched(self, then: State) -> State:
        """For text that may be a call. It is `Decided` once it has named a tool, and can be nothing else."""
        return self._before_name(self._names(Deciding, then))

    def _spellings(self, names: Iterable[str]) -> dict[bytes, str]:
        if self._marks.named is not None:
            return {name.encode(): name for name in names}
        return {json.dumps(n, ensure_ascii=a)[1:-1].encode(): n for n in names for a in (False, True)}

    def _names(self, decide: _Decide, then: State) -> State:
        return Name(self._sorted, lambda name: self._after_name(self._spelled[name], decide, then))

    def _before_name(self, names: State, *odd: State) -> State:
        if self._marks.named is not None:
            if namespace := self._marks.namespace.encode():
                names = either(Literal(namespace, names), Rare(names, 1))
            return either(names, None if self._form is CallFormat.HARMONY else Rare(Literal(b" ", names), 1))
        named = _member("name", Literal(b'"', names))
        typed = _member("type", Literal(b'"function"', _comma(named)))
        others = () if self._is_exact else (Rare(typed, len('"type":"function","name"')), *odd)
        return Literal(b"{", Gap(either(named, *others)))

    def _after_name(self, name: str, decide: _Decide, then: State) -> State:
        marks = self._marks
        if marks.named is None:
            return Literal(b'"', self._rest_of_object(name, decide, then))
        if marks.parameter:
            tags = decide(Later(lambda: self._tags(name, then)), b"<{")
            return marked(marks.named.rstrip("\n"), Gap(tags, b"\n" * marks.named.endswith("\n")))
        arguments = decide(self._json(name, then), b"{")
        canonical = marks.named.replace("#", "0").encode()
        if self._form is CallFormat.HARMONY:
            return Filler(_REST_OF_HEADER, canonical, MESSAGE.encode(), Gap(arguments))
        return Filler(_NUMBERED_FILLER if marks.is_numbered else _PLAIN_FILLER, canonical, b"", arguments)

    def _rest_of_object(self, name: str, decide: _Decide, then: State) -> State:
        """Without a tag, only its arguments show a call: an answer may have a name too."""
        beginning = b'{"name": 0, "arguments": 0'
        notes = RestOfObject(beginning, lambda members: then if arguments_among(members) else None, b",")
        closing = either(Literal(b"}", then), None if self._is_exact else notes)
        arguments = self._json(name, Gap(closing))
        if self._form is CallFormat.BARE_JSON:
            arguments = decide(arguments, b"{")
            other = None if self._is_exact else Rare(_member("arguments", arguments), len('"arguments"'))
            return _comma(either(_member("parameters", arguments), other))
        other = Rare(_member("parameters", arguments), len('"parameters"'))
        named = b'{"name": %b' % json.dumps(name).encode()

        def odd(written: bytes, firsts: bytes = b"") -> State:
            return RestOfObject(named + written, partial(self._judged, then), firsts)

        quoted = odd(b', "arguments": ', b'"n')
        keys = [_member("arguments", either(arguments, quoted)), other]
        keys += [rare(f'"{key}"', odd(b', "%b"' % key.encode())) for key in NOTE_KEYS]
        return Gap(decide(either(_comma(either(*keys)), odd(b"", b"}")), b""))

    def _judged(self, then: State, members: Mapping[str, bytes]) -> State | None:
        name, arguments = decoded(members.get("name", b"").decode()), arguments_among(members)
        is_whole = self._form is not CallFormat.BARE_JSON or not members.keys().isdisjoint(ARGUMENTS_KEYS)
        if not (isinstance(name, str) and name in self._tools and arguments and is_whole):
            return None
        return then if read(self._schema(name).start(END), arguments) is END else None

    def _json(self, name: str, then: State) -> State:
        def made() -> State:
            arguments = self._schema(name).start(then)
            return arguments if self._steers else BeforeFirstValue(arguments, then)

        return Later(made)

    def _tags(self, name: str, then: State) -> State:
        tags = TagList(self._marks, self._tools[name].parameters, self._value_ends, then)
        return tags.at(self._schema(name).members())

    @cached_property
    def _value_ends(self) -> ValueEnds:
        return ValueEnds(self._marks, self._tools, steers=self._steers)

    def _schema(self, name: str) -> Schema:
        if name not in self._schemas:
            self._schemas[name] = self._tools[name].arguments()
        return self._schemas[name]


def _member(key: str, value: State) -> State:
    return Literal(f'"{key}"'.encode(), Gap(Literal(b":", Gap(value, b" "))))


def _comma(then: State) -> State:
    return Gap(Literal(b",", Gap(then, b" ")))
