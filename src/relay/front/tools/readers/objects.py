"""Calls that are one JSON object, with the tool's name inside."""

from relay.front.tools.parts import NotWhole, require
from relay.front.tools.readers.reader import MarkedReader, Reader
from relay.front.tools.scanner import Step
from relay.grammar.calls.formats import (
    ARGUMENTS_KEYS,
    NOTE_KEYS,
    PYTHON_TAG,
    lines_of,
)
from relay.grammar.calls.values import NOT_JSON, decoded

_MEMBERS = {"name", "arguments", *NOTE_KEYS}  # Any other may be a misplaced argument.
_FIRST_KEY = '{"name"'


class _ObjectReader(Reader):
    """For the formats with a tag before the object, which says that it was to be a call."""

    def _object(self) -> Step[str | None]:
        """If it turns out to be no call, returns the text that it took."""
        scanner, separator = self._scanner, "{"
        taken = [(yield from scanner.spaces())]
        members: dict[str, str] = {}
        keys: list[str] = []  # As they were written.
        while (yield from scanner.accept(separator)):
            taken.append(separator)
            if (key := (yield from self._key(taken))) is None or _usual(key) in members:
                return self._no_call(members, taken)
            keys.append(key)
            name = self._tool_named(members)
            if name and key in ARGUMENTS_KEYS and self._streams() and (yield from scanner.peek()) == "{":
                yield from self._json_arguments(name)
                yield from self._rest_of_object(keys)
                return None
            members[_usual(key)], separator = (yield from self._json_text(taken)), ","
        name = self._tool_named(members)
        if not name or not self._is_call(members, keys) or not (yield from scanner.accept("}")):
            return self._no_call(members, taken)
        # The arguments came before the name, or as a string of JSON, or not at all.
        arguments = decoded(written := members.get("arguments", "{}"))
        self._parts.begin_call(name)
        self._parts.arguments((arguments or "{}") if isinstance(arguments, str | None) else written)
        return None

    def _streams(self) -> bool:
        """Whether a name and the start of arguments show a call."""
        return True

    def _is_call(self, members: dict[str, str], keys: list[str]) -> bool:
        return members.keys() <= _MEMBERS

    def _no_call(self, members: dict[str, str], taken: list[str]) -> str:
        """A faulty object is text, unless it names a tool."""
        if name := self._tool_named(members):
            self._parts.begin_call(name)
            raise NotWhole
        return "".join(taken)

    def _tool_named(self, members: dict[str, str]) -> str | None:
        return name if isinstance(name := decoded(members.get("name", "")), str) else None

    def _key(self, taken: list[str]) -> Step[str | None]:
        """Takes a member as far as its value."""
        taken.append((yield from self._scanner.spaces()))
        key = decoded((yield from self._json_text(taken)))
        if not isinstance(key, str) or not (yield from self._scanner.accept(":")):
            return None
        taken += [":", (yield from self._scanner.spaces())]
        return key

    def _json_text(self, taken: list[str]) -> Step[str]:
        chars: list[str] = []
        yield from self._scanner.json_value(chars.append)
        taken += [*chars, (yield from self._scanner.spaces())]
        return "".join(chars)

    def _rest_of_object(self, keys: list[str]) -> Step[None]:
        while (yield from self._scanner.accept_after_spaces(",")):
            keys.append((yield from self._key([])) or "")
            require(decoded((yield from self._json_text([]))) is not NOT_JSON)
        members = set(map(_usual, keys))
        require(members <= _MEMBERS and len(members) == len(keys))
        require((yield from self._scanner.accept_after_spaces("}")))


class TaggedReader(MarkedReader, _ObjectReader):
    """Hermes' format. A tag may also hold several calls, in a list or one after another."""

    def _calls(self) -> Step[str | None]:
        scanner, parts, marks = self._scanner, self._parts, self._marks
        taken = (yield from scanner.spaces()) + (bracket := (yield from scanner.accept("[")) or "")
        if (unused := (yield from self._object())) is not None:
            return taken + unused
        while True:
            if bracket:
                parts.slip()
                bracket = "" if (yield from scanner.accept_after_spaces("]")) else bracket
            if not (yield from self._has_neighbour(*"{" if bracket else "{[")):
                break
            parts.slip()
            parts.close_call()
            bracket = bracket or (yield from scanner.accept("[")) or ""
            require((yield from self._object()) is None)
        yield from self._end_json_call(*lines_of(marks.end_call, marks.call))
        return None


class ListReader(_ObjectReader):
    """Mistral's older format: a mark, and a list of calls."""

    def read(self) -> Step[None]:
        scanner, parts = self._scanner, self._parts
        (mark,) = self._marks.opening
        if not (yield from scanner.until([mark], parts.text)):
            return
        taken = mark + (yield from scanner.spaces()) + ((yield from scanner.accept("[")) or "")
        while (unused := (yield from self._object())) is None:
            yield from self._end_json_call("{", "]", separator=",")
            yield from self._pass_over(",", "]")
            yield from scanner.spaces()
            taken = ""
            if (yield from scanner.accept(f"{mark}[{_FIRST_KEY}", f"[{_FIRST_KEY}")):  # A second list.
                parts.slip()
                scanner.put_back(_FIRST_KEY)
        parts.text(taken + unused)
        yield from self._rest_as_text()


class BareReader(_ObjectReader):
    """Llama 3's format has no tag. So only a known name and arguments tell a call from a reply in JSON."""

    def read(self) -> Step[None]:
        yield from self._scanner.accept(PYTHON_TAG)
        while (unused := (yield from self._object())) is None:
            if (yield from self._scanner.accept_after_spaces(",")):
                self._parts.slip()
                require((yield from self._has_neighbour("{")))
            yield from self._end_json_call("{", separator=";")
            yield from self._pass_over(";")
            yield from self._scanner.spaces()
        self._parts.text(unused)
        yield from self._rest_as_text()

    def _streams(self) -> bool:
        """An answer may begin as a call does, so only its end tells them apart."""
        return not self._syntax.calls_or_answer

    def _is_call(self, members: dict[str, str], keys: list[str]) -> bool:
        """Beside a schema, which may ask for such keys, only the template's own spelling is a call."""
        if not self._syntax.calls_or_answer:
            return "arguments" in members and members.keys() <= _MEMBERS
        if not members.get("arguments", "").startswith("{"):
            return False
        others = {key: decoded(each) for key, each in members.items() if key not in ("name", "arguments")}
        is_typed = others in ({}, {"type": "function"})
        return is_typed if self._syntax.answer_is_any_object else keys == ["name", "parameters"]

    def _no_call(self, members: dict[str, str], taken: list[str]) -> str:
        return "".join(taken)

    def _tool_named(self, members: dict[str, str]) -> str | None:
        name = super()._tool_named(members)
        return name if name in self._syntax.tools or name in self._syntax.barred else None


def _usual(key: str) -> str:
    return "arguments" if key in ARGUMENTS_KEYS else key
